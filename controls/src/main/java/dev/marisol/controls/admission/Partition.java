package dev.marisol.controls.admission;

import dev.marisol.controls.Priority;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;

/** The FIFO queue of one route of a gate. Guarded by the lock of its {@link GateQueue}. */
final class Partition {
  private static final int BACKGROUND_WEIGHT = 1;
  private static final int RANKED_WEIGHT = 8;
  private static final int CRITICAL_WEIGHT = 64;

  /** A request is overdue at this many times the longest recent latency. */
  private static final int OVERDUE_FACTOR = 2;

  /** It may be hung once it has also run for this long, and for this many mean service times. */
  private static final double MIN_HANG_NANOS = 1e9;

  private static final int MIN_HANG_SERVICE_TIMES = 10;

  /** Latency is compared with that at up to this share of busy server threads. */
  private static final double UNCONTENDED_THREAD_SHARE = 0.25;

  private static final int CONTENDED_FACTOR = 2;

  private static final long SERVICE_TIME_EXPIRY_NANOS = 5_000_000_000L;

  /** A request bypasses the bottleneck if most running ones are this many times older. */
  private static final int BYPASS_FACTOR = 20;

  /** Finding the median takes linear time, so it runs once for each such fraction of requests. */
  private static final int MEDIAN_PERIOD_DIVISOR = 16;

  private static final int SHARE_WINDOW_SIZE = 128;
  private static final double MIN_BOTTLENECK_SHARE = 1.0 / 32;

  /** Above this share, the fast requests are the low end of one distribution. */
  private static final double MAX_MIXED_SHARE = 0.75;

  /** An asynchronous request that is this old may be a long poll. */
  static final long LONG_WAIT_NANOS = 2_000_000_000;

  /** So may one that is this old, unless its route is known to be faster. */
  private static final long MIN_POLL_AGE_NANOS = 250_000_000;

  final AdmissionController controller;
  final PeakLatency peakLatency = new PeakLatency();
  final KneeEstimator kneeEstimator = new KneeEstimator();
  final SlowdownDetector slowdownDetector = new SlowdownDetector();
  final DelayDetector delayDetector = new DelayDetector();
  final LateQueueDetector lateQueueDetector = new LateQueueDetector();

  /** In arrival order. A set, so that a cancellation takes constant time. */
  final Set<GatePermit> waiters = new LinkedHashSet<>();

  /** Those that hold a worker, in start order. */
  final Set<GatePermit> runningPermits = new LinkedHashSet<>();

  /** Those that much later requests have overtaken. They hold a thread, but no worker. */
  final Set<GatePermit> hungPermits = new LinkedHashSet<>();

  /** Those that have started and not ended, including suspended ones. */
  int openCount;

  long lastStartNanos;

  /** The share of its recent completions that did not bypass the bottleneck. */
  private double bottleneckShare = 1;

  /** The median age of its running requests, and the completions since that was found. */
  private long medianAgeNanos;

  private int completionCount;

  /** The mean service time before the latest completion, or 0. */
  long previousServiceNanos;

  /**
   * Whether it held few of the workers, or had completed no request, when the gate found its
   * present limit.
   */
  boolean wasAbsentFromOverload = true;

  /** The mean latency of its requests that were suspended, without their suspensions. */
  long unsuspendedNanos;

  /** The mean service time when there was last known to be no contention, or 0. */
  private long uncontendedNanos;

  /** When the limit last kept one of its requests from starting. */
  long limitedNanos;

  /** When one of its requests was last not admitted to the queue. */
  long shedNanos;

  /** Its share of the workers is proportional to this. */
  long weight = RANKED_WEIGHT;

  Partition(AdmissionController controller, long nowNanos) {
    this.limitedNanos = nowNanos;
    this.shedNanos = nowNanos;
    this.lastStartNanos = nowNanos;
    this.controller = controller;
  }

  /** Takes the weight from the priority of the latest request. */
  void setPriority(Priority priority) {
    weight =
        priority.isCritical()
            ? CRITICAL_WEIGHT
            : priority.equals(Priority.BACKGROUND) ? BACKGROUND_WEIGHT : RANKED_WEIGHT;
  }

  /** Returns its weighted share of {@code limit}, rounded up. */
  long computeShare(int limit, long totalWeight) {
    return (limit * weight - 1) / totalWeight + 1;
  }

  /** Returns the age of its oldest request, or 0. Hung ones count unless they are few. */
  long getOldestAgeNanos(long nowNanos) {
    Set<GatePermit> permits =
        hungPermits.size() <= runningPermits.size() / 10 ? runningPermits : hungPermits;
    return permits.isEmpty() ? 0 : nowNanos - permits.iterator().next().arrivalNanos;
  }

  /** Returns the age from which a request is slower than this route usually is. */
  double getOverdueAgeNanos(long nowNanos) {
    return OVERDUE_FACTOR
        * Math.max(peakLatency.getNanos(nowNanos), (double) controller.getServiceTimeNanos());
  }

