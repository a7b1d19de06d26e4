package dev.marisol.controls.admission;

import dev.marisol.controls.Priority;
import java.util.LinkedHashSet;
import java.util.Set;

/** The FIFO queue of one route of a gate. Guarded by the lock of its {@link GateQueue}. */
final class Partition {
  private static final int BACKGROUND_WEIGHT = 1;
  private static final int RANKED_WEIGHT = 8;
  private static final int CRITICAL_WEIGHT = 64;
  private static final int SHED_SHARE_SAMPLES = 256;

  final AdmissionController controller;
  final BurstAllowance burstAllowance = new BurstAllowance();

  /** In arrival order. A set, so that a cancellation takes constant time. */
  final Set<GatePermit> waiters = new LinkedHashSet<>();

  int workerCount;

  /** The share of its recent requests that were refused on arrival. */
  double shedShare;

  /** Its share of the workers is proportional to this. */
  long weight = RANKED_WEIGHT;

  Partition(AdmissionController controller) {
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

  void recordDecision(boolean isShed) {
    shedShare += ((isShed ? 1 : 0) - shedShare) / SHED_SHARE_SAMPLES;
  }

  long getOldestWaitNanos(long nowNanos) {
    return waiters.isEmpty() ? 0 : nowNanos - getOldestWaiter().arrivalNanos;
  }

  boolean isIdle() {
    return workerCount == 0 && waiters.isEmpty();
  }

  GatePermit getOldestWaiter() {
    return waiters.iterator().next();
  }
}
