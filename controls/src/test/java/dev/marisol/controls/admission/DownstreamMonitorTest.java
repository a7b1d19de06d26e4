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
      monitor.recordCall(MILLISECONDS.toNanos(5), /* isCallerQueueEmpty= */ true);
    }
  }

  @Test
  void ignoresOneSlowCall() {
    recordQueuedCalls(1, 500);

    assertThat(monitor.hasSlowed()).isFalse();
  }

  @Test
  void detectsLastingSlowdownAndItsEnd() {
    recordQueuedCalls(30, 100);
    assertThat(monitor.hasSlowed()).isTrue();

    recordQueuedCalls(100, 5);
    assertThat(monitor.hasSlowed()).isFalse();
  }

  private void recordQueuedCalls(int callCount, int latencyMillis) {
    for (int index = 0; index < callCount; index++) {
      monitor.recordCall(MILLISECONDS.toNanos(latencyMillis), /* isCallerQueueEmpty= */ false);
    }
  }
}
