package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.jspecify.annotations.Nullable;

/**
 * Decides how an event loop waits between iterations, and measures its lag and busy time. Real and
 * simulated loops share it, so that controls get the same signals from both.
 */
public final class LoopPacer {
  /** Long, since a thousand idle processes pay for each wake-up. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(60);

  /** A loop that is over half busy skips polls for up to this long, since batches are cheaper. */
  private static final long MAX_STRETCHED_CYCLE_NANOS = MILLISECONDS.toNanos(3);

  /** Of this much work, the wake-up is a fifth. */
  private static final long FULL_BATCH_NANOS = MICROSECONDS.toNanos(600);

  private static final double MIN_BUSY_SHARE = 0.001;
  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(100);

  /** A paced loop that sleeps longer than this has more work than batching can make fit. */
  private static final long MAX_NORMAL_SLEEP_NANOS = CpuBudget.MAX_CYCLE_NANOS / 2;

  /** How the loop waits for its next poll. */
  public enum Wait {
    NONE,
    /** Until the planned time, whatever input arrives. */
    SLEEP,
    /** Until the planned time or the first input. */
    BLOCK
  }

  private final PollSchedule schedule;
  private final long wallClockOffsetNanos;
  private final TrafficMeter traffic;
  private final CpuClock cpuClock;

  /** Null while the loop is not paced. */
  private @Nullable CpuBudget budget;

  private long pacedNanos;
  private long pacedLagNanos;
  private boolean hasHandledEvents;
  private boolean isWaiting;
  private boolean isPollRequested;
  private boolean hasUnreadInput;
  private int socketReadCount;
  private long carriedLagNanos;
  private long plannedWakeNanos;
  private long wakeNanos;
  private long previousWakeNanos;
  private long lastWorkNanos;
  private long lagNanos;
  private long busyNanos;

  /**
   * Creates the pacer of a loop that starts at {@code nowNanos}.
   *
   * @param wallClockOffsetNanos converts the loop's time to that of {@code schedule}
   */
  public LoopPacer(
      PollSchedule schedule, long wallClockOffsetNanos, CpuClock cpuClock, long nowNanos) {
    this.schedule = schedule;
    this.wallClockOffsetNanos = wallClockOffsetNanos;
    traffic = new TrafficMeter(schedule);
    this.cpuClock = cpuClock;
    wakeNanos = nowNanos;
    previousWakeNanos = nowNanos;
  }

  /** Ends an iteration. {@code hasWork} is whether tasks or output are left for the next one. */
  public Wait beginWait(long nowNanos, boolean hasWork, long nextTimerNanos) {
    lastWorkNanos = nowNanos - wakeNanos;
    busyNanos += lastWorkNanos;
    isWaiting = true;
    carriedLagNanos = hasUnreadInput ? lagNanos : 0;
    hasUnreadInput = false;
    socketReadCount = 0;
    boolean isUrgent = isPollRequested || hasWork;
    isPollRequested = false;
    Wait wait = planWait(nowNanos, isUrgent, nextTimerNanos);
    if (budget == null) {
      return wait;
    }
    budget.recordIteration(nowNanos, isUrgent);
    // After an iteration without events, a further sleep would only cause another such wake-up.
    long sleepNanos = isUrgent || hasHandledEvents ? budget.getSleepNanos(wakeNanos) : 0;
    if (sleepNanos == 0 || (wait == Wait.SLEEP && sleepNanos <= plannedWakeNanos - nowNanos)) {
      return wait;
    }
    budget.recordSleep(sleepNanos);
    plannedWakeNanos = nowNanos + sleepNanos;
    pacedNanos += sleepNanos;
    pacedLagNanos = Math.max(0, sleepNanos - MAX_NORMAL_SLEEP_NANOS);
    return Wait.SLEEP;
  }

  /** Plans the wait of a loop that has enough CPU. */
  private Wait planWait(long nowNanos, boolean isUrgent, long nextTimerNanos) {
    if (isUrgent) {
      plannedWakeNanos = nowNanos;
      return Wait.NONE;
    }
    if (traffic.isDense(nowNanos, busyNanos)) {
      long earliestNanos = wakeNanos + Math.min(2 * lastWorkNanos, MAX_STRETCHED_CYCLE_NANOS);
      long pollNanos =
          schedule.getNextPollNanos(earliestNanos + wallClockOffsetNanos) - wallClockOffsetNanos;
      plannedWakeNanos = Math.max(nowNanos, Math.min(pollNanos, wakeNanos + getMaxCycleNanos()));
      return Wait.SLEEP;
    }
    plannedWakeNanos = Math.max(nowNanos, Math.min(nextTimerNanos, nowNanos + MAX_WAIT_NANOS));
    return Wait.BLOCK;
  }

