package dev.marisol.services.call;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.routing.Health;
import dev.marisol.controls.routing.Route;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.Responder;

/** A group of nodes, of which one serves each call. */
public interface Destination extends Caller {
  /** Sends {@code call}. {@code handler} runs on the event loop, never inside this method. */
  void sendCall(Call call, ReplyHandler handler);

  /**
   * Returns whether a node answers now, may soon, or neither, in which case a call fails at once.
   */
  Health getHealth();

  /**
   * Returns whether a second attempt would only meet the queue or the latency that delays the
   * first.
   */
  default boolean isSlow() {
    return false;
  }

  /** Returns whether the round trip of a second attempt would by itself make a refusal late. */
  default boolean hasOnlySlowLinks() {
    return false;
  }

  @Override
  default void call(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    sendCall(new Call(request, context, timeoutNanos, new Route()), handler);
  }

  /** Calls with the timeout that the filters set, and reports a failure as a refusal. */
  default void call(Message request, RequestContext context, Responder responder) {
    call(
        request,
        context,
        Deadline.NEVER,
        new ReplyHandler() {
          @Override
          public void onReply(Message reply) {
            responder.reply(reply);
          }

          @Override
          public void onFailure(CallFailure failure) {
            responder.reply(RetryFilter.toRefusal(request, failure));
          }
        });
  }
}
