package dev.marisol.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.services.settings.Tier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PollSchedulesTest {
  @Test
  void pollsTheTiersInTheOrderOfANearCacheHit() {
    PollSchedules schedules = PollSchedules.parsePeriod(null);
    var gateway = schedules.getSchedule(Tier.GATEWAY).phaseNanos();
    var booking = schedules.getSchedule(Tier.BOOKING).phaseNanos();
    var generator = schedules.getGeneratorSchedule().phaseNanos();
    assertThat(new long[] {gateway.get(0), booking.get(0), gateway.get(1), generator.get(0)})
        .isSorted();
  }

  @Test
  void disablesBatchingForPeriodZero() {
    assertThat(PollSchedules.parsePeriod("0").getSchedule(Tier.CACHE))
        .isEqualTo(PollSchedule.IMMEDIATE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-1", "2ms", "10001"})
  void rejectsInvalidPeriod(String micros) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> PollSchedules.parsePeriod(micros))
        .withMessageContaining("MARISOL_POLL_PERIOD_US");
  }
}
