package dev.marisol.runtime.rpc;

import dev.marisol.runtime.Message;

/** Sends the one reply to a request. Confined to the event loop. */
@FunctionalInterface
public interface Responder extends Prefetchable {
  void reply(Message reply);
}
