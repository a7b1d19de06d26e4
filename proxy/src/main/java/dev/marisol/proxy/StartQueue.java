package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bounds the requests that an event loop starts in one iteration. The others wait here.
 *
 * <p>A saturated loop that starts every request it reads has as many in flight as it has busy
 * connections. Their state and their upstream connections then exceed the processor's caches, and
 * each request costs up to twice as much. A loop that keeps up reads less than one batch in an
 * iteration, and queues nothing. See journal/proxy-start-queue.md.
 */
final class StartQueue {
  static final int MIN_BATCH_SIZE = 64;

  /**
   * A batch has at least one request for each such interval of the previous iteration. Otherwise
   * downloads or handshakes, which lengthen iterations, would displace requests.
   */
  private static final long ITERATION_NANOS_PER_START = MICROSECONDS.toNanos(250);

  /** A batch also grows with the queue, so that this many batches would empty it. */
  private static final int MAX_BATCH_COUNT = 32;

  /** In a long queue, one start in this many goes to the oldest request. */
  private static final int OLDEST_START_PERIOD = 4;

  /** A request that has been read. */
  interface Entry {
    long getSubmissionNanos();

    /** Returns false once the client has left. */
    boolean hasClient();

    void startNow();
  }

  private final Deque<Entry> entries = new ArrayDeque<>();
  private final long maxOrderedDelayNanos;
  private int remainingCount = MIN_BATCH_SIZE;
  private long iterationEndNanos;
  private volatile long delayNanos;

  /**
   * Once the oldest request has waited for half of {@code timeoutNanos}, most starts go to the
   * newest. In order of arrival, all of them would soon be late.
   */
  StartQueue(long timeoutNanos, long nowNanos) {
    maxOrderedDelayNanos = timeoutNanos / 2;
    iterationEndNanos = nowNanos;
  }

  /** Starts or queues {@code entry}. A critical one never waits. */
  void submitEntry(Entry entry, boolean isCritical) {
    if (isCritical || (remainingCount > 0 && entries.isEmpty())) {
      remainingCount--;
      entry.startNow();
    } else {
      entries.addLast(entry);
    }
  }

  /** Sizes the next batch, and returns whether requests wait for it. */
  boolean endIteration(long nowNanos) {
    long size =
        Math.max(
            (nowNanos - iterationEndNanos) / ITERATION_NANOS_PER_START,
            entries.size() / MAX_BATCH_COUNT);
    remainingCount = (int) Math.min(Integer.MAX_VALUE, Math.max(MIN_BATCH_SIZE, size));
    iterationEndNanos = nowNanos;
    long oldestNanos = entries.isEmpty() ? 0 : nowNanos - entries.getFirst().getSubmissionNanos();
    if (delayNanos != oldestNanos) {
      delayNanos = oldestNanos;
    }
    return !entries.isEmpty();
  }

  /** Starts waiting requests until the batch is full. */
  void startBatch() {
    while (remainingCount > 0 && !entries.isEmpty()) {
      Entry entry =
          delayNanos < maxOrderedDelayNanos || remainingCount % OLDEST_START_PERIOD == 0
              ? entries.removeFirst()
              : entries.removeLast();
      if (entry.hasClient()) {
        remainingCount--;
        entry.startNow();
      }
    }
  }

  /** Returns the wait of the oldest request at the end of the last iteration. Thread-safe. */
  long getDelayNanos() {
    return delayNanos;
  }
}
