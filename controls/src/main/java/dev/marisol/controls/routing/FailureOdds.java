package dev.marisol.controls.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;

/**
 * The failures that one endpoint is expected to give before an answer: {@code failures / (answers +
 * 1)} over its last 16 or so calls. Both counts decay with time, so an endpoint that gets no calls
 * is tried again, a few times a second. Thread-safe.
 */
final class FailureOdds {
  private static final double MAX_CALL_COUNT = 16;
  private static final double DECAY_NANOS = SECONDS.toNanos(2);
  private static final double NEGLIGIBLE_COUNT = 0.1;

  private final NanoClock clock;

  /** Is 0 while nothing fails, which lets calls skip the lock and the clock. */
  private volatile double failureCount;

  private double answerCount;
  private long updatedNanos;

  FailureOdds(NanoClock clock) {
    this.clock = clock;
  }

  double getOdds() {
    return failureCount == 0 ? 0 : addCalls(0, 0);
  }

  void recordAnswer() {
    if (failureCount > 0) {
      addCalls(1, 0);
    }
  }

  void recordFailure() {
    addCalls(0, 1);
  }

  private synchronized double addCalls(int newAnswerCount, int newFailureCount) {
    long nowNanos = clock.nanoTime();
    double failures = newFailureCount;
    double answers = MAX_CALL_COUNT;
    if (failureCount > 0) {
      double decay = StrictMath.exp((double) (updatedNanos - nowNanos) / DECAY_NANOS);
      failures = decay * failureCount + newFailureCount;
      answers = decay * answerCount + newAnswerCount;
    }
    double retainedShare = Math.min(1, MAX_CALL_COUNT / (failures + answers));
    updatedNanos = nowNanos;
    answerCount = retainedShare * answers;
    failureCount = failures < NEGLIGIBLE_COUNT ? 0 : retainedShare * failures;
    return failureCount / (answerCount + 1);
  }
}
