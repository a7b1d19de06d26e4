package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.EventLoop;
import dev.marisol.controls.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Group commit. A commit costs a majority several wake-ups and a sync, whatever it carries, so
 * batches keep an interval. A booking after a longer pause leaves at once. Confined to its loop.
 */
final class BookingBatcher<T> {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** A booking waits for at most this share of its remaining time. */
  private static final double MAX_WAIT_SHARE = 0.025;

  private final EventLoop loop;
  private final Consumer<List<T>> onBatch;
  private final List<T> bookings = new ArrayList<>();
  private @Nullable Timer timer;
  private long lastBatchNanos;
  private long nextBatchNanos;

  BookingBatcher(EventLoop loop, Consumer<List<T>> onBatch) {
    this.loop = loop;
    this.onBatch = onBatch;
    this.lastBatchNanos = loop.nanoTime() - INTERVAL_NANOS;
  }

  void addBooking(T booking, long remainingNanos) {
    bookings.add(booking);
    long nowNanos = loop.nanoTime();
    long waitNanos =
        Math.min(
            lastBatchNanos + INTERVAL_NANOS - nowNanos,
            (long) (MAX_WAIT_SHARE * (double) remainingNanos));
    if (waitNanos <= 0) {
      flushBatch();
    } else if (timer == null || nowNanos + waitNanos - nextBatchNanos < 0) {
      cancelTimer();
      nextBatchNanos = nowNanos + waitNanos;
      timer = loop.schedule(waitNanos, this::flushBatch);
    }
  }

  /** Returns the bookings that wait, which then form no batch. */
  List<T> removeBookings() {
    cancelTimer();
    List<T> batch = List.copyOf(bookings);
    bookings.clear();
    return batch;
  }

  private void flushBatch() {
    lastBatchNanos = loop.nanoTime();
    onBatch.accept(removeBookings());
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
