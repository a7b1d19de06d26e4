package dev.marisol.controls.retry;

import dev.marisol.controls.RequestContext;

/**
 * One transmission of a {@link RetryableCall}. Thread-safe.
 *
 * @param <R> the type of its result
 */
public final class CallAttempt<R> {
  private final Execution<R> execution;
  private final RequestContext context;
  private final int index;
  private final boolean isHedge;
  final long sentNanos;

  CallAttempt(
      Execution<R> execution, RequestContext context, int index, boolean isHedge, long sentNanos) {
    this.execution = execution;
    this.context = context;
    this.index = index;
    this.isHedge = isHedge;
    this.sentNanos = sentNanos;
  }

  /** Returns the context to send, which is marked as a retry if this attempt may repeat work. */
  public RequestContext getContext() {
    return context;
  }

  /** Returns 0 for the first attempt of a call, 1 for the second, and so on. */
  public int getIndex() {
    return index;
  }

  /** Returns whether an earlier attempt was still open when this one began. */
  public boolean isHedge() {
    return isHedge;
  }

  /** Ends this attempt. */
  public void complete(R result, AttemptStatus status) {
    execution.endAttempt(this, result, status);
  }

  /** Hedges now, since this attempt may be lost. Has no effect if it has been hedged already. */
  public void requestHedge() {
    execution.hedgeAttempt(index);
  }
}
