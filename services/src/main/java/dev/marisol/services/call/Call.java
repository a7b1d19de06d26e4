package dev.marisol.services.call;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.routing.Route;
import dev.marisol.runtime.Message;

/**
 * A request on its way through the filters of a {@link Destination}.
 *
 * @param timeoutNanos bounds each attempt
 * @param route shared by all attempts at the request
 */
public record Call(Message request, RequestContext context, long timeoutNanos, Route route) {
  Call withContext(RequestContext newContext) {
    return new Call(request, newContext, timeoutNanos, route);
  }

  Call withTimeout(long newTimeoutNanos) {
    return new Call(request, context, newTimeoutNanos, route);
  }
}
