package dev.marisol.services.booking;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.cache.RequestCoalescer;
import dev.marisol.runtime.EventLoop;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Whether concurrent reads of one key share a lookup. */
public interface LookupSharing {
  /** Without {@code coalescing}: each read has a lookup of its own. */
  LookupSharing NONE = (key, context, lookup, onResult) -> lookup.accept(context, onResult);

  /** Passes to {@code onResult} the result of {@code lookup}, or of one already in progress. */
  void share(
      int key,
      RequestContext context,
      BiConsumer<RequestContext, Consumer<LookupResult>> lookup,
      Consumer<LookupResult> onResult);

  /**
   * The {@code coalescing} control. A shared lookup has the rider's timeout, and at least half of
   * it left, whatever its first read has.
   */
  final class Coalescing implements LookupSharing {
    private static final int MAX_WAITERS_PER_KEY = 65_536;
    private static final LookupResult TOO_MANY_WAITERS = new LookupResult(Refusal.SHED, false);

    private final RequestCoalescer<Integer, LookupResult> coalescer =
        new RequestCoalescer<>(MAX_WAITERS_PER_KEY);
    private final EventLoop loop;
    private final long timeoutNanos;
    private final Metrics metrics;

    public Coalescing(EventLoop loop, long timeoutNanos, Metrics metrics) {
      this.loop = loop;
      this.timeoutNanos = timeoutNanos;
      this.metrics = metrics;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // deliver() rethrows failures on the event loop.
    public void share(
        int key,
        RequestContext context,
        BiConsumer<RequestContext, Consumer<LookupResult>> lookup,
        Consumer<LookupResult> onResult) {
      CompletableFuture<LookupResult> ownResult = new CompletableFuture<>();
      coalescer
          .load(
              key,
              () -> {
                lookup.accept(
                    context.withDeadline(context.deadline().withExpiry(getDeadlineNanos(context))),
                    ownResult::complete);
                return ownResult;
              })
          .whenComplete(
              (result, failure) -> deliver(result, failure, !ownResult.isDone(), onResult));
    }

    private long getDeadlineNanos(RequestContext context) {
      return Math.max(
          context.deadline().getStartNanos() + timeoutNanos, loop.nanoTime() + timeoutNanos / 2);
    }

    /** A future would swallow an exception, which must end the process as it does elsewhere. */
    private void deliver(
        LookupResult result,
        @Nullable Throwable failure,
        boolean isShared,
        Consumer<LookupResult> onResult) {
      try {
        if (failure != null && !(failure instanceof RejectedExecutionException)) {
          throw new IllegalStateException("availability lookup failed", failure);
        }
        LookupResult delivered = failure == null ? result : TOO_MANY_WAITERS;
        if (isShared) {
          metrics.increment(Metric.READS_COALESCED);
          LookupResult.countRead(metrics, delivered.isHit());
        }
        onResult.accept(delivered);
      } catch (RuntimeException exception) {
        loop.execute(
            () -> {
              throw exception;
            });
      }
    }
  }
}
