package dev.marisol.runtime.rpc;

import dev.marisol.runtime.Message;

/** Receives the outcome of one call: exactly one of {@code onReply} and {@code onFailure}. */
public interface ReplyHandler {
  void onReply(Message reply);

  void onFailure(CallFailure failure);

  /**
   * Warns that the server has gone silent, lost messages or been replaced. The call stays pending,
   * and may yet be answered.
   */
  default void onEndpointSilent() {}
}
