package dev.marisol.services.gateway;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Lets a gateway's concurrent reads of one key share a call. Confined to the event loop. */
final class ReadCoalescer {
  /** Receives the reply of each call once, before its readers do. */
  @FunctionalInterface
  interface ReplyObserver {
    void onReply(int key, Message reply);
  }

  private final RequestHandler forwarder;
  private final ReplyObserver observer;
  private final Metrics metrics;
  private final Int2ObjectOpenHashMap<SharedCall> callsByKey = new Int2ObjectOpenHashMap<>();

  private final class SharedCall implements Responder {
    private final int key;
    private final RequestContext context;
    private final Responder firstReader;
    private List<Responder> laterReaders = List.of();

    SharedCall(int key, RequestContext context, Responder firstReader) {
      this.key = key;
      this.context = context;
      this.firstReader = firstReader;
    }

    /**
     * A read shares this call's refusal too, so the call must have about as good a chance as its
     * own. The call must also end in time for it. So another rider's short timeout, its demotion or
     * its lack of retry credit cannot fail the read.
     */
    boolean canServe(RequestContext readContext) {
      Deadline deadline = readContext.deadline();
      long earlierNanos = deadline.getExpiryNanos() - context.deadline().getExpiryNanos();
      return earlierNanos >= 0
          && earlierNanos <= deadline.getTimeoutNanos() / 4
          && readContext.priority().getDemotion() >= context.priority().getDemotion()
          && (readContext.isRetry() || !context.isRetry());
    }

    void addReader(Responder reader) {
      if (laterReaders.isEmpty()) {
        laterReaders = new ArrayList<>();
      }
      laterReaders.add(reader);
    }

    @Override
    public void reply(Message reply) {
      callsByKey.remove(key, this);
      observer.onReply(key, reply);
      firstReader.reply(reply);
      for (Responder reader : laterReaders) {
        reader.reply(reply);
      }
    }
  }

  ReadCoalescer(RequestHandler forwarder, ReplyObserver observer, Metrics metrics) {
    this.forwarder = forwarder;
    this.observer = observer;
    this.metrics = metrics;
  }

  /** Joins the latest call for {@code key} and returns true, if that can serve the read. */
  boolean tryJoinCall(int key, RequestContext context, Responder responder) {
    SharedCall open = callsByKey.get(key);
    if (open == null || !open.canServe(context)) {
      return false;
    }
    metrics.increment(Metric.READS_COALESCED);
    open.addReader(responder);
    return true;
  }

  /** Forwards {@code read} in a call that later reads of its key can join. */
  void startCall(ReadAvailability read, RequestContext context, Responder responder) {
    SharedCall call = new SharedCall(read.key(), context, responder);
    callsByKey.put(read.key(), call);
    forwarder.handle(read, context, call);
  }
}
