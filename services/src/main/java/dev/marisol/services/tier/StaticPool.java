package dev.marisol.services.tier;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.tier.ConcurrencyPool.Waiter;

/** The fixed pool and FIFO queue of a tier without admission control. */
public final class StaticPool {
  private final int maxConcurrency;
  private final long queueTimeoutNanos;
  private final EventLoop loop;
  private final Metrics metrics;

  /** Holds a queue once for each of its entries that is to be refused. */
  private final RefusalQueue<WaitQueue> refusals;

  /** While the pool is disabled, all its entries are in {@link #refusals}. */
  private WaitQueue queue;

  private int activeCount;
  private boolean isDraining;
  private boolean isEnabled = true;

  public StaticPool(ChainSettings.Stage settings, EventLoop loop, Metrics metrics) {
    this.maxConcurrency = settings.maxConcurrency();
    this.queueTimeoutNanos = settings.queueTimeoutNanos();
    this.loop = loop;
    this.metrics = metrics;
    refusals = new RefusalQueue<>(loop, WaitQueue::refuseLast);
    queue = new WaitQueue(loop);
  }

  /** Returns this pool for one service. The services before and after a switch share its slots. */
  public ConcurrencyPool createServicePool() {
    return new ConcurrencyPool() {
      @Override
      public RequestHandler wrap(RequestHandler handler) {
        return new PooledHandler(this, handler);
      }

      @Override
      public void requeue(Waiter waiter) {
        activeCount--;
        if (tryAcquireSlot()) {
          waiter.onSlotAcquired();
        } else {
          queue.addRetry(new QueuedRetry(waiter));
          onEntryAdded();
        }
      }
    };
  }

  /** A pool that admission control has replaced refuses its queue and every later retry. */
  public void setEnabled(boolean enabled) {
    if (enabled && !isEnabled) {
      queue = new WaitQueue(loop);
    } else if (isEnabled && !enabled) {
      metrics.add(Metric.QUEUE_LENGTH, -queue.size());
      metrics.add(Metric.EXPIRED, queue.size());
      for (int count = queue.size(); count > 0; count--) {
        refusals.add(queue);
      }
    }
    isEnabled = enabled;
  }

  /** Refuses every queued request, as if its queue timeout had passed. */
  public void expireQueue() {
    drainQueue(loop.nanoTime() + queueTimeoutNanos + 1);
  }

  private boolean tryAcquireSlot() {
    boolean isFree = activeCount < maxConcurrency && queue.size() == 0 && isEnabled && !isDraining;
    activeCount += isFree ? 1 : 0;
    return isFree;
  }

  private void onEntryAdded() {
    if (isEnabled) {
      metrics.increment(Metric.QUEUE_LENGTH);
      drainQueue(loop.nanoTime());
    } else {
      metrics.increment(Metric.EXPIRED);
      refusals.add(queue);
    }
  }

  private void drainQueue(long nowNanos) {
    // A handler that replies at once re-enters here; the outer loop continues for it.
    if (isDraining || !isEnabled) {
      return;
    }
    isDraining = true;
    try {
      while (queue.size() > 0) {
        boolean isExpired =
            queue.size() > WorkerStage.MAX_QUEUE_LENGTH
                || nowNanos - queue.getFirstArrivalNanos() > queueTimeoutNanos;
        if (!isExpired && activeCount >= maxConcurrency) {
          break;
        }
        metrics.add(Metric.QUEUE_LENGTH, -1);
        if (isExpired) {
          metrics.increment(Metric.EXPIRED);
          queue.refuseFirst();
        } else {
          activeCount++;
          queue.resumeFirst();
        }
      }
    } finally {
      isDraining = false;
    }
  }

  /** A request that has given up its slot, and waits for another. */
  final class QueuedRetry {
    private final Waiter waiter;

    private QueuedRetry(Waiter waiter) {
      this.waiter = waiter;
    }

    void resume() {
      waiter.onSlotAcquired();
    }

    void refuse() {
      activeCount++; // The reply releases a slot.
      waiter.onWaitExpired();
    }
  }

  private final class PooledHandler implements RequestHandler, WaitQueue.Target {
    private final ConcurrencyPool servicePool;
    private final RequestHandler handler;
    private final FreeList<Slot> slots = new FreeList<>(Slot::new);

    PooledHandler(ConcurrencyPool servicePool, RequestHandler handler) {
      this.servicePool = servicePool;
      this.handler = handler;
    }

    @Override
    public void handle(Message request, RequestContext context, Responder responder) {
      servicePool.recordRequest();
      if (tryAcquireSlot()) {
        startRequest(request, context, responder);
      } else {
        queue.addRequest(this, request, context, responder);
        onEntryAdded();
      }
    }

    @Override
    public void startRequest(Message request, RequestContext context, Responder responder) {
      Slot slot = slots.acquire();
      slot.storeResponder(responder);
      handler.handle(request, context, slot);
    }

    @Override
    public void refuseRequest(Responder responder) {
      responder.reply(Refusal.SHED);
      servicePool.recordReply();
    }

    private final class Slot extends StoredResponder implements Responder {
      @Override
      public void reply(Message reply) {
        Responder caller = takeResponder();
        slots.release(this);
        activeCount--;
        caller.reply(reply);
        servicePool.recordReply();
        if (queue.size() > 0) {
          drainQueue(loop.nanoTime());
        }
      }
    }
  }
}
