package dev.marisol.controls.client;

import dev.marisol.controls.Deadline;

/**
 * Which calls a {@link RetryFilter} repeats, within its budget. The defaults take each call for a
 * write, and retry it only after a failure that had no effect and was not a shed.
 *
 * @param <Q> the type of the requests
 */
public interface RetryPolicy<Q> {
  /** Returns whether {@code call} may be sent again after an attempt with {@code outcome}. */
  default boolean isRetryable(Call<Q> call, Outcome outcome) {
    return outcome != Outcome.SHED;
  }

  /** Returns whether an attempt that starts in {@code delayNanos} can be of use. */
  default boolean hasTimeLeft(Call<Q> call, long delayNanos) {
    return call.context().deadline().getRemainingNanos() > delayNanos;
  }

  /**
   * Returns the time within which callers expect a refusal, or {@link Deadline#NEVER}. Such a
   * refusal is not exchanged for a retry that would probably be refused later.
   */
  default long getRefusalBoundNanos() {
    return Deadline.NEVER;
  }

  /** Returns whether {@code request} changes nothing, so that its outcome is never unknown. */
  default boolean isReadOnly(Q request) {
    return false;
  }

  /**
   * Returns whether {@code request} may be hedged, or retried after {@link Outcome#UNKNOWN}. The
   * earlier attempt can then execute after the call has returned. That is safe for a read, and for
   * a write that the server deduplicates by a unique id. Idempotence is not enough, since the late
   * attempt would overwrite a later write.
   */
  default boolean isRepeatable(Q request) {
    return isReadOnly(request);
  }

  /** Runs {@code sender} once a retry may start, or else {@code onRefused}. */
  default void startRetry(Runnable sender, Runnable onRefused) {
    sender.run();
  }
}
