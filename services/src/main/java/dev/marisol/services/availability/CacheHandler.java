package dev.marisol.services.availability;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.cache.CacheCallback;
import dev.marisol.controls.cache.CacheEntry;
import dev.marisol.controls.cache.LookAsideCache;
import dev.marisol.controls.cache.StaleValueException;
import dev.marisol.controls.cache.UnsentLoadException;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.SeatSnapshot;
import org.jspecify.annotations.Nullable;

/** Answers {@link ReadAvailability} from a {@link LookAsideCache}. */
public record CacheHandler(LookAsideCache<Integer, SeatSnapshot> cache, EventLoop loop) {
  /** Receives the refusal of a read, and whether a load for it may have reached the source. */
  @FunctionalInterface
  public interface RefusalListener {
    void onRefused(Refusal refusal, boolean wasSent);
  }

  /** Answers a read of {@code key}, whose load is ranked by {@code readCount}. */
  public void readValue(int key, int readCount, RequestContext context, Responder responder) {
    cache.readEntry(key, context, readCount, new PendingRead(loop, responder, null));
  }

  /** Passes a refusal to {@code listener} instead of {@code responder}. */
  public void readValue(
      int key,
      int readCount,
      RequestContext context,
      Responder responder,
      RefusalListener listener) {
    cache.readEntry(key, context, readCount, new PendingRead(loop, responder, listener));
  }

  private record PendingRead(
      EventLoop loop, Responder responder, @Nullable RefusalListener listener)
      implements CacheCallback<CacheEntry<SeatSnapshot>> {
    @Override
    public void onValue(CacheEntry<SeatSnapshot> entry) {
      try {
        responder.reply(SeatSnapshot.of(entry));
      } catch (RuntimeException | Error bug) {
        rethrowOnLoop(bug);
      }
    }

    @Override
    public void onFailure(Throwable failure) {
      try {
        Refusal refusal = toRefusal(failure);
        if (listener == null) {
          responder.reply(refusal);
        } else {
          listener.onRefused(
              refusal,
              refusal != Refusal.NOT_FORWARDED && !(failure instanceof UnsentLoadException));
        }
      } catch (RuntimeException | Error bug) {
        rethrowOnLoop(bug);
      }
    }

    /** The cache would swallow {@code bug}, which must end the process as it does elsewhere. */
    private void rethrowOnLoop(Throwable bug) {
      loop.execute(
          () -> {
            throw new IllegalStateException("the reply to an availability read failed", bug);
          });
    }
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
