package dev.marisol.runtime.rpc;

import dev.marisol.runtime.Message;

/** Receives the outcome of one call: exactly one of {@code onReply} and {@code onFailure}. */
public interface ReplyHandler {
  void onReply(Message reply);

  void onFailure(CallFailure failure);

  /** Warns that the peer has gone silent. The call stays pending, and may yet be answered. */
  default void onEndpointSilent() {}
}
