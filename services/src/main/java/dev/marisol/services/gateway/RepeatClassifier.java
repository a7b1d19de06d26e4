package dev.marisol.services.gateway;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;

/**
 * Lets a rider learn the outcome of a booking even if its booking node earns no retry, as on a
 * quiet chain. A marked repeat that comes after the booking's own request must have ended is a new
 * request, so it is forwarded as an original while the chain is healthy. See
 * journal/marked-repeat-on-a-quiet-chain.md.
 */
final class RepeatClassifier implements RequestHandler {
  /** Longer than a rider waits before its next retry, so a wave of retries stays marked. */
  private static final long MIN_HEALTHY_NANOS = 2 * Refusal.RETRY_AFTER_NANOS;

  private final NanoClock clock;
  private final RequestHandler next;

  /** The time from a booking's first failure in which its retries may belong to one request. */
  private final long requestLifetimeNanos;

  private final FailureHistory failures;

  RepeatClassifier(
      long riderTimeoutNanos, NanoClock clock, FailureHistory failures, RequestHandler next) {
    this.clock = clock;
    this.failures = failures;
    this.next = next;
    requestLifetimeNanos = Math.max(riderTimeoutNanos, MIN_HEALTHY_NANOS);
    // A service that has just started has no evidence that the chain is healthy.
    failures.recordOriginalFailure(clock.nanoTime());
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    long startNanos = context.deadline().getStartNanos();
    boolean isOriginal = !context.isRetry() || isLateRepeat(request, startNanos);
    next.handle(
        request,
        new RequestContext(context.deadline(), context.priority(), !isOriginal),
        reply -> {
          if (reply instanceof Refusal) {
            recordFailure(request, isOriginal);
          }
          responder.reply(reply);
        });
  }

  private boolean isLateRepeat(Message request, long startNanos) {
    return startNanos - failures.getOriginalFailureNanos() >= MIN_HEALTHY_NANOS
        && request instanceof RiderRequest.BookSeat booking
        && startNanos - failures.getFirstFailureNanos(booking, startNanos) >= requestLifetimeNanos;
  }

  private void recordFailure(Message request, boolean isOriginal) {
    long nowNanos = clock.nanoTime();
    if (isOriginal) {
      failures.recordOriginalFailure(nowNanos);
    }
    if (request instanceof RiderRequest.BookSeat booking) {
      failures.recordBookingFailure(booking, nowNanos);
    }
  }
}
