package dev.marisol.services.tier;

import dev.marisol.runtime.rpc.RequestHandler;
import org.jspecify.annotations.Nullable;

/** Counts the requests that one service holds, and may bound those that it works on at once. */
public abstract class ConcurrencyPool {
  /** A request that waits for a slot. Exactly one of its methods is called. */
  public interface Waiter {
    void onSlotAcquired();

    /** The wait has ended without a slot. The request must be replied to. */
    void onWaitExpired();
  }

  private int openRequestCount;
  private @Nullable Runnable idleTask;

  /** Returns a pool without a bound, for a tier whose admission control replaces it. */
  public static ConcurrencyPool createUnbounded() {
    return new ConcurrencyPool() {
      @Override
      public RequestHandler wrap(RequestHandler handler) {
        return (request, context, responder) -> {
          recordRequest();
          handler.handle(
              request,
              context,
              reply -> {
                responder.reply(reply);
                recordReply();
              });
        };
      }

      @Override
      public void requeue(Waiter waiter) {
        waiter.onSlotAcquired();
      }
    };
  }

  /** Returns a handler whose requests each hold a slot until their one reply. */
  public abstract RequestHandler wrap(RequestHandler handler);

  /** Gives up the calling request's slot and waits for another. */
  public abstract void requeue(Waiter waiter);

  /** Runs {@code task} once, when every request so far has had its reply. */
  public final void runWhenIdle(Runnable task) {
    if (openRequestCount == 0) {
      task.run();
    } else {
      idleTask = task;
    }
  }

  /**
   * Counts a request as held until {@link #recordReply}. {@link #wrap} does so for its own handler,
   * so a service calls this for the time that a request spends outside that handler.
   */
  public final void recordRequest() {
    openRequestCount++;
  }

  public final void recordReply() {
    Runnable task = idleTask;
    if (--openRequestCount == 0 && task != null) {
      idleTask = null;
      task.run();
    }
  }
}
