package dev.marisol.controls.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.controls.ManualClock;
import java.time.Duration;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private final ManualClock clock = new ManualClock();
  private final ArrayDeque<Long> queue = new ArrayDeque<>();
  private long backlogNanos;
  private final SendWindow window = new SendWindow(clock, () -> backlogNanos);

  @Test
  void keepsTwentyMillisecondsOfWorkAtSaturatedNode() {
    backlogNanos = MILLISECONDS.toNanos(10);
    assertThat(offerCalls(1000, 400, 100)).isCloseTo(100_000, withinPercentage(3));
    assertThat(queue.size()).isCloseTo(2000, withinPercentage(10));
  }

  @Test
  void ignoresLatencyWithoutSaturation() {
    offerCalls(400, 100, 0);
    assertThat(offerCalls(1000, 100, 100)).isEqualTo(100_000);
  }

  @Test
  void reopensWhenSaturatedNodeLosesItsCalls() {
    backlogNanos = MILLISECONDS.toNanos(10);
    offerCalls(200, 400, 100);
    offerCalls(10, 400, 0);
    assertThat(window.isFull()).isTrue();
    clock.advance(Duration.ofMillis(500));
    assertThat(window.isFull()).isFalse();
  }

  /** Returns the number of calls sent. Both rates are per millisecond. */
  private int offerCalls(int durationMillis, int arrivalRate, int serviceRate) {
    int sentCount = 0;
    for (int step = 0; step < durationMillis; step++) {
      for (int index = 0; index < arrivalRate && !window.isFull(); index++) {
        queue.add(window.recordCall());
        sentCount++;
      }
      for (int index = 0; index < serviceRate && !queue.isEmpty(); index++) {
        window.recordReply(queue.remove());
      }
      clock.advance(Duration.ofMillis(1));
    }
    return sentCount;
  }
}
