package dev.marisol.services.tier;

import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.settings.ChainSettings;
import java.util.ArrayDeque;

/** The fixed pool and FIFO queue of a tier without admission control. */
public final class StaticPool implements ConcurrencyPool {
  private abstract static class Waiter {
    final long arrivalNanos;

    Waiter(long arrivalNanos) {
      this.arrivalNanos = arrivalNanos;
    }

    abstract void resume();

    abstract void expire();
  }

  private final ChainSettings.Stage settings;
  private final EventLoop loop;
  private final Metrics metrics;
  private final ArrayDeque<Waiter> queue = new ArrayDeque<>();
  private final RefusalQueue<Waiter> refusedWaiters;
  private int activeCount;
  private boolean isDraining;
  private boolean isEnabled = true;

  public StaticPool(ChainSettings.Stage settings, EventLoop loop, Metrics metrics) {
    this.settings = settings;
    this.loop = loop;
    this.metrics = metrics;
    refusedWaiters = new RefusalQueue<>(loop, Waiter::expire);
  }

  /** A pool that admission control has replaced refuses its queue and every later retry. */
  public void setEnabled(boolean enabled) {
    isEnabled = enabled;
    if (!enabled) {
      metrics.add(Metric.QUEUE_LENGTH, -queue.size());
      metrics.add(Metric.EXPIRED, queue.size());
      queue.forEach(refusedWaiters::add);
      queue.clear();
    }
  }

  /** Refuses every queued request, as if its queue timeout had passed. */
  public void expireQueue() {
    drainQueue(loop.nanoTime() + settings.queueTimeoutNanos() + 1);
  }

  @Override
  public RequestHandler wrap(RequestHandler handler) {
    return (request, context, responder) ->
        enqueueWaiter(
            new Waiter(loop.nanoTime()) {
              @Override
              void resume() {
                handler.handle(
                    request,
                    context,
                    reply -> {
                      activeCount--;
                      responder.reply(reply);
                      drainQueue();
                    });
              }

              @Override
              void expire() {
                responder.reply(Refusal.SHED);
              }
            });
  }

  @Override
  public void requeue(Runnable onResume, Runnable onExpiry) {
    activeCount--;
    enqueueWaiter(
        new Waiter(loop.nanoTime()) {
          @Override
          void resume() {
            onResume.run();
          }

          @Override
          void expire() {
            activeCount++; // The reply releases a slot.
            onExpiry.run();
          }
        });
  }

  private void enqueueWaiter(Waiter waiter) {
    if (!isEnabled) {
      metrics.increment(Metric.EXPIRED);
      refusedWaiters.add(waiter);
      return;
    }
    queue.add(waiter);
    metrics.increment(Metric.QUEUE_LENGTH);
    drainQueue(waiter.arrivalNanos);
  }

  private void drainQueue() {
    if (!queue.isEmpty()) {
      drainQueue(loop.nanoTime());
    }
  }

  private void drainQueue(long nowNanos) {
    // A handler that replies at once re-enters here; the outer loop continues for it.
    if (isDraining) {
      return;
    }
    isDraining = true;
    while (!queue.isEmpty()) {
      boolean isExpired =
          nowNanos - queue.element().arrivalNanos > settings.queueTimeoutNanos()
              || queue.size() > WorkerStage.MAX_QUEUE_LENGTH;
      if (!isExpired && activeCount >= settings.maxConcurrency()) {
        break;
      }
      Waiter waiter = queue.remove();
      metrics.add(Metric.QUEUE_LENGTH, -1);
      if (isExpired) {
        metrics.increment(Metric.EXPIRED);
        waiter.expire();
      } else {
        activeCount++;
        waiter.resume();
      }
    }
    isDraining = false;
  }
}
