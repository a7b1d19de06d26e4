package dev.marisol.controls.admission;

import java.util.LinkedHashSet;
import java.util.Set;

/** The FIFO queue of one route of a gate. Guarded by the lock of its {@link GateQueue}. */
final class Partition {
  final AdmissionController controller;

  /** In arrival order. A set, so that a cancellation takes constant time. */
  final Set<GatePermit> waiters = new LinkedHashSet<>();

  int workerCount;

  Partition(AdmissionController controller) {
    this.controller = controller;
  }

  boolean isIdle() {
    return workerCount == 0 && waiters.isEmpty();
  }

  GatePermit getOldestWaiter() {
    return waiters.iterator().next();
  }
}
