package dev.marisol.testbed.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.retry.Backoff;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RiderPolicyTest {
  private final RiderPolicy policy =
      new RiderPolicy(
          SECONDS.toNanos(1), 3, Backoff.NONE, /* cooperative= */ true, /* failover= */ true);

  /** A server queues a retry for up to 250 ms, so an earlier hedge would make it serve both. */
  @ParameterizedTest
  @CsvSource({"1, 1000", "2, 999", "2, 700", "3, 400"})
  void hedgesEveryAttemptAfterTheSameDelay(int attemptCount, long remainingMillis) {
    assertThat(policy.getHedgeDelayNanos(attemptCount, MILLISECONDS.toNanos(remainingMillis)))
        .isEqualTo(MILLISECONDS.toNanos(300));
  }

  @ParameterizedTest
  @CsvSource({"2, 350", "3, 100", "4, 1000"})
  void sendsNoHedgeWithoutTimeForItsReplyOrPastTheRetryLimit(
      int attemptCount, long remainingMillis) {
    assertThat(policy.getHedgeDelayNanos(attemptCount, MILLISECONDS.toNanos(remainingMillis)))
        .isEqualTo(RiderPolicy.NEVER);
  }
}
