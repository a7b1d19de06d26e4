package dev.marisol.controls.retry;

import dev.marisol.controls.RequestContext;

/** The attempts of one call. */
final class Execution<R> extends HedgeTimer.Entry {
  private final RetryExecutor executor;
  private final RetryableCall<R> call;
  private RequestContext context;
  private int newestIndex;
  private int openCount = 1;
  private boolean isDone;

  Execution(RetryExecutor executor, RequestContext context, RetryableCall<R> call) {
    this.executor = executor;
    this.context = context;
    this.call = call;
  }

  void sendAttempt(RequestContext attemptContext, int index, boolean isHedge) {
    call.sendAttempt(
        new CallAttempt<>(
            this, attemptContext, index, isHedge, executor.startHedgeTimer(this, isHedge)));
  }

  void endAttempt(CallAttempt<R> attempt, R result, AttemptStatus status) {
    int retryCount;
    synchronized (this) {
      if (status != AttemptStatus.SUCCEEDED && status != AttemptStatus.NOT_FORWARDED) {
        context = context.asRetry();
      }
      if (isDone || (--openCount > 0 && status != AttemptStatus.SUCCEEDED)) {
        return;
      }
      isDone = status == AttemptStatus.SUCCEEDED;
      retryCount = newestIndex;
    }
    executor.recordAttemptEnd(this, attempt, status);
    if (status == AttemptStatus.SUCCEEDED
        || status == AttemptStatus.REJECTED
        || !tryRetry(retryCount)) {
      call.onResult(result);
    }
  }

  /** Runs while no attempt is open, so no other thread starts one. */
  private boolean tryRetry(int retryCount) {
    if (retryCount >= executor.maxRetries) {
      return false;
    }
    long backoffNanos = executor.drawBackoffNanos(retryCount);
    if (!call.canRetry(backoffNanos) || !executor.tryAcquireAttempt(false)) {
      return false;
    }
    RequestContext retryContext;
    synchronized (this) {
      newestIndex++;
      openCount++;
      retryContext = context;
    }
    if (backoffNanos == 0) {
      sendAttempt(retryContext, retryCount + 1, false);
    } else {
      executor.scheduler.schedule(
          backoffNanos, () -> sendAttempt(retryContext, retryCount + 1, false));
    }
    return true;
  }

  @Override
  void onHedgeDue() {
    int index;
    synchronized (this) {
      index = newestIndex;
    }
    hedgeAttempt(index);
    if (isHedgeable(index)) {
      executor.startHedgeTimer(this, false);
    }
  }

  void hedgeAttempt(int index) {
    if (!isHedgeable(index) || !call.canHedge()) {
      return;
    }
    RequestContext hedgeContext;
    synchronized (this) {
      if (!isHedgeable(index) || !executor.tryAcquireAttempt(true)) {
        return;
      }
      newestIndex++;
      openCount++;
      context = context.asRetry();
      hedgeContext = context;
    }
    sendAttempt(hedgeContext, index + 1, true);
  }

  private synchronized boolean isHedgeable(int index) {
    return !isDone && openCount > 0 && index == newestIndex && index < executor.maxRetries;
  }
}
