package dev.marisol.services.availability;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.cache.CacheEntry;
import dev.marisol.controls.cache.LookAsideCache;
import dev.marisol.controls.cache.StaleValueException;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.SeatSnapshot;
import java.util.concurrent.CompletableFuture;

/** Answers {@link ReadAvailability} from a {@link LookAsideCache}. */
public record CacheHandler(LookAsideCache<Integer, SeatSnapshot> cache, EventLoop loop)
    implements RequestHandler {
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The callback rethrows on the event loop.
  public void handle(Message request, RequestContext context, Responder responder) {
    CompletableFuture<CacheEntry<SeatSnapshot>> read =
        cache.getAsync(((ReadAvailability) request).key(), context);
    if (read.isDone() && !read.isCompletedExceptionally()) {
      responder.reply(SeatSnapshot.of(read.join()));
      return;
    }
    read.handle(
        (entry, failure) -> {
          try {
            responder.reply(failure == null ? SeatSnapshot.of(entry) : toRefusal(failure));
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
