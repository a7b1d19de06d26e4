package dev.marisol.controls.client;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.retry.AmplificationLimiter;

/**
 * Passes retries, whichever layer made them, and first attempts only as an {@link
 * AmplificationLimiter} allows. Not thread-safe.
 *
 * @param <Q> the type of the requests
 * @param <R> the type of the replies
 */
public final class AmplificationFilter<Q, R> implements CallFilter<Q, R> {
  private final AmplificationLimiter limiter;
  private final Protocol<R> protocol;
  private final Scheduler scheduler;
  private long deniedCount;

  /** Creates a filter that has {@code limiter} to itself. */
  public AmplificationFilter(
      AmplificationLimiter limiter, Protocol<R> protocol, Scheduler scheduler) {
    this.limiter = limiter;
    this.protocol = protocol;
    this.scheduler = scheduler;
  }

  /** Counts an arriving request that is not a retry. */
  public void recordRequest(RequestContext context) {
    recordRequest(context, /* isCacheable= */ true);
  }

  /** The same; {@code isCacheable} is false if no cache can answer it, as for a write. */
  public void recordRequest(RequestContext context, boolean isCacheable) {
    limiter.recordRequest(context.deadline().getElapsedNanos(), isCacheable);
  }

  /** Takes back a recorded request that its caller will send to another node as an original. */
  public void removeRequest(RequestContext context) {
    limiter.removeRequest(context.deadline().getElapsedNanos());
  }

  /**
   * Counts {@code hitCount} requests that a cache ahead of this node has answered. They began at
   * most {@code leadNanos} before the request with {@code context}, and are dated that early, so
   * that no later window gets their credit.
   */
  public void recordUpstreamHits(RequestContext context, int hitCount, long leadNanos) {
    long ageNanos = context.deadline().getElapsedNanos() + leadNanos;
    for (int index = 0; index < hitCount; index++) {
      limiter.recordRequest(ageNanos, /* isCacheable= */ true);
    }
  }

  /** Takes back a call of {@link #recordUpstreamHits}, together with {@link #removeRequest}. */
  public void removeUpstreamHits(RequestContext context, int hitCount, long leadNanos) {
    long ageNanos = context.deadline().getElapsedNanos() + leadNanos;
    for (int index = 0; index < hitCount; index++) {
      limiter.removeRequest(ageNanos);
    }
  }

  /** Returns the number of retries refused so far. */
  public long getDeniedCount() {
    return deniedCount;
  }

  @Override
  public void filterCall(Call<Q> call, ReplyListener<R> listener, Client<Q, R> next) {
    boolean isRetry = call.context().isRetry();
    long ageNanos = call.context().deadline().getElapsedNanos();
    if (!(isRetry ? limiter.tryAcquireRetry() : limiter.tryAcquireFirstAttempt(ageNanos))) {
      deniedCount += isRetry ? 1 : 0;
      Outcome outcome = isRetry ? Outcome.NOT_FORWARDED : Outcome.SHED;
      scheduler.schedule(0, () -> listener.onReply(protocol.createRefusal(outcome)));
      return;
    }
    long sentNanos = scheduler.nanoTime();
    next.sendCall(
        call,
        listener.interceptReply(
            reply -> {
              if (protocol.classifyReply(reply) != Outcome.NOT_FORWARDED) {
                limiter.recordReply(scheduler.nanoTime() - sentNanos);
              } else if (isRetry) {
                limiter.refundRetry();
              } else {
                limiter.refundFirstAttempt(ageNanos);
              }
              listener.onReply(reply);
            }));
  }
}
