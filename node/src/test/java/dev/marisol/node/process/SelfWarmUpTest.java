package dev.marisol.node.process;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SelfWarmUpTest {
  @ParameterizedTest
  @EnumSource(names = {"GATEWAY", "BOOKING", "CACHE"})
  void exercisesTheSuccessPath(Tier tier) {
    assertThat(SelfWarmUp.run(SmallChain.createSettings(ControlSet.OFF), tier, MINUTES.toNanos(1)))
        .isGreaterThan(1000);
  }

  @ParameterizedTest
  @EnumSource(names = {"GATEWAY", "BOOKING"})
  void endsEveryRequestOfTheBacklog(Tier tier) {
    var settings = SmallChain.createSettings(ControlSet.OFF);
    assertThat(SelfWarmUp.runOverload(settings, tier, MINUTES.toNanos(1))).isGreaterThan(1000);
  }
}
