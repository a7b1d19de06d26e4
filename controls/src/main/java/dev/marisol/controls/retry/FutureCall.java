package dev.marisol.controls.retry;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A call whose attempts are futures. An attempt's result is the action that completes {@code
 * future}.
 */
record FutureCall<T>(
    Deadline deadline,
    Function<RequestContext, ? extends CompletionStage<T>> sender,
    Predicate<Throwable> isRetryable,
    CompletableFuture<T> future)
    implements RetryableCall<Runnable> {
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The action handles both results.
  public void sendAttempt(CallAttempt<Runnable> attempt) {
    if (future.isDone()) {
      attempt.complete(() -> {}, AttemptStatus.REJECTED); // Cancelled during the backoff.
      return;
    }
    CompletableFuture.completedFuture(attempt.getContext())
        .thenCompose(this::startAttempt)
        .whenComplete(
            (value, failure) -> {
              if (failure == null) {
                attempt.complete(() -> future.complete(value), AttemptStatus.SUCCEEDED);
              } else {
                failAttempt(
                    attempt,
                    failure instanceof CompletionException && failure.getCause() != null
                        ? failure.getCause()
                        : failure);
              }
            });
  }

  /** An interceptor inside the sender reads the current context, and not the argument. */
  private CompletionStage<T> startAttempt(RequestContext context) {
    try (RequestContext.Scope unused = context.attach()) {
      return sender.apply(context);
    }
  }

  private void failAttempt(CallAttempt<Runnable> attempt, Throwable cause) {
    AttemptStatus status = AttemptStatus.REJECTED;
    try {
      if (isRetryable.test(cause)) {
        status = AttemptStatus.FAILED;
      }
    } finally {
      attempt.complete(() -> future.completeExceptionally(cause), status);
    }
  }

  @Override
  public void onResult(Runnable completion) {
    completion.run();
  }

  @Override
  public boolean canRetry(long backoffNanos) {
    return !future.isDone() && deadline.getRemainingNanos() > backoffNanos;
  }

  @Override
  public boolean canHedge() {
    return canRetry(0);
  }
}
