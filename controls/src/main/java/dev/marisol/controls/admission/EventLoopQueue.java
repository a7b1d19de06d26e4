package dev.marisol.controls.admission;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Admission for the CPU of an event loop.
 *
 * <p>A loop that serves requests as it reads them leaves its backlog in the sockets, where a
 * request is late before it can be refused. So once the loop lags, it only queues what it reads,
 * and serves the queue for one time slice between polls. A request is admitted if its predicted
 * wait, the queue length over the measured drain rate, is within the {@link QueueDelayLimit}. That
 * limit falls while the queue does not drain; see {@link StandingQueueTracker}. Critical requests
 * go first, and wait only for each other. Confined to the loop.
 */
public final class EventLoopQueue {
  /** Longer than an iteration of a loop that keeps up. */
  private static final long MAX_NORMAL_LAG_NANOS = MILLISECONDS.toNanos(5);

  /** Decoding a slice's requests and handling their replies takes several times as long. */
  private static final long SLICE_NANOS = MICROSECONDS.toNanos(500);

  /**
   * On a share of a CPU, a slice and the work that it causes use the share of this time. A longer
   * cycle wastes less CPU on wake-ups, and delays refusals.
   */
  private static final long PACED_CYCLE_NANOS = MILLISECONDS.toNanos(15);

  /** The bounds of such a slice. The lower one is of the cycle's CPU time. */
  private static final double MIN_PACED_SLICE_SHARE = 0.1;

  private static final long MAX_PACED_SLICE_NANOS = MILLISECONDS.toNanos(2);

  /** The most by which one cycle changes the length of the next slice. */
  private static final double MIN_SLICE_FACTOR = 0.5;

  private static final double MAX_SLICE_FACTOR = 1.5;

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

  /** Of the length limit. Retries that other loops refused must not displace first attempts. */
  private static final double RETRY_LENGTH_SHARE = 0.5;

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

  private final LoopState loop;
  private final QueueDelayLimit limit;
  private final long maxOtherWaitNanos;
  private final Runnable iterationTask = this::endIteration;
  private final Queue<Runnable> criticalTasks = new ArrayDeque<>();
  private final Queue<Runnable> otherTasks = new ArrayDeque<>();

  /** Counts all time with a queue, and lowers the limits of retries and of best-effort work. */
  private final StandingQueueTracker retryTracker = new StandingQueueTracker();

  /**
   * Counts only the time with a queue that no retry may join. A queue that retries fill therefore
   * leaves first attempts their whole limit for a burst.
   */
  private final StandingQueueTracker firstAttemptTracker = new StandingQueueTracker();

  private boolean isDraining;
  private boolean isCatchingUp;
  private int maxOtherLength = MAX_LENGTH;

  private long sliceNanos = SLICE_NANOS;
  private long sliceStartBusyNanos;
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

  private int lastTaskCount;
  private long reservedCount;
  private long demotedReservedCount;

  // The queue at the end of the last slice, from which the slots of each priority are counted.
  private long sliceBacklogNanos;
  private int sliceLength;
  private long maxSlotCount = Long.MAX_VALUE;

  private long slotCount = Long.MAX_VALUE;
  private long retrySlotCount = Long.MAX_VALUE;

  /**
   * Creates an empty queue.
   *
   * @param maxOtherWaitNanos the wait after which a request that is not critical is of no use
   */
  public EventLoopQueue(LoopState loop, QueueDelayLimit limit, long maxOtherWaitNanos) {
    this.loop = loop;
    this.limit = limit;
    this.maxOtherWaitNanos = maxOtherWaitNanos;
    overloadEndNanos = loop.readClock();
    manySocketsEndNanos = overloadEndNanos;
    lastSliceEndNanos = overloadEndNanos;
  }

  /** Returns whether requests must pass through {@link #tryEnqueue} instead of running at once. */
  public boolean isSaturated() {
    return isDraining || loop.getLagNanos() > MAX_NORMAL_LAG_NANOS;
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
    return tryReserveSlot(Priority.NORMAL, isRetry);
  }

