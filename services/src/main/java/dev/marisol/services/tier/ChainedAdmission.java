package dev.marisol.services.tier;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import org.jspecify.annotations.Nullable;

/** Admits what two policies both admit, and reports the outcome to both. */
public record ChainedAdmission(AdmissionPolicy first, AdmissionPolicy second)
    implements AdmissionPolicy {
  @Override
  public @Nullable Ticket tryAdmit(Message request, RequestContext context) {
    Ticket firstTicket = first.tryAdmit(request, context);
    if (firstTicket == null) {
      return null;
    }
    Ticket secondTicket = second.tryAdmit(request, context);
    if (secondTicket == null) {
      firstTicket.onIgnore();
      return null;
    }
    return new TicketPair(firstTicket, secondTicket);
  }

  @Override
  public Responder trackDownstream(RequestContext context, Responder responder) {
    return first.trackDownstream(context, second.trackDownstream(context, responder));
  }

  private record TicketPair(Ticket first, Ticket second) implements Ticket {
    @Override
    public boolean isProbe() {
      return first.isProbe() || second.isProbe();
    }

    @Override
    public void onStart() {
      first.onStart();
      second.onStart();
    }

    @Override
    public void onSuccess() {
      first.onSuccess();
      second.onSuccess();
    }

    @Override
    public void onDrop() {
      first.onDrop();
      second.onDrop();
    }

    @Override
    public void onIgnore() {
      first.onIgnore();
      second.onIgnore();
    }
  }
}
