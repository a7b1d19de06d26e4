package dev.marisol.controls.client;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.routing.Route;

/**
 * A request on its way through a {@link ClientStack}.
 *
 * @param timeoutNanos bounds each attempt
 * @param route shared by all attempts at the request
 * @param <Q> the type of the request
 */
public record Call<Q>(Q request, RequestContext context, long timeoutNanos, Route route) {
  /** Creates a call that has made no attempt, and whose timeout the filters set. */
  public Call(Q request, RequestContext context) {
    this(request, context, Deadline.NEVER, new Route());
  }

  /** Returns a copy with {@code newContext}. */
  public Call<Q> withContext(RequestContext newContext) {
    return new Call<>(request, newContext, timeoutNanos, route);
  }

  /** Returns a copy with {@code newTimeoutNanos}. */
  public Call<Q> withTimeout(long newTimeoutNanos) {
    return new Call<>(request, context, newTimeoutNanos, route);
  }
}
