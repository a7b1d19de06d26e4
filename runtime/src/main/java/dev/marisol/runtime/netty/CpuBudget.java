package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Keeps an event loop within its share of a CPU, so that the kernel need not stop it.
 *
 * <p>A process that exceeds its share is stopped for tens of milliseconds at a time, and refuses
 * nothing meanwhile. At a moderate load most of its CPU goes to wake-ups, so it can do the same
 * work in fewer, larger iterations. This class is a token bucket of CPU time that fills at the
 * share, and the loop sleeps while the bucket is empty. With a share of 0.05 cores, an iteration of
 * 0.4 ms is followed by the next after 8 ms.
 *
 * <p>The share is the declared quota, or less if the loop stalls repeatedly all the same: what it
 * could use between its last two stalls. Only a higher share shows whether such a shortage has
 * ended, so the learned share grows by the factor {@code 2^((t / 3 s)^2)}. It is dropped if the
 * {@link PacingTrial} shows that it does not prevent the stalls. See journal/cpu-pacing.md.
 */
final class CpuBudget {
  /** A loop never sleeps past this time from its last poll, so that it can still refuse in time. */
  static final long MAX_CYCLE_NANOS = MILLISECONDS.toNanos(30);

  /** Of the declared quota. The rest is for the other threads of the process. */
  private static final double QUOTA_SHARE = 0.95;

  /** Of the CPU that the loop got between two stalls. */
  private static final double LEARNED_SHARE = 0.9;

  /** The factor for a single stall while the loop is paced, which gives no measurement. */
  private static final double DECREASE_FACTOR = 0.8;

  /** A small quota stalls an overloaded loop for more than this share of the time. */
  private static final double OVERLOADED_STALLED_SHARE = 2.0 / 3;

  /** The declared quota explains a stall after this share of it, given the other threads' use. */
  private static final double NEAR_QUOTA_SHARE = 0.5;

  private static final double MIN_CORES = 0.005;

  /** The bucket holds the share of this time. A Linux control group allows 100 ms. */
  private static final long BURST_NANOS = MILLISECONDS.toNanos(40);

  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(15);

  /** A pause of the process is a single stall, and says nothing about the next second. */
  private static final int MIN_STALL_COUNT = 3;

  private static final long MEMORY_NANOS = SECONDS.toNanos(1);
  private static final long DOUBLING_NANOS = SECONDS.toNanos(3);

  /** Shorter sleeps are like those of any loop that polls in batches. */
  private static final long MIN_THROTTLED_SLEEP_NANOS = MILLISECONDS.toNanos(5);

  /** Two periods of a control group. An overloaded loop under a quota stalls in each period. */
  private static final long CONFIRMATION_NANOS = MILLISECONDS.toNanos(200);

  private final CpuClock cpuClock;
  private final PacingTrial trial = new PacingTrial();

  /** The shares, in cores. 1 stands for no limit, since a loop is one thread. */
  private final double quotaCores;

  private double learnedCores = 1;
  private double cores;

  /** The share that applies to the last iteration, and whether no sleep may follow that. */
  private double fillCores = 1;

  private boolean wasExplained;

  /** Set by two stalls in a row that a quota explains, and cleared by two that it does not. */
  private boolean isConfirmed;

  private boolean isExempt;
  private long learnedNanos;
  private double balanceNanos;
  private long updatedNanos;
  private long updatedCpuNanos;
  private long iterationCpuNanos;
  private long collectionNanos;
  private int stallCount;
  private long stallEndNanos;
  private long stallCpuNanos;
  private long throttledNanos;

  /**
   * Creates an empty bucket.
   *
   * @param cpuQuota the cores that the loop may use, or 0 if none are declared
   */
  CpuBudget(CpuClock cpuClock, double cpuQuota, long nowNanos) {
    this.cpuClock = cpuClock;
    quotaCores = cpuQuota > 0 && cpuQuota < 1 ? QUOTA_SHARE * cpuQuota : 1;
    cores = quotaCores;
    updatedNanos = nowNanos;
    updatedCpuNanos = cpuClock.getCpuNanos();
    collectionNanos = cpuClock.getCollectionNanos();
    stallEndNanos = nowNanos - MEMORY_NANOS;
    throttledNanos = nowNanos - MEMORY_NANOS;
  }

