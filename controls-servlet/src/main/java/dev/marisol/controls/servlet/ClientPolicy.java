package dev.marisol.controls.servlet;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.fairness.ClientGate;
import dev.marisol.controls.fairness.ClientIdentity;
import dev.marisol.controls.fairness.ClientIds;
import dev.marisol.controls.fairness.TicketHeaders;
import jakarta.servlet.http.HttpServletRequest;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** The client controls of an {@link AdmissionFilter}. */
record ClientPolicy(ClientGate gate, ClientIdentity identity) {
  /** Keeps every request's priority. */
  static final ClientPolicy NONE =
      new ClientPolicy(new ClientGate(null, null), ClientIdentity.ADDRESS);

  ClientGate.Decision admitRequest(HttpServletRequest request, RequestContext context) {
    Function<String, List<String>> getter = name -> Collections.list(request.getHeaders(name));
    return gate.admitRequest(
        equals(NONE) ? ClientIds.ANONYMOUS : identity.readClientId(getter, request.getRemoteAddr()),
        gate.room() == null ? null : TicketHeaders.readTicket(getter),
        context);
  }
}
