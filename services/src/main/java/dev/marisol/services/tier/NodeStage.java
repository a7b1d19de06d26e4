package dev.marisol.services.tier;

import dev.marisol.controls.RequestContext;

/** A stage as its node sees it: something to slow down and to measure. */
public interface NodeStage extends ServiceStage {
  /** Multiplies the service time by {@code factor} from now on; 1 ends a slowdown. */
  void setSlowdown(double factor);

  /** Returns whether the node's present controls drop a request with {@code context}. */
  boolean isExpired(RequestContext context);
}
