package dev.marisol.services.store.replication;

import dev.marisol.runtime.EventLoop;
import java.util.function.LongSupplier;

/**
 * Decides when a replica syncs its log: after its queued input, so that all of that shares the
 * sync.
 *
 * <p>After its first slow sync, a follower also waits briefly for its leader's next batch. If it
 * began another sync for the few entries that were already on their way, it would finish that batch
 * and every later one a whole sync after the leader. See journal/store-slow-syncs-out-of-phase.md.
 */
final class FlushScheduler {
  private static final int SYNC_TO_WAIT_RATIO = 8;

  /** Responses wait too, and one stall of seconds must not delay them for a share of that. */
  private static final long MAX_WAIT_NANOS = 2 * ReplicaTiming.TICK_NANOS;

  /** Entries that are read within this share of the sync's duration arrived during it. */
  private static final int SYNC_TO_BACKLOG_RATIO = 128;

  private final EventLoop loop;
  private final LongSupplier lastIndex;
  private final Runnable flush;
  private boolean isWaiting;
  private long backlogEndNanos;
  private long backlogIndex;

  /** {@code lastIndex} is that of the log, and {@code flush} syncs it and sends the responses. */
  FlushScheduler(EventLoop loop, LongSupplier lastIndex, Runnable flush) {
    this.loop = loop;
    this.lastIndex = lastIndex;
    this.flush = flush;
  }

  void scheduleFlush() {
    loop.schedule(
        0,
        () -> {
          if (!isWaiting) {
            flush.run();
          }
        });
  }

  /** Called on a follower whose sync of {@code syncNanos} was slow, unlike the one before. */
  void waitForBatch(long syncNanos) {
    isWaiting = true;
    backlogEndNanos = loop.nanoTime() + syncNanos / SYNC_TO_BACKLOG_RATIO;
    backlogIndex = lastIndex.getAsLong();
    loop.schedule(Math.min(MAX_WAIT_NANOS, syncNanos / SYNC_TO_WAIT_RATIO), this::endWait);
  }

  /** Called after each request of another replica. */
  void onRequestHandled() {
    if (!isWaiting) {
      return;
    }
    if (loop.nanoTime() < backlogEndNanos) {
      backlogIndex = lastIndex.getAsLong();
    } else if (lastIndex.getAsLong() != backlogIndex) {
      endWait();
    }
  }

  private void endWait() {
    if (isWaiting) {
      isWaiting = false;
      scheduleFlush();
    }
  }
}
