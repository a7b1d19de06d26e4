package dev.marisol.services.tier;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Refusal;

/** The stage of a tier that only its CPU limits: admitted work is served at once. */
public final class DirectStage implements NodeStage {
  private final EventLoop loop;
  private final AdmissionPolicy admission;
  private final DeadlinePolicy deadlines;
  private final Metrics metrics;

  public DirectStage(
      EventLoop loop, AdmissionPolicy admission, DeadlinePolicy deadlines, Metrics metrics) {
    this.loop = loop;
    this.admission = admission;
    this.deadlines = deadlines;
    this.metrics = metrics;
    metrics.bind(Metric.BUSY_NANOS, loop::getBusyNanos);
  }

  /** Has no effect: there is no service time to multiply. */
  @Override
  public void setSlowdown(double factor) {}

  @Override
  public void submit(Message request, RequestContext context, Work work) {
    metrics.increment(Metric.REQUESTS);
    boolean isExpired = deadlines.isExpired(context, loop.nanoTime());
    AdmissionPolicy.Ticket ticket = isExpired ? null : admission.tryAdmit(request, context);
    if (ticket == null) {
      metrics.increment(isExpired ? Metric.EXPIRED : Metric.SHED);
      work.onRefused(Refusal.SHED);
      return;
    }
    metrics.increment(Metric.SERVED);
    ticket.onStart();
    work.onServed();
    ticket.onSuccess();
  }

  /** Has no effect: nothing is queued. */
  @Override
  public void evictQueuedWork() {}
}
