package dev.marisol.controls.retry;

import dev.marisol.controls.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Reports the calls that have been open for the hedge delay. All have the same delay, so they are
 * linked in start order and one timer serves them. Thread-safe.
 */
final class HedgeTimer {
  private static final double QUANTILE = 0.999;
  private static final double QUANTILE_FACTOR = 1.5;

  /** A call in the list. The timer's lock guards the fields. */
  abstract static class Entry {
    private @Nullable Entry previous;
    private @Nullable Entry next;
    private long startNanos;
    private boolean skipsExpiry;

    abstract void onHedgeDue();
  }

  private final long minDelayNanos;
  private final Scheduler scheduler;
  private final LatencyHistogram latencies;
  private @Nullable Entry head;
  private @Nullable Entry tail;
  private boolean isArmed;

  HedgeTimer(long minDelayNanos, Scheduler scheduler) {
    this.minDelayNanos = minDelayNanos;
    this.scheduler = scheduler;
    this.latencies = new LatencyHistogram(scheduler.nanoTime());
  }

  /** Starts or restarts the delay of {@code entry}, and returns the current time. */
  synchronized long startDelay(Entry entry, boolean isDoubled) {
    removeEntry(entry);
    entry.startNanos = scheduler.nanoTime();
    entry.skipsExpiry = isDoubled;
    entry.previous = tail;
    if (tail == null) {
      head = entry;
    } else {
      tail.next = entry;
    }
    tail = entry;
    if (!isArmed) {
      isArmed = true;
      scheduler.schedule(minDelayNanos, this::reportDueEntries);
    }
    return entry.startNanos;
  }

  /** Removes {@code entry}, whose attempt of {@code sentNanos} has succeeded. */
  synchronized void recordSuccess(Entry entry, long sentNanos) {
    removeEntry(entry);
    long nowNanos = scheduler.nanoTime();
    latencies.recordLatency(nowNanos - sentNanos, nowNanos);
  }

  synchronized void removeEntry(Entry entry) {
    if (entry.previous != null) {
      entry.previous.next = entry.next;
    } else if (entry.equals(head)) {
      head = entry.next;
    } else {
      return;
    }
    if (entry.next == null) {
      tail = entry.previous;
    } else {
      entry.next.previous = entry.previous;
    }
    entry.previous = null;
    entry.next = null;
  }

  private void reportDueEntries() {
    long delayNanos = getDelayNanos();
    for (Entry entry = pollDueEntry(delayNanos); entry != null; entry = pollDueEntry(delayNanos)) {
      entry.onHedgeDue();
    }
  }

  private synchronized long getDelayNanos() {
    return Math.max(
        minDelayNanos,
        (long) (QUANTILE_FACTOR * latencies.getQuantileNanos(QUANTILE, scheduler.nanoTime())));
  }

  /** Removes and returns the first entry that is due. If there is none, it sets the next timer. */
  private synchronized @Nullable Entry pollDueEntry(long delayNanos) {
    for (Entry entry = head; entry != null; entry = head) {
      long remainingNanos = entry.startNanos + delayNanos - scheduler.nanoTime();
      if (remainingNanos > 0) {
        scheduler.schedule(Math.min(remainingNanos, minDelayNanos), this::reportDueEntries);
        return null;
      }
      if (!entry.skipsExpiry) {
        removeEntry(entry);
        return entry;
      }
      startDelay(entry, false);
    }
    isArmed = false;
    return null;
  }
}
