package dev.marisol.controls.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionPacerTest {
  private final ManualClock clock = new ManualClock();
  private final ConnectionPacer pacer = new ConnectionPacer(clock);

  @Test
  void allowsABurstThenASteadyRateAndKeepsWhatItAllowed() {
    clock.advance(Duration.ofHours(1));
    assertThat(IntStream.range(0, 1000).filter(pacer::tryConnect)).hasSize(16);

    clock.advance(Duration.ofMillis(100));
    assertThat(IntStream.range(0, 1000).filter(pacer::tryConnect)).hasSize(20);
  }
}
