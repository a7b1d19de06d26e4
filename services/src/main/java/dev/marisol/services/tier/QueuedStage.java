package dev.marisol.services.tier;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.SaturationQueue;
import dev.marisol.controls.admission.StallBacklog;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Refusal;

/**
 * The {@code admission} control of a gateway that only its CPU limits: all but critical work passes
 * through {@code queue} while the loop is saturated. All work from a stall waits in {@code
 * stallBacklog}.
 */
public record QueuedStage(
    DirectStage stage, SaturationQueue queue, StallBacklog stallBacklog, Metrics metrics)
    implements NodeStage {
  @Override
  public void submit(Message request, RequestContext context, Work work) {
    if (!queue.isSaturated() || stage.isExpired(context)) {
      stage.submit(request, context, work);
      return;
    }
    Runnable task = () -> stage.submit(request, context, work);
    if (stallBacklog.tryAdd(context.deadline(), task)) {
      return;
    }
    if (context.priority().isCritical()) {
      task.run();
    } else if (!queue.tryEnqueue(context.deadline(), task)) {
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
