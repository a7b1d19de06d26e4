package dev.marisol.controls.admission;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Admission for the CPU of an event loop.
 *
 * <p>A loop that serves requests as it reads them leaves its backlog in the sockets, where a
 * request is late before it can be refused. So once the loop lags, it only queues what it reads,
 * and serves the queue for one time slice between polls. A request is admitted if its predicted
 * wait, the queue length over the measured drain rate, is within the {@link QueueDelayLimit}.
 * Critical requests go first, and wait only for each other. Confined to the loop.
 */
public final class EventLoopQueue {
  /** Longer than an iteration of a loop that keeps up. */
  private static final long MAX_NORMAL_LAG_NANOS = MILLISECONDS.toNanos(5);

  /** Decoding a slice's requests and handling their replies takes several times as long. */
  private static final long SLICE_NANOS = MICROSECONDS.toNanos(500);

  /** A throttled loop runs for a few milliseconds at a time, which must fit several iterations. */
  private static final long THROTTLED_SLICE_NANOS = MICROSECONDS.toNanos(150);

  /**
   * With many connections their system calls fill the iteration, and would leave a fixed slice no
   * CPU. More tasks make refusals late; see journal/late-refusals-after-long-slices.md.
   */
  private static final int MIN_TASKS_PER_READ = 4;

  /** This many reads take about one slice. */
  private static final int READS_PER_SLICE = 32;

  private static final int TASKS_PER_CLOCK_READING = 8;

  /** While input is unread, slices are this far apart, so that reading gets most of the CPU. */
  private static final long MAX_SLICE_GAP_NANOS = MILLISECONDS.toNanos(40);

  /**
   * A copying collector pauses for about a microsecond per queued request, which delays refusals.
   */
  static final int MAX_LENGTH = 1 << 15;

  /** An overload that has filled the queue is no burst, and gains nothing from a long queue. */
  static final int MAX_LENGTH_AFTER_OVERFLOW = MAX_LENGTH / 4;

  /** A request has aged when it is decoded. At the whole limit, it would often be refused then. */
  private static final double SLOT_SHARE = 0.9;

  /**
   * In an overload, a throttled loop decodes at most this many reads per task of the last slice.
   * Decoding the whole room at once would take several stalls, and delay every refusal behind it.
   */
  private static final double SLOTS_PER_TASK = 1.5;

  private static final int MIN_PACED_SLOT_COUNT = 32;
  private static final long OVERLOAD_MEMORY_NANOS = MILLISECONDS.toNanos(1000);

  /** The time constant of the drain rate, and the most that a pause counts as. */
  private static final long RATE_WINDOW_NANOS = MILLISECONDS.toNanos(100);

  private final NanoClock clock;
  private final LongSupplier lagNanos;
  private final BooleanSupplier hasUnreadInput;
  private final Executor nextIteration;
  private final QueueDelayLimit limit;
  private final long maxOtherWaitNanos;
  private final IntSupplier socketReadCount;
  private final BooleanSupplier isThrottled;
  private final Runnable iterationTask = this::endIteration;
  private final Queue<Runnable> criticalTasks = new ArrayDeque<>();
  private final Queue<Runnable> otherTasks = new ArrayDeque<>();
  private boolean isDraining;
  private boolean isCatchingUp;
  private int maxOtherLength = MAX_LENGTH;

  private long lastSliceEndNanos;
  private double recentNanos;
  private double recentTaskCount;
  private double nanosPerTask;

  /** For how long the loop has been reading without reaching the end of its input. */
  private long unreadNanos;

  private boolean hasRefusedSlot;
  private long overloadEndNanos;

  /** With many sockets a refusal needs the system calls of an answer, so pacing saves little. */
  private long manySocketsEndNanos;

  private long pacedSlotCount;
  private long reservedCount;
  private long slotCount = Long.MAX_VALUE;
  private long retrySlotCount = Long.MAX_VALUE;

