package dev.marisol.controls.admission;

import dev.marisol.controls.Priority;
import java.util.LinkedHashSet;
import java.util.Set;

/** The FIFO queue of one route of a gate. Guarded by the lock of its {@link GateQueue}. */
final class Partition {
  private static final int BACKGROUND_WEIGHT = 1;
  private static final int RANKED_WEIGHT = 8;
  private static final int CRITICAL_WEIGHT = 64;

  final AdmissionController controller;
  final KneeEstimator kneeEstimator = new KneeEstimator();
  final SlowdownDetector slowdownDetector = new SlowdownDetector();

  /** In arrival order. A set, so that a cancellation takes constant time. */
  final Set<GatePermit> waiters = new LinkedHashSet<>();

  /** Those that hold a worker, in start order. */
  final Set<GatePermit> runningPermits = new LinkedHashSet<>();

  /** When the limit last kept one of its requests from starting. */
  long limitedNanos;

  /** Its share of the workers is proportional to this. */
  long weight = RANKED_WEIGHT;

  Partition(AdmissionController controller, long nowNanos) {
    this.limitedNanos = nowNanos;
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

  /** Returns the age of its oldest running request, or 0. */
  long getOldestAgeNanos(long nowNanos) {
    return runningPermits.isEmpty() ? 0 : nowNanos - runningPermits.iterator().next().arrivalNanos;
  }

  int getRequestCount() {
    return runningPermits.size() + waiters.size();
  }

  boolean isIdle() {
    return getRequestCount() == 0;
  }

  GatePermit getOldestWaiter() {
    return waiters.iterator().next();
  }
}
