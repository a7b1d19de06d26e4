package dev.marisol.controls.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DemotionThrottleTest {
  private static final Priority PRIORITY = Priority.ofDemotion(3);

  private final ManualClock clock = new ManualClock();
  private final DemotionThrottle throttle = new DemotionThrottle(clock);

  @Test
  void forwardsHalfAsMuchAgainAsIsAnsweredAndThenRecovers() {
    countForwarded(10);
    assertThat(countForwarded(10)).isBetween(1400, 1600);
    assertThat(throttle.tryForward(Priority.ofDemotion(2))).isTrue();

    countForwarded(200);
    assertThat(countForwarded(200)).isEqualTo(20_000);
  }

  @Test
  void forwardsEverythingWhileOneFifthIsShed() {
    assertThat(countForwarded(160)).isEqualTo(20_000);
  }

  /** Offers 200 requests each 10 ms for 1 s, of which a server answers {@code maxAnswerCount}. */
  private int countForwarded(int maxAnswerCount) {
    int totalCount = 0;
    for (int step = 0; step < 100; step++) {
      int forwardedCount = 0;
      for (int index = 0; index < 200; index++) {
        if (throttle.tryForward(PRIORITY)) {
          throttle.recordReply(PRIORITY, ++forwardedCount > maxAnswerCount);
        }
      }
      totalCount += forwardedCount;
      clock.advance(Duration.ofMillis(10));
    }
    return totalCount;
  }
}
