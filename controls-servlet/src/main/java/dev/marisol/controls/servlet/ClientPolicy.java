package dev.marisol.controls.servlet;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.fairness.ClientGate;
import dev.marisol.controls.fairness.ClientIdentity;
import dev.marisol.controls.fairness.ClientIds;
import dev.marisol.controls.fairness.TicketHeaders;
import jakarta.servlet.http.HttpServletRequest;

/** The client controls of an {@link AdmissionFilter}. */
record ClientPolicy(ClientGate gate, ClientIdentity identity) {
  /** Keeps every request's priority. */
  static final ClientPolicy NONE =
      new ClientPolicy(new ClientGate(null, null), ClientIdentity.ADDRESS);

  ClientGate.Decision admitRequest(HttpServletRequest request, RequestContext context) {
    return gate.admitRequest(
        equals(NONE)
            ? ClientIds.ANONYMOUS
            : identity.readClientId(request::getHeader, request.getRemoteAddr()),
        gate.room() == null ? null : TicketHeaders.readTicket(request::getHeader),
        context);
  }
}
