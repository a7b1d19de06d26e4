package dev.marisol.services.call;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.client.Call;
import dev.marisol.controls.client.Client;
import dev.marisol.controls.client.ReplyListener;
import dev.marisol.controls.routing.Health;
import dev.marisol.controls.routing.Route;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;

/** A {@link Client} of other nodes. Its replies run on the event loop, never inside a call. */
@FunctionalInterface
public interface Destination extends Client<Message, Message>, Caller {
  /** Returns {@code client} with the calling conventions of the services. */
  static Destination of(Client<Message, Message> client) {
    return new Destination() {
      @Override
      public void sendCall(Call<Message> call, ReplyListener<Message> listener) {
        client.sendCall(call, listener);
      }

      @Override
      public Health getHealth() {
        return client.getHealth();
      }
    };
  }

  /** Calls with the timeout that the filters set. A failure is a {@link Refusal}. */
  default void call(Message request, RequestContext context, Responder responder) {
    sendCall(new Call<>(request, context), responder::reply);
  }

  /** Calls with at most {@code timeoutNanos} for each attempt. A failure is a {@link Refusal}. */
  @Override
  default void call(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    sendCall(
        new Call<>(request, context, timeoutNanos, new Route()),
        new ReplyListener<>() {
          @Override
          public void onReply(Message reply) {
            handler.onReply(reply);
          }

          @Override
          public void onSilence() {
            handler.onEndpointSilent();
          }
        });
  }
}
