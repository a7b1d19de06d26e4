package dev.marisol.services.store;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.settings.Operation;
import dev.marisol.services.tier.ServiceStage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** A stage with no workers: each request is queued for the service time. */
final class DelayStage implements ServiceStage {
  private final EventLoop loop;
  private final LongSupplier delayNanos;
  private final BooleanSupplier reportsWorkers;
  private final Map<Work, Timer> queuedWork = new LinkedHashMap<>();

  DelayStage(EventLoop loop, LongSupplier delayNanos, BooleanSupplier reportsWorkers) {
    this.reportsWorkers = reportsWorkers;
    this.loop = loop;
    this.delayNanos = delayNanos;
  }

  @Override
  public void submit(Message request, RequestContext context, Work work) {
    enqueueWork(work);
  }

  @Override
  public void submitOverhead(Operation operation, RequestContext context, Work work) {
    if (operation == Operation.POLL) {
      work.onServed();
    } else {
      enqueueWork(work);
    }
  }

  private void enqueueWork(Work work) {
    Runnable serve =
        () -> {
          queuedWork.remove(work);
          if (reportsWorkers.getAsBoolean()) {
            work.onWorkerAcquired();
            work.onWorkerReleased(delayNanos.getAsLong());
          }
          work.onServed();
        };
    queuedWork.put(work, loop.schedule(delayNanos.getAsLong(), serve));
  }

  @Override
  public void evictQueuedWork() {
    queuedWork.forEach(
        (work, timer) -> {
          timer.cancel();
          work.onRefused(Refusal.UNAVAILABLE);
        });
    queuedWork.clear();
  }
}
