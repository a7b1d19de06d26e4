package dev.marisol.services.tier;

import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.services.membership.KeyRouter;

/** The logic of one node. */
public interface Service extends RequestHandler {
  /** Starts timers and connections. Called once, on the event loop. */
  void start();

  /** Adopts a later membership than the initial one. It may be called before {@link #start}. */
  default void setMembership(KeyRouter router) {}
}
