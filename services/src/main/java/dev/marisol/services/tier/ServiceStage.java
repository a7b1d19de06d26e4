package dev.marisol.services.tier;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Refusal;

/** A node's admission, FIFO queue and service-time workers. Confined to its event loop. */
public interface ServiceStage {
  /** A request in the stage. Exactly one method is called, possibly inside {@code submit}. */
  interface Work {
    /** A worker has held the request for one service time. */
    void onServed();

    /** The request was shed, expired or evicted, and must not be executed. */
    void onRefused(Refusal refusal);
  }

  void submit(Message request, RequestContext context, Work work);

  /** Refuses all queued work with {@link Refusal#UNAVAILABLE}. Work in service still completes. */
  void evictQueuedWork();
}
