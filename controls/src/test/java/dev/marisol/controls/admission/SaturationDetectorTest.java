package dev.marisol.controls.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SaturationDetectorTest {
  private final ManualClock clock = new ManualClock();
  private long busyNanos;
  private final SaturationDetector detector = new SaturationDetector(clock, () -> busyNanos);

  @Test
  void reportsTheAgeOfRequestsOnlyWhileTheLoopHasNoIdleTime() {
    assertThat(measureBacklogMillis(1000, 1, 0.7, 90)).isZero();
    assertThat(measureBacklogMillis(1000, 1, 1, 90)).isEqualTo(90);
    assertThat(measureBacklogMillis(20, 1, 0.7, 90)).isZero();
  }

  @Test
  void doesNotCountAPauseAsSustainedSaturation() {
    assertThat(measureBacklogMillis(1, 1000, 1, 1000)).isEqualTo(50);
  }

  private long measureBacklogMillis(
      int requestCount, long intervalMillis, double busyShare, long ageMillis) {
    for (int index = 0; index < requestCount; index++) {
      clock.advance(Duration.ofMillis(intervalMillis));
      busyNanos += Math.round(busyShare * (double) MILLISECONDS.toNanos(intervalMillis));
      detector.recordRequest(clock.nanoTime() - MILLISECONDS.toNanos(ageMillis));
    }
    return NANOSECONDS.toMillis(detector.getBacklogNanos());
  }
}
