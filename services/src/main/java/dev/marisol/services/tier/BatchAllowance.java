package dev.marisol.services.tier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;

/**
 * Learns the size of a client's batches, so that {@link QueuedBookingLimit} lets the next one
 * queue. A busy period of the queue was a batch if it was short, and at least half of its arrivals
 * would have waited at once. See journal/queued-booking-limit-shed-too-much.md.
 */
final class BatchAllowance {
  /** Of a batch's arrivals, and of its wait. A longer wait is a backlog, which refusals repay. */
  private static final long MAX_BATCH_NANOS = MILLISECONDS.toNanos(400);

  private static final long RETENTION_NANOS = SECONDS.toNanos(60);

  /** How much successive batches may differ in size. */
  private static final int SIZE_FACTOR = 2;

  private final NanoClock clock;
  private int batchSize;
  private long batchEndNanos;

  // The current busy period.
  private long startNanos;
  private long arrivalCount;
  private int shedCount;
  private int peakCount;

  BatchAllowance(NanoClock clock) {
    this.clock = clock;
    this.batchEndNanos = clock.nanoTime();
  }

  /** Counts a request that finds {@code waitingCount} others in the queue. */
  void recordArrival(int waitingCount) {
    if (waitingCount == 0) {
      startNanos = clock.nanoTime();
      arrivalCount = 0;
      shedCount = 0;
      peakCount = 0;
    }
    arrivalCount++;
    peakCount = Math.max(peakCount, waitingCount + shedCount + 1);
  }

  void recordShed() {
    shedCount++;
  }

  /** Ends the busy period. */
  void recordEmptyQueue() {
    if (clock.nanoTime() - startNanos <= 2 * MAX_BATCH_NANOS
        && 2L * peakCount >= arrivalCount
        && SIZE_FACTOR * peakCount >= getBatchSize()) {
      batchSize = Math.max(getBatchSize(), peakCount);
      batchEndNanos = clock.nanoTime();
    }
  }

  /** Returns whether the latest arrival may be of a batch like a recent one. */
  boolean hasRoom(int waitingCount, long queueDelayNanos) {
    return waitingCount < SIZE_FACTOR * getBatchSize()
        && queueDelayNanos < MAX_BATCH_NANOS
        && clock.nanoTime() - startNanos < MAX_BATCH_NANOS;
  }

  private int getBatchSize() {
    return clock.nanoTime() - batchEndNanos < RETENTION_NANOS ? batchSize : 0;
  }
}
