package dev.marisol.proxy;

import dev.marisol.controls.fairness.ClientIdentity;
import dev.marisol.controls.fairness.TicketHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a client's identity and ticket from the headers of a {@link ClientRequest}. */
record ClientHeaders(HttpHeaders headers) {
  long readClientId(ClientIdentity identity) {
    return identity.readClientId(headers::getAll, getAddress());
  }

  @Nullable String readTicket() {
    return TicketHeaders.readTicket(headers::getAll);
  }

  /**
   * The last entry of {@code X-Forwarded-For} is this proxy's peer. If that is a trusted load
   * balancer, it has added the entry before. A client can forge any earlier one.
   */
  private String getAddress() {
    String addresses = Objects.requireNonNull(headers.get(RequestRewriter.FORWARDED_FOR));
    int end = addresses.lastIndexOf(',');
    return end < 0
        ? addresses
        : addresses.substring(addresses.lastIndexOf(',', end - 1) + 1, end).strip();
  }
}
