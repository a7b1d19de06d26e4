package dev.marisol.services.tier;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.SaturationQueue;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Refusal;

/**
 * The {@code admission} control of a gateway that only its CPU limits: all but critical work passes
 * through {@code queue} while the loop is saturated.
 */
public record QueuedStage(DirectStage stage, SaturationQueue queue, Metrics metrics)
    implements NodeStage {
  @Override
  public void submit(Message request, RequestContext context, Work work) {
    if (!queue.isSaturated() || context.priority().isCritical() || stage.isExpired(context)) {
      stage.submit(request, context, work);
    } else if (!queue.tryEnqueue(context.deadline(), () -> stage.submit(request, context, work))) {
      metrics.increment(Metric.REQUESTS);
      metrics.increment(Metric.SHED);
      work.onRefused(Refusal.SHED);
    }
  }

  @Override
  public void setSlowdown(double factor) {
    stage.setSlowdown(factor);
  }

  /** Has no effect: only a store replica evicts work. */
  @Override
  public void evictQueuedWork() {}
}
