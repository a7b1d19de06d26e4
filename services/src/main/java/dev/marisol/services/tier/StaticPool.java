package dev.marisol.services.tier;

import static java.util.Objects.requireNonNull;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.rpc.RpcResponder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.tier.ConcurrencyPool.Waiter;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The fixed pool and FIFO queue of a tier without admission control. A queued read and a held slot
 * are reused objects that refer to no new one, since a collapse keeps a million of them.
 */
public final class StaticPool {
  private interface QueueEntry {
    long getArrivalNanos();

    void resume();

    void expire();
  }

  private final int maxConcurrency;
  private final long queueTimeoutNanos;
  private final EventLoop loop;
  private final Metrics metrics;
  private final ArrayDeque<QueueEntry> queue = new ArrayDeque<>();
  private final RefusalQueue<QueueEntry> refusedEntries;
  private int activeCount;
  private boolean isDraining;
  private boolean isEnabled = true;

  public StaticPool(ChainSettings.Stage settings, EventLoop loop, Metrics metrics) {
    this.maxConcurrency = settings.maxConcurrency();
    this.queueTimeoutNanos = settings.queueTimeoutNanos();
    this.loop = loop;
    this.metrics = metrics;
    refusedEntries = new RefusalQueue<>(loop, QueueEntry::expire);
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
        if (canSkipQueue()) {
          activeCount++;
          waiter.onSlotAcquired();
        } else {
          enqueueEntry(new QueuedRetry(waiter, loop.nanoTime()));
        }
      }
    };
  }

  /** A pool that admission control has replaced refuses its queue and every later retry. */
  public void setEnabled(boolean enabled) {
    isEnabled = enabled;
    if (!enabled) {
      metrics.add(Metric.QUEUE_LENGTH, -queue.size());
      metrics.add(Metric.EXPIRED, queue.size());
      queue.forEach(refusedEntries::add);
      queue.clear();
    }
  }

  /** Refuses every queued request, as if its queue timeout had passed. */
  public void expireQueue() {
    drainQueue(loop.nanoTime() + queueTimeoutNanos + 1);
  }

  private boolean canSkipQueue() {
    return activeCount < maxConcurrency && queue.isEmpty() && isEnabled && !isDraining;
  }

  private void enqueueEntry(QueueEntry entry) {
    if (!isEnabled) {
      metrics.increment(Metric.EXPIRED);
      refusedEntries.add(entry);
      return;
    }
    queue.add(entry);
    metrics.increment(Metric.QUEUE_LENGTH);
    drainQueue(entry.getArrivalNanos());
  }

  private void drainQueue(long nowNanos) {
    // A handler that replies at once re-enters here; the outer loop continues for it.
    if (isDraining) {
      return;
    }
    isDraining = true;
    try {
      while (!queue.isEmpty()) {
        boolean isExpired =
            queue.size() > WorkerStage.MAX_QUEUE_LENGTH
                || nowNanos - queue.element().getArrivalNanos() > queueTimeoutNanos;
        if (!isExpired && activeCount >= maxConcurrency) {
          break;
        }
        QueueEntry entry = queue.remove();
        metrics.add(Metric.QUEUE_LENGTH, -1);
        if (isExpired) {
          metrics.increment(Metric.EXPIRED);
          entry.expire();
        } else {
          activeCount++;
          entry.resume();
        }
      }
    } finally {
      isDraining = false;
    }
  }

  private final class QueuedRetry implements QueueEntry {
    private final Waiter waiter;
    private final long arrivalNanos;

    QueuedRetry(Waiter waiter, long arrivalNanos) {
      this.waiter = waiter;
      this.arrivalNanos = arrivalNanos;
    }

    @Override
    public long getArrivalNanos() {
      return arrivalNanos;
    }

    @Override
    public void resume() {
      waiter.onSlotAcquired();
    }

    @Override
    public void expire() {
      activeCount++; // The reply releases a slot.
      waiter.onWaitExpired();
    }
  }

  private final class PooledHandler implements RequestHandler {
    private final ConcurrencyPool servicePool;
    private final RequestHandler handler;
    private final FreeList<Slot> slots = new FreeList<>(Slot::new);
    private final FreeList<QueuedRequest> queuedRequests = new FreeList<>(QueuedRequest::new);

    PooledHandler(ConcurrencyPool servicePool, RequestHandler handler) {
      this.servicePool = servicePool;
      this.handler = handler;
    }

    @Override
    public void handle(Message request, RequestContext context, Responder responder) {
      servicePool.recordRequest();
      if (canSkipQueue()) {
        activeCount++;
        startRequest(request, context, responder);
      } else {
        QueuedRequest entry = queuedRequests.acquire();
        entry.store(request, context, responder);
        enqueueEntry(entry);
      }
    }

    private void startRequest(Message request, RequestContext context, Responder responder) {
      Slot slot = slots.acquire();
      slot.responder = responder;
      handler.handle(request, context, slot);
    }

    private final class Slot implements Responder {
      private @Nullable Responder responder;

      @Override
      public void reply(Message reply) {
        Responder caller = requireNonNull(responder, "a request got a second reply");
        responder = null;
        slots.release(this);
        activeCount--;
        caller.reply(reply);
        servicePool.recordReply();
        if (!queue.isEmpty()) {
          drainQueue(loop.nanoTime());
        }
      }
    }

    private final class QueuedRequest extends StoredRequest implements QueueEntry {
      private long arrivalNanos;

      // The components of an RpcResponder, unless another responder is stored.
      private RpcResponder.@Nullable ReplyChannel channel;
      private long callId;
      private long receivedAtNanos;
      private long clockOffsetNanos;

      void store(Message request, RequestContext context, Responder responder) {
        arrivalNanos = loop.nanoTime();
        storeRequest(request, context);
        if (responder instanceof RpcResponder call) {
          channel = call.channel();
          callId = call.callId();
          receivedAtNanos = call.receivedAtNanos();
          clockOffsetNanos = call.clockOffsetNanos();
        } else {
          storeResponder(responder);
        }
      }

      @Override
      public long getArrivalNanos() {
        return arrivalNanos;
      }

      @Override
      public void resume() {
        startRequest(takeRequest(), loadContext(loop), releaseEntry());
      }

      @Override
      public void expire() {
        Message unused = takeRequest();
        releaseEntry().reply(Refusal.SHED);
        servicePool.recordReply();
      }

      /** Returns the responder. */
      private Responder releaseEntry() {
        queuedRequests.release(this);
        return hasResponder()
            ? takeResponder()
            : new RpcResponder(requireNonNull(channel), callId, receivedAtNanos, clockOffsetNanos);
      }
    }
  }
}
