package dev.marisol.services.protocol;

import dev.marisol.runtime.Message;
import org.jspecify.annotations.Nullable;

/**
 * A rider's request with the identity of its client. Only gateways receive it. It is answered as
 * {@code request} is, or by {@link Queued}.
 *
 * @param clientId the value of {@code Client-Id} at a rider, and its hash at a gateway. Never 0
 * @param ticket the ticket of the latest {@link Queued} that the client has received, if any
 */
public record ClientRequest(RiderRequest request, long clientId, @Nullable String ticket)
    implements Message {
  /** Returns the request that {@code message} carries, or else {@code message}. */
  public static Message removeClient(Message message) {
    return message instanceof ClientRequest identified ? identified.request() : message;
  }
}
