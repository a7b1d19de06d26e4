package dev.marisol.services.tier;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Refusal;

/** The stage of a tier that only its CPU limits: work is served at once. */
public final class DirectStage implements NodeStage {
  private final EventLoop loop;
  private DeadlinePolicy deadlines;
  private final Metrics metrics;

  public DirectStage(EventLoop loop, DeadlinePolicy deadlines, Metrics metrics) {
    this.loop = loop;
    this.deadlines = deadlines;
    this.metrics = metrics;
    metrics.bind(Metric.BUSY_NANOS, loop::getBusyNanos);
  }

  /** Has no effect: there is no service time to multiply. */
  @Override
  public void setSlowdown(double factor) {}

  public void setDeadlines(DeadlinePolicy newDeadlines) {
    deadlines = newDeadlines;
  }

  @Override
  public void submit(Message request, RequestContext context, Work work) {
    metrics.increment(Metric.REQUESTS);
    long nowNanos = loop.nanoTime();
    if (deadlines.isExpired(context, nowNanos)) {
      metrics.increment(Metric.EXPIRED);
      work.onRefused(Refusal.SHED);
      return;
    }
    metrics.increment(Metric.SERVED);
    if (nowNanos > context.deadline().getExpiryNanos()) {
      metrics.increment(Metric.WASTED);
    }
    work.onServed();
  }

  @Override
  public boolean isExpired(RequestContext context) {
    return deadlines.isExpired(context, loop.nanoTime());
  }

  /** Has no effect: nothing is queued. */
  @Override
  public void evictQueuedWork() {}
}
