package dev.marisol.services.call;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.tier.AdmissionPolicy;

/** A destination behind a client-side limiter, which learns the outcome of each call. */
public record GuardedDestination(Destination destination, AdmissionPolicy policy, EventLoop loop)
    implements Destination {
  @Override
  public boolean isReachable() {
    return destination.isReachable();
  }

  @Override
  public void call(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    AdmissionPolicy.Ticket ticket = policy.tryAdmit(request, context);
    if (ticket == null) {
      loop.execute(() -> handler.onReply(Refusal.SHED));
      return;
    }
    destination.call(
        request,
        context,
        timeoutNanos,
        new ForwardingHandler(handler) {
          @Override
          public void onReply(Message reply) {
            if (reply == Refusal.SHED) {
              ticket.onDrop();
            } else if (reply instanceof Refusal || reply instanceof NotLeader) {
              ticket.onIgnore();
            } else {
              ticket.onSuccess();
            }
            super.onReply(reply);
          }

          @Override
          public void onFailure(CallFailure failure) {
            if (failure == CallFailure.TIMEOUT) {
              ticket.onDrop();
            } else {
              ticket.onIgnore();
            }
            super.onFailure(failure);
          }
        });
  }
}
