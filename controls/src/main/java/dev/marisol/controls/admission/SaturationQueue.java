package dev.marisol.controls.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.NanoClock;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Keeps the refusals of an event loop prompt while it is out of CPU.
 *
 * <p>A loop that serves requests as it reads them leaves its backlog in the sockets, and each
 * request is late before it can be refused. Once the loop lags, this queue takes the backlog
 * instead. It runs one batch in each iteration, sized so that the loop keeps up with its input. The
 * backlog of a stall or a burst is served in full. If the queue keeps growing, new requests are
 * refused, while those that are already too old for a prompt refusal are still admitted.
 *
 * <p>This holds up to the rate at which refusals alone take the whole loop. Confined to the loop.
 */
public final class SaturationQueue {
  private static final long SATURATED_LAG_NANOS = MILLISECONDS.toNanos(8);
  private static final long TARGET_LAG_NANOS = MILLISECONDS.toNanos(5);
  private static final long MAX_BURST_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_BACKLOG_DELAY_NANOS = MILLISECONDS.toNanos(400);
  private static final int BURST_DELAYS_PER_TIMEOUT = 10;

  /** Bounds the queue of requests without a deadline. */
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** Refusing gives the loop idle time, which must not end the overload. */
  private static final long OVERLOAD_LIFETIME_NANOS = MILLISECONDS.toNanos(250);

  private static final int MAX_QUEUED_BATCHES = 3;
  private static final int MIN_BATCH_SIZE = 32;

  /** Input that the loop can never drain must still leave it some goodput. */
  private static final int MAX_ARRIVALS_PER_TASK = 16;

  private final NanoClock clock;
  private final LongSupplier lagNanos;
  private final Executor nextIteration;
  private final long promptShedNanos;
  private final Queue<Entry> freshEntries = new ArrayDeque<>();
  private final Queue<Entry> overdueEntries = new ArrayDeque<>();
  private int batchSize = MIN_BATCH_SIZE;
  private int arrivalCount;
  private boolean isBatchScheduled;
  private long overloadedUntilNanos;

  private record Entry(Runnable task, long enqueuedNanos) {}

  /**
   * Creates an empty queue.
   *
   * @param lagNanos how long the input of the current iteration may have waited for the loop
   * @param nextIteration runs a task after the loop has next read its sockets, without waiting
   * @param limit gives the age past which a refusal is no longer prompt
   */
  public SaturationQueue(
      NanoClock clock, LongSupplier lagNanos, Executor nextIteration, QueueDelayLimit limit) {
    this.clock = clock;
    this.lagNanos = lagNanos;
    this.nextIteration = nextIteration;
    promptShedNanos = limit.promptShedTime().toNanos();
    overloadedUntilNanos = clock.nanoTime();
  }

  /** Returns whether requests must pass through {@link #tryEnqueue} instead of running at once. */
  public boolean isSaturated() {
    return isBatchScheduled || lagNanos.getAsLong() > SATURATED_LAG_NANOS;
  }

  /** Returns how long the oldest queued task has waited. */
  public long getQueueDelayNanos() {
    return getQueueDelayNanos(clock.nanoTime());
  }

  private long getQueueDelayNanos(long nowNanos) {
    return Math.max(getDelayNanos(freshEntries, nowNanos), getDelayNanos(overdueEntries, nowNanos));
  }

  /** Returns false if the request is to be refused. Otherwise {@code task} will run. */
  public boolean tryEnqueue(Deadline deadline, Runnable task) {
    long nowNanos = clock.nanoTime();
    arrivalCount++;
    boolean isOverdue = deadline.getElapsedNanos() > promptShedNanos;
    if (countEntries() >= MAX_QUEUED_BATCHES * batchSize
        && !mayWait(deadline, isOverdue, nowNanos)) {
      return false;
    }
    (isOverdue ? overdueEntries : freshEntries).add(new Entry(task, nowNanos));
    if (!isBatchScheduled) {
      isBatchScheduled = true;
      nextIteration.execute(this::runBatch);
    }
    return true;
  }

  private int countEntries() {
    return freshEntries.size() + overdueEntries.size();
  }

  private static long getDelayNanos(Queue<Entry> entries, long nowNanos) {
    return entries.isEmpty() ? 0 : nowNanos - entries.element().enqueuedNanos();
  }

  private boolean mayWait(Deadline deadline, boolean isOverdue, long nowNanos) {
    if (isOverdue) {
      return getQueueDelayNanos(nowNanos) < Math.min(MAX_DELAY_NANOS, deadline.getRemainingNanos());
    }
    long delayNanos = getDelayNanos(freshEntries, nowNanos);
    if (nowNanos - overloadedUntilNanos < 0
        || delayNanos > MAX_BURST_DELAY_NANOS
        || getDelayNanos(overdueEntries, nowNanos) > MAX_BACKLOG_DELAY_NANOS) {
      overloadedUntilNanos = nowNanos + OVERLOAD_LIFETIME_NANOS;
      return false;
    }
    return delayNanos < deadline.getTimeoutNanos() / BURST_DELAYS_PER_TIMEOUT;
  }

  /** A task's cost includes replies that arrive later, so the lag sets the size, not a timer. */
  private void runBatch() {
    if (lagNanos.getAsLong() > TARGET_LAG_NANOS) {
      batchSize = Math.max(MIN_BATCH_SIZE, batchSize - batchSize / 4);
    } else if (countEntries() > batchSize) {
      batchSize += batchSize / 8;
    }
    int taskCount = Math.max(batchSize, arrivalCount / MAX_ARRIVALS_PER_TASK);
    arrivalCount = 0;
    // Behind the backlog of a stall, a fresh request would become too old for a later tier to
    // refuse.
    boolean isOverloaded = clock.nanoTime() - overloadedUntilNanos < 0;
    Queue<Entry> first = isOverloaded ? overdueEntries : freshEntries;
    Queue<Entry> second = isOverloaded ? freshEntries : overdueEntries;
    for (; taskCount > 0 && countEntries() > 0; taskCount--) {
      (first.isEmpty() ? second : first).remove().task().run();
    }
    isBatchScheduled = countEntries() > 0;
    if (isBatchScheduled) {
      nextIteration.execute(this::runBatch);
    }
  }
}