  /** Returns whether a request that has run for {@code durationNanos} may be hung. */
  boolean exceedsHangTimeout(long durationNanos, long nowNanos) {
    return durationNanos > MIN_HANG_NANOS
        && durationNanos > MIN_HANG_SERVICE_TIMES * controller.getServiceTimeNanos()
        && durationNanos
            > (controller.getServiceTimeNanos() == 0
                ? GateQueue.MAX_WAIT_NANOS
                : getOverdueAgeNanos(nowNanos));
  }

  /** Returns whether all of its running requests may be hung, which only a new one can show. */
  boolean isProbeDue(long nowNanos) {
    return !runningPermits.isEmpty() && exceedsHangTimeout(nowNanos - lastStartNanos, nowNanos);
  }

  /**
   * Notes a completion, and returns whether it bypassed the route's bottleneck, as a cache hit
   * does. Such a latency says nothing about the requests that hold the workers.
   *
   * @param isVerifying whether a new limit is on trial. It can make every new request far faster
   */
  boolean recordCompletion(long latencyNanos, boolean isVerifying, long nowNanos) {
    delayDetector.addSample(latencyNanos, nowNanos);
    if (++completionCount > runningPermits.size() / MEDIAN_PERIOD_DIVISOR) {
      completionCount = 0;
      medianAgeNanos = findMedianAgeNanos(nowNanos);
    }
    boolean isBypass = medianAgeNanos > BYPASS_FACTOR * latencyNanos;
    if (!isVerifying) {
      bottleneckShare += ((isBypass ? 0 : 1) - bottleneckShare) / SHARE_WINDOW_SIZE;
    }
    return isBypass;
  }

  /** Returns 0 for fewer than two running requests, since one hung request is no bottleneck. */
  private long findMedianAgeNanos(long nowNanos) {
    int remainingCount = Math.max(1, runningPermits.size() / 2);
    for (GatePermit permit : runningPermits) {
      if (remainingCount-- == 0) {
        return Objects.requireNonNull(permit.sample).getAgeNanos(nowNanos);
      }
    }
    return 0;
  }

  /** Returns whether so many requests bypass the bottleneck that they would hide its queue. */
  boolean isMixed() {
    return bottleneckShare < MAX_MIXED_SHARE;
  }

  double getBottleneckShare() {
    return Math.max(MIN_BOTTLENECK_SHARE, bottleneckShare);
  }

  /** Returns whether most of its running requests may be long polls. */
  boolean hasLongWaits(long nowNanos) {
    long longWaitCount =
        runningPermits.stream()
            .map(permit -> Objects.requireNonNull(permit.sample))
            .filter(
                sample -> sample.isAsynchronous && nowNanos - sample.startNanos > LONG_WAIT_NANOS)
            .count();
    return 2 * longWaitCount > runningPermits.size();
  }

  /** Returns whether it is not known to be fast, and its oldest request may be a long poll. */
  boolean startsLongWaits(long nowNanos) {
    if (runningPermits.isEmpty()) {
      return false;
    }
    LatencySample oldest = Objects.requireNonNull(runningPermits.iterator().next().sample);
    long serviceNanos = controller.getServiceTimeNanos();
    return oldest.isAsynchronous
        && nowNanos - oldest.startNanos > MIN_POLL_AGE_NANOS
        && (serviceNanos == 0 || serviceNanos >= LONG_WAIT_NANOS || hasLongWaits(nowNanos));
  }

  void recordServerLoad(double busyThreadShare) {
    if (busyThreadShare <= UNCONTENDED_THREAD_SHARE) {
      recordNoContention();
    }
  }

  void recordNoContention() {
    uncontendedNanos = controller.getServiceTimeNanos();
  }

  /** Returns false if it is about as fast as it was without contention. */
  boolean mayBeContended(long nowNanos) {
    return getLatencyNanos(nowNanos) > CONTENDED_FACTOR * uncontendedNanos;
  }

  /** Returns its mean service time, or the time since its last start if that is longer. */
  long getLatencyNanos(long nowNanos) {
    return Math.max(controller.getServiceTimeNanos(), nowNanos - lastStartNanos);
  }

  /**
   * Returns a mean service time that one slow request cannot raise. Returns 0 if no request waits
   * or has started for {@link #SERVICE_TIME_EXPIRY_NANOS}, since only a new one can correct it.
   */
  long getConfirmedServiceNanos(long nowNanos) {
    return waiters.isEmpty() && nowNanos - lastStartNanos > SERVICE_TIME_EXPIRY_NANOS
        ? 0
        : Math.min(previousServiceNanos, controller.getServiceTimeNanos());
  }

  int getRequestCount() {
    return runningPermits.size() + hungPermits.size() + waiters.size();
  }

  boolean isIdle() {
    return runningPermits.isEmpty() && waiters.isEmpty();
  }

  GatePermit getOldestWaiter() {
    return waiters.iterator().next();
  }
}
