package dev.marisol.testbed.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.EventLoop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Releases each arrival at its scheduled time, whatever became of earlier ones. After a stall it
 * sends every overdue arrival, so the lag shows in the history and no request is skipped, except
 * for a long backlog at the end.
 */
final class OpenLoopSender {
  private static final long LOOKAHEAD_NANOS = MILLISECONDS.toNanos(100);

  /**
   * Overdue arrivals sent before the loop gets a turn to read replies. That turn also sends every
   * retry that is due, so a small batch would leave the arrivals further and further behind them.
   */
  static final int MAX_BATCH_SIZE = 4096;

  /**
   * At the end, a longer backlog is dropped, since an overloaded host could need minutes for it.
   * The lag of the last arrival that was sent already makes the run invalid.
   */
  private static final long MAX_FINAL_BACKLOG_NANOS = MILLISECONDS.toNanos(1000);

  private final EventLoop loop;
  private final ArrivalStream stream;
  private final long originNanos;
  private final Consumer<Arrival> consumer;
  private final Runnable sendTask = this::sendDueArrivals;
  private @Nullable Arrival next;
  private long endNanos = Long.MAX_VALUE;
  private Runnable onEnded = () -> {};

  OpenLoopSender(
      EventLoop loop, ArrivalStream stream, long originNanos, Consumer<Arrival> consumer) {
    this.loop = loop;
    this.stream = stream;
    this.originNanos = originNanos;
    this.consumer = consumer;
  }

  void start() {
    loop.schedule(Math.max(0, originNanos + stream.getPositionNanos() - loop.nanoTime()), sendTask);
  }

  /**
   * Sends no arrival from {@code durationNanos} after the origin on, and then runs the callback.
   */
  void stopAfter(long durationNanos, Runnable callback) {
    endNanos = durationNanos;
    onEnded = callback;
  }

  /** Returns whether every arrival before {@code timeNanos} after the origin has been sent. */
  boolean hasSentAllBefore(long timeNanos) {
    return (next != null ? next.timeNanos() : stream.getPositionNanos()) >= timeNanos;
  }

  private void sendDueArrivals() {
    long elapsedNanos = loop.nanoTime() - originNanos;
    long horizonNanos = elapsedNanos + LOOKAHEAD_NANOS;
    Arrival arrival = next != null ? next : stream.findNext(horizonNanos);
    for (int batchSize = 0;
        batchSize < MAX_BATCH_SIZE
            && arrival != null
            && arrival.timeNanos() <= elapsedNanos
            && arrival.timeNanos() < endNanos;
        batchSize++) {
      consumer.accept(arrival);
      if (elapsedNanos >= endNanos
          && elapsedNanos - arrival.timeNanos() > MAX_FINAL_BACKLOG_NANOS) {
        onEnded.run();
        return;
      }
      arrival = stream.findNext(horizonNanos);
    }
    next = arrival;
    long dueNanos = arrival == null ? horizonNanos : arrival.timeNanos();
    if (elapsedNanos >= endNanos && dueNanos >= endNanos) {
      onEnded.run();
    } else if (dueNanos <= elapsedNanos) {
      // A timer would wait for the loop's next scheduled poll, which limits the rate to one batch
      // per poll.
      loop.executeAfterPoll(sendTask);
    } else {
      long wakeNanos = originNanos + Math.min(dueNanos, endNanos);
      loop.schedule(Math.max(0, wakeNanos - loop.nanoTime()), sendTask);
    }
  }
}
