package dev.marisol.controls.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionPacerTest {
  private final ManualClock clock = new ManualClock();
  private long lagNanos = 5_000_000;
  private final ConnectionPacer pacer = new ConnectionPacer(clock, () -> lagNanos);

  @Test
  void allowsEveryConnectionWhileTheLoopKeepsUp() {
    lagNanos = 0;

    assertThat(IntStream.range(0, 1000)).allMatch(pacer::tryConnect);
  }

  @Test
  void allowsABurstThenASteadyRateAndKeepsWhatItAllowed() {
    clock.advance(Duration.ofHours(1));
    assertThat(IntStream.range(0, 1000).filter(pacer::tryConnect)).hasSize(16);

    clock.advance(Duration.ofMillis(100));
    assertThat(IntStream.range(0, 1000).filter(pacer::tryConnect)).hasSize(20);
  }
}