  /**
   * Charges the iteration that ends at {@code nowNanos}.
   *
   * @param hasWork whether work is waiting. A learned share may be out of date, so only the
   *     declared quota delays such work
   */
  void recordIteration(long nowNanos, boolean hasWork) {
    if (learnedCores < 1) {
      double doublingCount = (double) (nowNanos - learnedNanos) / DOUBLING_NANOS;
      double grownCores = learnedCores * StrictMath.pow(2, doublingCount * doublingCount);
      learnedCores = grownCores < 1 ? learnedCores : 1;
      cores = Math.min(quotaCores, grownCores);
    }
    long cpuNanos = cpuClock.getCpuNanos();
    iterationCpuNanos = cpuNanos - updatedCpuNanos;
    fillCores = hasWork && quotaCores < 1 ? quotaCores : cores;
    isExempt = hasWork ? quotaCores == 1 : cores == 1;
    balanceNanos += fillCores * (double) (nowNanos - updatedNanos) - (double) iterationCpuNanos;
    balanceNanos =
        Math.max(-fillCores * MAX_CYCLE_NANOS, Math.min(fillCores * BURST_NANOS, balanceNanos));
    updatedNanos = nowNanos;
    updatedCpuNanos = cpuNanos;
  }

  /** Returns how long the loop must sleep after the iteration that began at {@code wakeNanos}. */
  long getSleepNanos(long wakeNanos) {
    if (isExempt || balanceNanos >= 0) {
      return 0;
    }
    return Math.max(
        0,
        Math.min((long) (-balanceNanos / fillCores), wakeNanos + MAX_CYCLE_NANOS - updatedNanos));
  }

  /** Records that the loop begins a sleep that {@link #getSleepNanos} has returned. */
  void recordSleep(long sleepNanos) {
    if (sleepNanos > MIN_THROTTLED_SLEEP_NANOS) {
      throttledNanos = updatedNanos;
    }
  }

  /**
   * Records a poll at {@code nowNanos}.
   *
   * @param delayNanos the duration of the last iteration, plus the time that the loop overslept
   */
  void recordPoll(long nowNanos, long delayNanos) {
    // The process runs during its own collections, and a lower share would not prevent them.
    long pausedNanos = cpuClock.getCollectionNanos() - collectionNanos;
    collectionNanos += pausedNanos;
    if (delayNanos - iterationCpuNanos - pausedNanos < MIN_STALL_NANOS) {
      return;
    }
    long startNanos = nowNanos - delayNanos;
    boolean isRepeated = startNanos - stallEndNanos < MEMORY_NANOS;
    stallCount = isRepeated ? Math.min(stallCount + 1, MIN_STALL_COUNT) : 1;
    double intervalNanos = (double) (nowNanos - stallEndNanos);
    double usedCores = (double) (updatedCpuNanos - stallCpuNanos) / intervalNanos;
    double stalledShare = (double) (delayNanos - iterationCpuNanos) / intervalNanos;
    boolean isNearQuota = quotaCores < 1 && usedCores > NEAR_QUOTA_SHARE * quotaCores;
    boolean isExplained = isNearQuota || stalledShare > OVERLOADED_STALLED_SHARE;
    if (isRepeated && isExplained == wasExplained) {
      isConfirmed = isExplained;
    } else if (learnedCores == 1) {
      isConfirmed = false;
    }
    wasExplained = isExplained;
    if (trial.hasFailed(nowNanos) || (isRepeated && learnedCores < 1)) {
      trial.recordStall(nowNanos, isExplained);
    } else if (!isRepeated) {
      trial.restart();
    }
    if (trial.hasFailed(nowNanos)) {
      dropLearnedCores(nowNanos);
    } else if (stallCount == MIN_STALL_COUNT || (isRepeated && learnedCores < 1)) {
      setLearnedCores(LEARNED_SHARE * usedCores, nowNanos);
    } else if (learnedCores < 1 && startNanos - throttledNanos < MEMORY_NANOS) {
      setLearnedCores(DECREASE_FACTOR * cores, nowNanos);
    }
    stallEndNanos = nowNanos;
    stallCpuNanos = updatedCpuNanos;
  }

  private void setLearnedCores(double newCores, long nowNanos) {
    learnedCores = Math.max(MIN_CORES, Math.min(LEARNED_SHARE, newCores));
    learnedNanos = nowNanos;
    cores = Math.min(quotaCores, learnedCores);
  }

  private void dropLearnedCores(long nowNanos) {
    learnedCores = 1;
    cores = quotaCores;
    if (quotaCores == 1) {
      throttledNanos = nowNanos - MEMORY_NANOS;
    }
  }

  /**
   * Returns the share in cores, which is 1 without a limit. An unconfirmed share may be far less
   * than the loop can get, so it only paces the loop, and no request is refused for it. The same
   * holds for a share without a recent stall, since its shortage may have ended; see
   * journal/learned-share-outlived-shortage.md.
   */
  double getCores() {
    return isConfirmed && updatedNanos - stallEndNanos < CONFIRMATION_NANOS ? cores : quotaCores;
  }

  /** Returns whether the loop has lately stalled repeatedly, or slept to avoid that. */
  boolean isThrottled(long nowNanos) {
    return (learnedCores < 1 && nowNanos - learnedNanos < DOUBLING_NANOS)
        || nowNanos - throttledNanos < MEMORY_NANOS;
  }
}