  /** The same for a ranked or demoted {@code priority}. Demoted work takes no slot from others. */
  public boolean tryReserveSlot(Priority priority, boolean isRetry) {
    // The queue may drain between two stalls, although the overload lasts.
    if (!isDraining && isSaturated() && isPaced()) {
      beginDraining();
      reservedCount = 0;
      demotedReservedCount = 0;
      maxSlotCount = countPacedSlots();
      slotCount = maxSlotCount;
      retrySlotCount = maxSlotCount;
    }
    if (priority.isDemoted()) {
      // A loop that cannot even decode all that arrives has no room for such work.
      boolean hasSlot =
          unreadNanos == 0 && reservedCount + demotedReservedCount < countSlots(priority);
      demotedReservedCount += hasSlot ? 1 : 0;
      return hasSlot;
    }
    long firstAttemptSlotCount =
        priority.equals(Priority.NORMAL) ? slotCount : countSlots(priority);
    if (reservedCount < (isRetry ? retrySlotCount : firstAttemptSlotCount)) {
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
        || tasks.size() >= (isCritical ? MAX_LENGTH : getMaxLength(context))
        || waitNanos > getMaxWaitNanos(context)) {
      return false;
    }
    tasks.add(task);
    if (otherTasks.size() == MAX_LENGTH) {
      maxOtherLength = MAX_LENGTH_AFTER_OVERFLOW;
      maxSlotCount = 0;
      slotCount = 0;
      retrySlotCount = 0;
    }
    return true;
  }

  private void beginDraining() {
    isDraining = true;
    isCatchingUp = true;
    long nowNanos = loop.readClock();
    retryTracker.recordTime(nowNanos - lastSliceEndNanos, /* isStanding= */ false);
    firstAttemptTracker.recordTime(nowNanos - lastSliceEndNanos, /* isStanding= */ false);
    lastSliceEndNanos = nowNanos;
    loop.executeAfterPoll(iterationTask);
  }

  private boolean isPaced() {
    long nowNanos = loop.readClock();
    return loop.isThrottled()
        && loop.getCpuShare() < 1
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
    StandingQueueTracker tracker =
        context.isRetry() || context.priority().isBestEffort() ? retryTracker : firstAttemptTracker;
    double factor = context.priority().isCritical() ? 1 : tracker.getLimitFactor();
    return (long) (factor * Math.min(maxWaitNanos, limit.getMaxRetryWaitNanos(context)));
  }

  private void endIteration() {
    boolean isBehind = loop.hasUnreadInput();
    if (!isBehind || loop.readClock() - lastSliceEndNanos > MAX_SLICE_GAP_NANOS) {
      runSlice(isBehind);
    }
    isDraining = isBehind || hasTasks();
    if (isDraining) {
      loop.executeAfterPoll(iterationTask);
    } else {
      // Without earlier samples, one stall among the first few slices would pass for slow service.
      // Under a quota, stalls are a part of the service. See journal/steal-time.md.
      if (loop.getCpuShare() < 1) {
        recentNanos = 0;
        recentTaskCount = 0;
      }
      nanosPerTask = 0;
      maxOtherLength = MAX_LENGTH;
      maxSlotCount = Long.MAX_VALUE;
      slotCount = Long.MAX_VALUE;
      retrySlotCount = Long.MAX_VALUE;
    }
  }

