package dev.marisol.services.call;

import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.tier.AdmissionPolicy;

/** A client-side limiter, which learns the outcome of each attempt. */
record LimiterFilter(AdmissionPolicy policy, EventLoop loop) implements CallFilter {
  @Override
  public void filterCall(Call call, ReplyHandler handler, Destination next) {
    AdmissionPolicy.Ticket ticket = policy.tryAdmit(call.request(), call.context());
    if (ticket == null) {
      handler.replyLater(loop, Refusal.SHED);
      return;
    }
    next.sendCall(
        call,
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