  /**
   * Returns the cycle in which the recent load makes one full batch. A longer one would save few
   * wake-ups, and its bursts would look like overload to the controls.
   */
  private long getMaxCycleNanos() {
    double busyShare = Math.max(MIN_BUSY_SHARE, traffic.getBusyShare());
    return Math.max(MAX_STRETCHED_CYCLE_NANOS, (long) (FULL_BATCH_NANOS / busyShare));
  }

  public long getPlannedWakeNanos() {
    return plannedWakeNanos;
  }

  /** Shortens the planned wait, for a timer that {@link #beginWait} was not told of. */
  public void advancePlannedWake(long timeNanos) {
    plannedWakeNanos = Math.min(plannedWakeNanos, timeNanos);
  }

  public boolean isWaiting() {
    return isWaiting;
  }

  /** Begins an iteration. */
  public void endWait(long nowNanos) {
    isWaiting = false;
    long waitStartNanos = wakeNanos + lastWorkNanos;
    previousWakeNanos = wakeNanos;
    wakeNanos = nowNanos;
    // Input that arrived during the last iteration's work would have ended the wait at once.
    long workLagNanos = wakeNanos - waitStartNanos < lastWorkNanos ? lastWorkNanos : 0;
    long oversleptNanos = Math.max(0, wakeNanos - plannedWakeNanos);
    lagNanos = carriedLagNanos + workLagNanos + oversleptNanos + pacedLagNanos;
    pacedLagNanos = 0;
    hasHandledEvents = false;
    if (budget != null) {
      budget.recordPoll(nowNanos, lastWorkNanos + oversleptNanos);
    }
  }

  long getWakeNanos() {
    return wakeNanos;
  }

  long getPreviousWakeNanos() {
    return previousWakeNanos;
  }

  /** Counts messages read and timers run. */
  public void recordEvents(int eventCount) {
    traffic.recordEvents(eventCount);
    hasHandledEvents |= eventCount > 0;
  }

  public void recordSocketRead() {
    socketReadCount++;
  }

  public int getSocketReadCount() {
    return socketReadCount;
  }

  /** Starts the next iteration without a wait. */
  public void requestPoll() {
    isPollRequested = true;
  }

  /** Records that this iteration has left input in a socket, which keeps its lag. */
  public void recordUnreadInput() {
    hasUnreadInput = true;
    isPollRequested = true;
  }

  /** Adds a stall within the current iteration to its lag, which is otherwise set at the poll. */
  public void detectStall(long nowNanos) {
    if (!isWaiting && nowNanos - wakeNanos > MIN_STALL_NANOS) {
      lagNanos = Math.max(lagNanos, nowNanos - wakeNanos);
    }
  }

  public boolean hasUnreadInput() {
    return hasUnreadInput;
  }

  public long getLagNanos() {
    return lagNanos;
  }

  public long getBusyNanos(long nowNanos) {
    return isWaiting ? busyNanos : busyNanos + nowNanos - wakeNanos;
  }

  /** See {@code EventLoop.setPacing}. A loop that is already paced keeps what it has learned. */
  public void setPacing(boolean isEnabled, double cpuQuota) {
    if (!isEnabled) {
      budget = null;
    } else if (budget == null && schedule.isBatching()) {
      budget = new CpuBudget(cpuClock, cpuQuota, wakeNanos);
    }
  }

  public double getCpuShare() {
    return budget == null ? 1 : budget.getCores();
  }

  public boolean isThrottled() {
    return budget != null && budget.isThrottled(wakeNanos);
  }

  public long getPacedNanos() {
    return pacedNanos;
  }

  /** Sparse traffic does not wait, since its writes would seldom merge. */
  long getMaxRoundNanos() {
    return traffic.wasDense() ? schedule.writeLimits().maxRoundNanos() : 0;
  }

  /** Returns whether output is collected until the end of the iteration. */
  public boolean isBatching() {
    return schedule.isBatching();
  }
}
