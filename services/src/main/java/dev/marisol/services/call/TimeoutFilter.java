package dev.marisol.services.call;

import dev.marisol.controls.NanoClock;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.tier.DeadlinePolicy;

/**
 * Bounds each attempt by the tier's timeout or, with {@code deadlines}, by the rider's deadline.
 */
record TimeoutFilter(DeadlinePolicy deadlines, long attemptTimeoutNanos, NanoClock clock)
    implements CallFilter {

  @Override
  public void filterCall(Call call, ReplyHandler handler, Destination next) {
    next.sendCall(
        call.withTimeout(
            Math.min(
                call.timeoutNanos(),
                deadlines.getTimeoutNanos(call.context(), clock.nanoTime(), attemptTimeoutNanos))),
        handler);
  }
}
