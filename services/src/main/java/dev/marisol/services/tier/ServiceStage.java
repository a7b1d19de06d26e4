package dev.marisol.services.tier;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.settings.Operation;

/** A node's admission, FIFO queue and service-time workers. Confined to its event loop. */
public interface ServiceStage {
  /**
   * A request in the stage. Exactly one of the abstract methods is called, possibly inside {@code
   * submit}.
   */
  interface Work {
    /** Returns whether the service time counts toward the tier's utilization. */
    default boolean isMetered() {
      return true;
    }

    default void onWorkerAcquired() {}

    /** Precedes {@link #onServed} if the request has held a worker. */
    default void onWorkerReleased(long serviceNanos) {}

    /** A worker has held the request for one service time. */
    void onServed();

    /** The request was shed, expired or evicted, and must not be executed. */
    void onRefused(Refusal refusal);
  }

  /** Work that a long queue may take apart, and replace by an equal one when its turn comes. */
  interface RestorableWork extends Work {
    /** Creates work from the parts of earlier work. One instance serves many requests. */
    @FunctionalInterface
    interface Factory {
      Work restoreWork(Message request, RequestContext context, Responder responder, long state);
    }

    Factory getFactory();

    Message getRequest();

    Responder getResponder();

    /** Returns what the work holds besides its request, context and responder. */
    long getState();
  }

  void submit(Message request, RequestContext context, Work work);

  /** Refuses work for a reason that the stage does not know, at the cost of any other refusal. */
  default void shedWork(RequestContext context, Work work) {
    work.onRefused(Refusal.SHED);
  }

  /**
   * Serves work with the cost of {@code operation} ahead of the queue, without admission.
   * Background work that has a cost is shed unless a worker is idle.
   */
  default void submitOverhead(Operation operation, RequestContext context, Work work) {
    work.onServed();
  }

  /**
   * Wraps the responder of work that was served just now, so that admission learns what follows the
   * stage.
   */
  default Responder trackDownstream(RequestContext context, Responder responder) {
    return responder;
  }

  /** Refuses all queued work with {@link Refusal#UNAVAILABLE}. Work in service still completes. */
  void evictQueuedWork();
}
