package dev.marisol.runtime.rpc;

import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import java.util.function.Consumer;

/** Receives the outcome of one call: exactly one of {@code onReply} and {@code onFailure}. */
public interface ReplyHandler extends Prefetchable {
  /** Returns a handler that ignores {@link #onEndpointSilent}. */
  static ReplyHandler of(Consumer<Message> onReply, Consumer<CallFailure> onFailure) {
    return new ReplyHandler() {
      @Override
      public void onReply(Message reply) {
        onReply.accept(reply);
      }

      @Override
      public void onFailure(CallFailure failure) {
        onFailure.accept(failure);
      }
    };
  }

  void onReply(Message reply);

  void onFailure(CallFailure failure);

  /**
   * Warns that the server has gone silent, lost messages or been replaced. The call stays pending,
   * and may yet be answered.
   */
  default void onEndpointSilent() {}

  /** Ends a call that was not sent with {@code failure}, after its caller has returned. */
  default void failLater(EventLoop loop, CallFailure failure) {
    loop.execute(() -> onFailure(failure));
  }
}