  private void runSlice(boolean isBehind) {
    long startNanos = loop.readClock();
    int minTaskCount = MIN_TASKS_PER_READ * (loop.getSocketReadCount() - READS_PER_SLICE);
    sliceNanos = loop.getCpuShare() < 1 ? computePacedSliceNanos() : SLICE_NANOS;
    int taskCount = 0;
    while (hasTasks()) {
      (criticalTasks.isEmpty() ? otherTasks : criticalTasks).remove().run();
      if (++taskCount % TASKS_PER_CLOCK_READING == 0
          && loop.readClock() - startNanos > sliceNanos
          && taskCount >= minTaskCount) {
        break;
      }
    }
    long nowNanos = loop.readClock();
    long elapsedNanos = Math.min(nowNanos - lastSliceEndNanos, RATE_WINDOW_NANOS);
    lastSliceEndNanos = nowNanos;
    // Replies and refusals slow the queue for as long as it lasts. Reading a burst or a pause's
    // backlog does not.
    double sampleNanos =
        isCatchingUp
            ? (double) Math.min(elapsedNanos, nowNanos - startNanos) / loop.getCpuShare()
            : (double) elapsedNanos;
    isCatchingUp &= isBehind;
    double decay = StrictMath.exp(-sampleNanos / RATE_WINDOW_NANOS);
    recentNanos = decay * recentNanos + sampleNanos;
    recentTaskCount = decay * recentTaskCount + taskCount;
    nanosPerTask = Math.max(1, recentNanos / Math.max(1, recentTaskCount));
    unreadNanos = isBehind ? unreadNanos + elapsedNanos : 0;
    reservedCount = 0;
    demotedReservedCount = 0;
    if (minTaskCount > 0) {
      manySocketsEndNanos = nowNanos + OVERLOAD_MEMORY_NANOS;
    }
    if (hasRefusedSlot) {
      hasRefusedSlot = false;
      overloadEndNanos = nowNanos + OVERLOAD_MEMORY_NANOS;
    }
    lastTaskCount = taskCount;
    maxSlotCount = isPaced() ? countPacedSlots() : Long.MAX_VALUE;
    sliceBacklogNanos = getBacklogNanos() + unreadNanos;
    sliceLength = otherTasks.size();
    retryTracker.recordTime(elapsedNanos, /* isStanding= */ true);
    retrySlotCount = countSlots(RequestContext.DEFAULT.asRetry());
    firstAttemptTracker.recordTime(elapsedNanos, /* isStanding= */ retrySlotCount <= 0);
    slotCount = countSlots(RequestContext.DEFAULT);
  }

  private long countPacedSlots() {
    return (long) Math.max(MIN_PACED_SLOT_COUNT, SLOTS_PER_TASK * lastTaskCount);
  }

  /** Scales the last slice by the square root of its cycle's budget over what that cycle used. */
  private long computePacedSliceNanos() {
    double budgetNanos = loop.getCpuShare() * PACED_CYCLE_NANOS;
    long usedNanos = loop.getBusyNanos() - sliceStartBusyNanos;
    sliceStartBusyNanos += usedNanos;
    double factor = Math.sqrt(budgetNanos / (double) Math.max(1, usedNanos));
    double scaledNanos =
        isCatchingUp
            ? budgetNanos / 4
            : (double) sliceNanos * Math.max(MIN_SLICE_FACTOR, Math.min(MAX_SLICE_FACTOR, factor));
    double maxNanos = Math.min(budgetNanos, (double) MAX_PACED_SLICE_NANOS);
    return (long) Math.max(MIN_PACED_SLICE_SHARE * budgetNanos, Math.min(scaledNanos, maxNanos));
  }

  private long countSlots(Priority priority) {
    return nanosPerTask == 0
        ? maxSlotCount
        : countSlots(RequestContext.DEFAULT.withPriority(priority));
  }

  /** Where the length bounds the queue before the wait does, it must keep the priorities apart. */
  private int getMaxLength(RequestContext context) {
    Priority priority = context.priority();
    double share = QueueDelayLimit.getShare(priority) / QueueDelayLimit.getShare(Priority.NORMAL);
    if (priority.isDemoted()) {
      return (int) (Math.min(1, share) * MAX_LENGTH_AFTER_OVERFLOW);
    }
    return (int) ((context.isRetry() ? RETRY_LENGTH_SHARE : Math.max(1, share)) * maxOtherLength);
  }

  /** Unread input waits too. Counting it keeps expired requests from being decoded for ever. */
  private long countSlots(RequestContext context) {
    double maxWaitNanos = SLOT_SHARE * (double) getMaxWaitNanos(context);
    double count = (maxWaitNanos - (double) sliceBacklogNanos) / nanosPerTask;
    return Math.min(maxSlotCount, Math.min((long) count, getMaxLength(context) - sliceLength));
  }

  private boolean hasTasks() {
    return !criticalTasks.isEmpty() || !otherTasks.isEmpty();
  }
}
