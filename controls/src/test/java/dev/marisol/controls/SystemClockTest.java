package dev.marisol.controls;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SystemClockTest {
  private long wallMillis = 1_000_000_000;
  private long uptimeNanos = SECONDS.toNanos(100);
  private final NanoClock clock =
      new SystemClock(() -> 7, () -> wallMillis, () -> OptionalLong.of(uptimeNanos));

  @ParameterizedTest
  @ValueSource(longs = {0, -5000, 3_600_000})
  void countsASuspensionButNoStepOfTheWallClock(long stepMillis) {
    wallMillis += stepMillis;
    assertThat(clock.nanoTime()).isEqualTo(7);

    wallMillis += 5000;
    uptimeNanos += SECONDS.toNanos(5);
    assertThat(clock.nanoTime()).isEqualTo(7 + SECONDS.toNanos(5));
  }
}
