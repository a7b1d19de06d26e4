package dev.marisol.services.gateway;

import dev.marisol.controls.client.Call;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.call.BalancedTier;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.RoutedRefusal;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Adds the route of a call to the booking tier to the rider's reply if that is a slow refusal.
 *
 * <p>A reply passes from the booking tier to the rider within one callback, so the route waits in a
 * field for the duration of that callback. The handlers in between see a plain {@link Refusal}, and
 * no request allocates anything for its route. Confined to the event loop.
 */
final class RouteReporter implements BalancedTier.ReplyDelivery {
  /** Half of the promised 50 ms. A faster refusal needs no excuse, and keeps its prebuilt bytes. */
  private static final long MIN_REPORTED_NANOS = Duration.ofMillis(25).toNanos();

  /** The call whose reply is being delivered, or null outside such a callback. */
  private @Nullable Call<Message> endingCall;

  @Override
  public void deliverReply(Call<Message> call, Message reply, Responder responder) {
    endingCall = call;
    responder.reply(reply);
    endingCall = null;
  }

  /**
   * Returns {@code refusal} with its route if it is slow and ends a call to the booking tier.
   *
   * @param startNanos when the request arrived. It also identifies the request, since the end of
   *     one call can release a queue that refuses another. Equal reads share a call
   */
  Message addRoute(Message request, Refusal refusal, long startNanos, long nowNanos) {
    return endingCall != null
            && nowNanos - startNanos > MIN_REPORTED_NANOS
            && (endingCall.context().deadline().getStartNanos() == startNanos
                || isSameRead(endingCall.request(), request))
        ? new RoutedRefusal(refusal, endingCall.route().listEndpoints())
        : refusal;
  }

  /** The edge cache adds its counts to the read that it forwards. */
  private static boolean isSameRead(Message forwarded, Message request) {
    return forwarded instanceof ReadAvailability forwardedRead
        && request instanceof ReadAvailability read
        && forwardedRead.key() == read.key();
  }
}
