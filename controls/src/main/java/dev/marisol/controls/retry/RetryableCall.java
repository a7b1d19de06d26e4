package dev.marisol.controls.retry;

/**
 * One call that a {@link RetryExecutor} may send several times, in callback form. The executor
 * holds no lock while it runs these methods. They must not throw.
 *
 * @param <R> the result of an attempt, successful or not
 */
public interface RetryableCall<R> {
  /** Sends {@code attempt}, and later completes it exactly once. */
  void sendAttempt(CallAttempt<R> attempt);

  /**
   * Called once, with the first successful result, or else with that of the last attempt to end.
   */
  void onResult(R result);

  /** Returns false if an attempt after a delay of {@code backoffNanos} would be futile. */
  default boolean canRetry(long backoffNanos) {
    return true;
  }

  /** Returns false if an attempt beside the open ones would be futile now. */
  default boolean canHedge() {
    return true;
  }
}
