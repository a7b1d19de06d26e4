package dev.marisol.controls.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DownstreamMonitorTest {
  private final DownstreamMonitor monitor = new DownstreamMonitor(MILLISECONDS.toNanos(20));

  @BeforeEach
  void learnUsualLatency() {
    for (int index = 0; index < 1000; index++) {
      monitor.recordCall(
          MILLISECONDS.toNanos(5), /* wasRefused= */ false, /* isCallerQueueEmpty= */ true);
    }
  }

  @Test
  void ignoresOneSlowRefusal() {
    recordQueuedCalls(1, 500, /* wasRefused= */ true);

    assertThat(monitor.isOverloaded()).isFalse();
  }

  @Test
  void detectsLastingSlowdownAndItsEnd() {
    recordQueuedCalls(30, 100, /* wasRefused= */ false);
    assertThat(monitor.isOverloaded()).isTrue();

    recordQueuedCalls(100, 5, /* wasRefused= */ false);
    assertThat(monitor.isOverloaded()).isFalse();
  }

  @Test
  void detectsRepeatedRefusals() {
    recordQueuedCalls(4, 1, /* wasRefused= */ true);

    assertThat(monitor.isOverloaded()).isTrue();
  }

  private void recordQueuedCalls(int callCount, int latencyMillis, boolean wasRefused) {
    for (int index = 0; index < callCount; index++) {
      monitor.recordCall(
          MILLISECONDS.toNanos(latencyMillis), wasRefused, /* isCallerQueueEmpty= */ false);
    }
  }
}
