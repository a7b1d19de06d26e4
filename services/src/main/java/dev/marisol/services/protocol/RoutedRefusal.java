package dev.marisol.services.protocol;

import dev.marisol.runtime.Message;
import java.util.List;

/**
 * A gateway's slow refusal, with the booking nodes that it sent the request to. The checker needs
 * them to decide whether a fault of one booking node excuses the delay. Only riders receive it.
 *
 * @param bookingNodes indexes within the booking tier, one for each attempt of the gateway
 */
public record RoutedRefusal(Refusal refusal, List<Integer> bookingNodes) implements Message {
  /** Returns the refusal of {@code reply} if that has a route, and otherwise {@code reply}. */
  public static Message removeRoute(Message reply) {
    return reply instanceof RoutedRefusal routed ? routed.refusal() : reply;
  }
}