  /**
   * Creates an empty queue.
   *
   * @param lagNanos how long the input of the current iteration may have waited for the loop
   * @param hasUnreadInput whether the latest poll left input in a socket
   * @param nextIteration runs a task after the loop has next read its sockets, without waiting
   */
  public EventLoopQueue(
      NanoClock clock,
      LongSupplier lagNanos,
      BooleanSupplier hasUnreadInput,
      Executor nextIteration,
      QueueDelayLimit limit) {
    this(
        clock,
        lagNanos,
        hasUnreadInput,
        nextIteration,
        limit,
        Long.MAX_VALUE,
        () -> 0,
        () -> false);
  }

  /**
   * The same, if a request that is not critical is of no use after {@code maxOtherWaitNanos}, the
   * latest poll has read {@code socketReadCount} sockets, and {@code isThrottled} tells whether the
   * loop stalls repeatedly.
   */
  public EventLoopQueue(
      NanoClock clock,
      LongSupplier lagNanos,
      BooleanSupplier hasUnreadInput,
      Executor nextIteration,
      QueueDelayLimit limit,
      long maxOtherWaitNanos,
      IntSupplier socketReadCount,
      BooleanSupplier isThrottled) {
    this.isThrottled = isThrottled;
    this.socketReadCount = socketReadCount;
    this.maxOtherWaitNanos = maxOtherWaitNanos;
    this.clock = clock;
    this.lagNanos = lagNanos;
    this.hasUnreadInput = hasUnreadInput;
    this.nextIteration = nextIteration;
    this.limit = limit;
    overloadEndNanos = clock.nanoTime();
    manySocketsEndNanos = overloadEndNanos;
  }

  /** Returns whether requests must pass through {@link #tryEnqueue} instead of running at once. */
  public boolean isSaturated() {
    return isDraining || lagNanos.getAsLong() > MAX_NORMAL_LAG_NANOS;
  }

  /** Returns the predicted wait of a request that is not critical. */
  public long getBacklogNanos() {
    return (long) (nanosPerTask * (criticalTasks.size() + otherTasks.size()));
  }

  /**
   * Returns false if a request of normal priority is to be refused without being decoded, since the
   * room that the last slice left is taken. Otherwise {@link #tryEnqueue} decides.
   */
  public boolean tryReserveSlot(boolean isRetry) {
    // The queue may drain between two stalls, although the overload lasts.
    if (!isDraining && isSaturated() && isPaced()) {
      beginDraining();
      reservedCount = 0;
      slotCount = pacedSlotCount;
      retrySlotCount = pacedSlotCount;
    }
    if (reservedCount < (isRetry ? retrySlotCount : slotCount)) {
      reservedCount++;
      return true;
    }
    hasRefusedSlot |= !isRetry;
    return false;
  }

  /** Returns false if the request is to be refused. Otherwise {@code task} will run. */
  public boolean tryEnqueue(RequestContext context, Runnable task) {
    // Also before a refusal, or a socket full of expired requests would never use up the slots.
    if (!isDraining) {
      beginDraining();
    }
    boolean isCritical = context.priority().isCritical();
    long waitNanos = isCritical ? (long) (nanosPerTask * criticalTasks.size()) : getBacklogNanos();
    Queue<Runnable> tasks = isCritical ? criticalTasks : otherTasks;
    // After a pause, expired requests would otherwise fill the queue ahead of the others.
    if (context.deadline().isExpired()
        || tasks.size() >= (isCritical ? MAX_LENGTH : maxOtherLength)
        || waitNanos > getMaxWaitNanos(context)) {
      return false;
    }
    tasks.add(task);
    if (otherTasks.size() == MAX_LENGTH) {
      maxOtherLength = MAX_LENGTH_AFTER_OVERFLOW;
      slotCount = 0;
      retrySlotCount = 0;
    }
    return true;
  }

  private void beginDraining() {
    isDraining = true;
    isCatchingUp = true;
    lastSliceEndNanos = clock.nanoTime();
    nextIteration.execute(iterationTask);
  }

  private boolean isPaced() {
    long nowNanos = clock.nanoTime();
    return isThrottled.getAsBoolean()
        && nowNanos - overloadEndNanos < 0
        && nowNanos - manySocketsEndNanos >= 0;
  }

