package dev.marisol.services.call;

import dev.marisol.controls.client.Call;
import dev.marisol.controls.client.CallFilter;
import dev.marisol.controls.client.Client;
import dev.marisol.controls.client.ReplyListener;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.tier.AdmissionPolicy;

/** A peer library's client-side limiter, which learns the outcome of each attempt. */
record LimiterFilter(AdmissionPolicy policy, EventLoop loop)
    implements CallFilter<Message, Message> {
  @Override
  public void filterCall(
      Call<Message> call, ReplyListener<Message> listener, Client<Message, Message> next) {
    AdmissionPolicy.Ticket ticket = policy.tryAdmit(call.request(), call.context());
    if (ticket == null) {
      loop.execute(() -> listener.onReply(Refusal.SHED));
      return;
    }
    long sentNanos = loop.nanoTime();
    next.sendCall(
        call,
        listener.interceptReply(
            reply -> {
              if (!(reply instanceof Refusal)) {
                ticket.onSuccess();
              } else if (reply == Refusal.SHED
                  || (reply != Refusal.NOT_FORWARDED
                      && loop.nanoTime() - sentNanos >= call.timeoutNanos())) {
                ticket.onDrop();
              } else {
                ticket.onIgnore();
              }
              listener.onReply(reply);
            }));
  }
}
