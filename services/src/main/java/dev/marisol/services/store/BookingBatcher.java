package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects a busy leader's bookings into batches before they reach its log. A commit costs about
 * 0.7 ms of CPU over all replicas whatever its size, most of it in the two syncs. Below {@link
 * #MIN_BOOKINGS_PER_WINDOW}, few bookings would share a commit, so each is passed on at once. See
 * journal/store-at-a-million-requests.md. Confined to the query loop.
 */
final class BookingBatcher<T> {
  /** The time from the start of one batch's commit to that of the next. */
  static final long INTERVAL_NANOS = MILLISECONDS.toNanos(8);

  /** A batch of this size leaves at once, since its commit costs about as much as its entries. */
  static final int MAX_BATCH_SIZE = 64;

  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);

  /** 700 bookings/s. A client that waits for each reply never reaches that rate by itself. */
  private static final int MIN_BOOKINGS_PER_WINDOW = 70;

  /** A booking waits only if the interval is at most this share of its remaining time. */
  private static final int MIN_REMAINING_INTERVALS = 16;

  private final EventLoop loop;
  private final Consumer<List<T>> onBatch;
  private List<T> batch = new ArrayList<>();
  private @Nullable Timer timer;
  private long lastBatchNanos;
  private long windowStartNanos;
  private int windowCount;
  private boolean isBusy;

  BookingBatcher(EventLoop loop, Consumer<List<T>> onBatch) {
    this.loop = loop;
    this.onBatch = onBatch;
  }

  /**
   * Passes {@code booking} on within {@link #INTERVAL_NANOS}, in the order of these calls.
   *
   * @param expiryNanos the booking's deadline on the clock of the loop
   * @param syncNanos the duration of a sync. Slow ones make batches without any further wait
   */
  void addBooking(T booking, long nowNanos, long expiryNanos, long syncNanos) {
    countBooking(nowNanos);
    batch.add(booking);
    long delayNanos = lastBatchNanos + INTERVAL_NANOS - nowNanos;
    if (!isBusy
        || batch.size() >= MAX_BATCH_SIZE
        || syncNanos > INTERVAL_NANOS
        || expiryNanos < nowNanos + MIN_REMAINING_INTERVALS * INTERVAL_NANOS) {
      sendBatch(nowNanos);
    } else if (timer == null) {
      timer = loop.schedule(Math.max(0, delayNanos), () -> sendBatch(loop.nanoTime()));
    }
  }

  /** Returns the bookings that have not been passed on, and now never will be. */
  List<T> takeBookings() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    List<T> taken = batch;
    batch = new ArrayList<>(taken.size());
    return taken;
  }

  private void sendBatch(long nowNanos) {
    lastBatchNanos = nowNanos;
    onBatch.accept(takeBookings());
  }

  private void countBooking(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (windowCount == 0 || elapsedNanos >= WINDOW_NANOS) {
      isBusy =
          windowCount > 0
              && windowCount * WINDOW_NANOS >= MIN_BOOKINGS_PER_WINDOW * (double) elapsedNanos;
      windowStartNanos = nowNanos;
      windowCount = 0;
    }
    windowCount++;
  }
}
