package dev.marisol.services.tier;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether work may enter a stage, or a call may leave for a shard. Confined to one loop.
 */
@FunctionalInterface
public interface AdmissionPolicy {
  /** Admits everything. */
  AdmissionPolicy UNLIMITED = (request, context) -> Ticket.UNTRACKED;

  /** Returns null to shed {@code request}. */
  @Nullable Ticket tryAdmit(Message request, RequestContext context);

  /** See {@link ServiceStage#trackDownstream}. */
  default Responder trackDownstream(RequestContext context, Responder responder) {
    return responder;
  }

  /**
   * Admitted work. Exactly one of {@code onSuccess}, {@code onDrop} and {@code onIgnore} ends it.
   */
  interface Ticket {
    Ticket UNTRACKED = new Ticket() {};

    /** Returns whether the request is to be refused, and a worker held only to be measured. */
    default boolean isProbe() {
      return false;
    }

    /** The work got a worker. Not called for outbound calls. */
    default void onStart() {}

    /** The work was served within its deadline. */
    default void onSuccess() {}

    /** The work timed out or was shed downstream. */
    default void onDrop() {}

    /** The work ended in a way that says nothing about load. */
    default void onIgnore() {}
  }
}
