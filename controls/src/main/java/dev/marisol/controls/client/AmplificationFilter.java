package dev.marisol.controls.client;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.retry.AmplificationLimiter;

/**
 * Passes retries, whichever layer made them, and first attempts only as an {@link
 * AmplificationLimiter} allows. A call may serve several requests, so each first attempt is charged
 * to the next request to finish. Not thread-safe.
 *
 * @param <Q> the type of the requests
 * @param <R> the type of the replies
 */
public final class AmplificationFilter<Q, R> implements CallFilter<Q, R> {
  private final AmplificationLimiter limiter;
  private final Protocol<R> protocol;
  private final Scheduler scheduler;
  private long unchargedAttemptCount;

  /** Refused first attempts. The next requests to finish are theirs, and repay a debt at once. */
  private long pendingRefusalCount;

  private long deniedCount;

  /** Creates a filter that has {@code limiter} to itself. */
  public AmplificationFilter(
      AmplificationLimiter limiter, Protocol<R> protocol, Scheduler scheduler) {
    this.limiter = limiter;
    this.protocol = protocol;
    this.scheduler = scheduler;
  }

  /** Counts an incoming request that has finished, is not a retry, and counts at no other node. */
  public void recordRequest(RequestContext context) {
    recordRequest(context, /* isCacheable= */ true);
  }

  /** The same; see {@link AmplificationLimiter#recordUncacheableRequest}. */
  public void recordRequest(RequestContext context, boolean isCacheable) {
    boolean wasAttempted = pendingRefusalCount == 0 && unchargedAttemptCount > 0;
    long ageNanos = context.deadline().getElapsedNanos();
    if (isCacheable) {
      limiter.recordRequest(wasAttempted, ageNanos);
    } else {
      limiter.recordUncacheableRequest(wasAttempted, ageNanos);
    }
    if (wasAttempted) {
      removeUnchargedAttempt();
    }
    pendingRefusalCount = Math.max(0, pendingRefusalCount - 1);
  }

  /** Returns the number of retries refused so far. */
  public long getDeniedCount() {
    return deniedCount;
  }

  @Override
  public void filterCall(Call<Q> call, ReplyListener<R> listener, Client<Q, R> next) {
    boolean isRetry = call.context().isRetry();
    if (!isRetry) {
      if (!limiter.tryAcquireFirstAttempt(call.context().deadline().getElapsedNanos())) {
        pendingRefusalCount++;
        scheduler.schedule(0, () -> listener.onReply(protocol.createRefusal(Outcome.SHED)));
        return;
      }
      unchargedAttemptCount++;
    } else if (!limiter.tryAcquireRetry()) {
      deniedCount++;
      scheduler.schedule(0, () -> listener.onReply(protocol.createRefusal(Outcome.NOT_FORWARDED)));
      return;
    }
    next.sendCall(
        call,
        listener.interceptReply(
            reply -> {
              if (protocol.classifyReply(reply) == Outcome.NOT_FORWARDED) {
                if (isRetry) {
                  limiter.refundRetry();
                } else {
                  removeUnchargedAttempt();
                }
              }
              listener.onReply(reply);
            }));
  }

  private void removeUnchargedAttempt() {
    unchargedAttemptCount = Math.max(0, unchargedAttemptCount - 1);
  }
}