  private long getMaxWaitNanos(RequestContext context) {
    long usefulNanos =
        context.priority().isCritical()
            ? Long.MAX_VALUE
            : Math.max(0, maxOtherWaitNanos - context.deadline().getElapsedNanos());
    double maxWaitNanos =
        limit.getMaxWaitNanos(context.priority(), context.deadline(), 0, usefulNanos);
    return (long) Math.min(maxWaitNanos, limit.getMaxRetryWaitNanos(context));
  }

  private void endIteration() {
    boolean isBehind = hasUnreadInput.getAsBoolean();
    if (!isBehind || clock.nanoTime() - lastSliceEndNanos > MAX_SLICE_GAP_NANOS) {
      runSlice(isBehind);
    }
    isDraining = isBehind || hasTasks();
    if (isDraining) {
      nextIteration.execute(iterationTask);
    } else {
      recentNanos = 0;
      recentTaskCount = 0;
      nanosPerTask = 0;
      maxOtherLength = MAX_LENGTH;
      slotCount = Long.MAX_VALUE;
      retrySlotCount = Long.MAX_VALUE;
    }
  }

  private void runSlice(boolean isBehind) {
    long startNanos = clock.nanoTime();
    int minTaskCount = MIN_TASKS_PER_READ * (socketReadCount.getAsInt() - READS_PER_SLICE);
    long sliceNanos = isThrottled.getAsBoolean() ? THROTTLED_SLICE_NANOS : SLICE_NANOS;
    int taskCount = 0;
    while (hasTasks()) {
      (criticalTasks.isEmpty() ? otherTasks : criticalTasks).remove().run();
      if (++taskCount % TASKS_PER_CLOCK_READING == 0
          && clock.nanoTime() - startNanos > sliceNanos
          && taskCount >= minTaskCount) {
        break;
      }
    }
    long nowNanos = clock.nanoTime();
    long elapsedNanos = Math.min(nowNanos - lastSliceEndNanos, RATE_WINDOW_NANOS);
    lastSliceEndNanos = nowNanos;
    // Replies and refusals slow the queue for as long as it lasts. Reading a burst or a pause's
    // backlog does not.
    double sampleNanos =
        (double) (isCatchingUp ? Math.min(elapsedNanos, nowNanos - startNanos) : elapsedNanos);
    isCatchingUp &= isBehind;
    double decay = StrictMath.exp(-sampleNanos / RATE_WINDOW_NANOS);
    recentNanos = decay * recentNanos + sampleNanos;
    recentTaskCount = decay * recentTaskCount + taskCount;
    nanosPerTask = Math.max(1, recentNanos / Math.max(1, recentTaskCount));
    unreadNanos = isBehind ? unreadNanos + elapsedNanos : 0;
    reservedCount = 0;
    if (minTaskCount > 0) {
      manySocketsEndNanos = nowNanos + OVERLOAD_MEMORY_NANOS;
    }
    if (hasRefusedSlot) {
      hasRefusedSlot = false;
      overloadEndNanos = nowNanos + OVERLOAD_MEMORY_NANOS;
    }
    pacedSlotCount = Math.max(MIN_PACED_SLOT_COUNT, (long) (SLOTS_PER_TASK * taskCount));
    long maxSlotCount = isPaced() ? pacedSlotCount : Long.MAX_VALUE;
    slotCount = Math.min(maxSlotCount, countSlots(RequestContext.DEFAULT));
    retrySlotCount = Math.min(maxSlotCount, countSlots(RequestContext.DEFAULT.asRetry()));
  }

  /** Unread input waits too. Counting it keeps expired requests from being decoded for ever. */
  private long countSlots(RequestContext context) {
    double maxWaitNanos = SLOT_SHARE * (double) getMaxWaitNanos(context);
    double count = (maxWaitNanos - (double) (getBacklogNanos() + unreadNanos)) / nanosPerTask;
    return Math.min((long) count, maxOtherLength - otherTasks.size());
  }

  private boolean hasTasks() {
    return !criticalTasks.isEmpty() || !otherTasks.isEmpty();
  }
}
