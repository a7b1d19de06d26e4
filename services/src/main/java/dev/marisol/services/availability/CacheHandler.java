package dev.marisol.services.availability;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.cache.CacheEntry;
import dev.marisol.controls.cache.LookAsideCache;
import dev.marisol.controls.cache.StaleValueException;
import dev.marisol.controls.cache.UnsentLoadException;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.SeatSnapshot;
import java.util.concurrent.CompletableFuture;

/** Answers {@link ReadAvailability} from a {@link LookAsideCache}. */
public record CacheHandler(LookAsideCache<Integer, SeatSnapshot> cache, EventLoop loop) {
  /** Receives the refusal of a read, and whether a load for it may have reached the source. */
  @FunctionalInterface
  public interface RefusalListener {
    void onRefused(Refusal refusal, boolean wasSent);
  }

  /** Answers a read of {@code key}, whose load is ranked by {@code readCount}. */
  public void readValue(int key, int readCount, RequestContext context, Responder responder) {
    readValue(key, readCount, context, responder, (refusal, wasSent) -> responder.reply(refusal));
  }

  /** Passes a refusal to {@code listener} instead of {@code responder}. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback rethrows on the event loop.
  public void readValue(
      int key,
      int readCount,
      RequestContext context,
      Responder responder,
      RefusalListener listener) {
    CompletableFuture<CacheEntry<SeatSnapshot>> read = cache.getAsync(key, context, readCount);
    if (read.isDone() && !read.isCompletedExceptionally()) {
      responder.reply(SeatSnapshot.of(read.join()));
      return;
    }
    read.handle(
        (entry, failure) -> {
          try {
            if (failure == null) {
              responder.reply(SeatSnapshot.of(entry));
            } else {
              Refusal refusal = toRefusal(failure);
              listener.onRefused(
                  refusal,
                  refusal != Refusal.NOT_FORWARDED && !(failure instanceof UnsentLoadException));
            }
          } catch (RuntimeException | Error bug) {
            // A future would swallow it, and it must end the process as it does elsewhere.
            loop.execute(
                () -> {
                  throw bug;
                });
          }
          return null;
        });
  }

  private static Refusal toRefusal(Throwable failure) {
    if (failure instanceof RefusalException refused) {
      return refused.getRefusal();
    }
    if (failure instanceof ShedException) {
      return failure instanceof StaleValueException ? Refusal.STALE : Refusal.SHED;
    }
    throw new IllegalStateException("availability lookup failed", failure);
  }
}
