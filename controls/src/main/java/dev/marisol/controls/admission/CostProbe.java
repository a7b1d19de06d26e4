package dev.marisol.controls.admission;

import dev.marisol.controls.NanoClock;

/**
 * Decides when to measure one kind of work whose estimated cost has shed all of it. The other kind
 * may keep the workers busy, and cannot correct that estimate. Not thread-safe.
 */
final class CostProbe {
  /** How long every request must have been shed, so that a few short deadlines cause no probe. */
  private static final long FIRST_DELAY_NANOS = 1_000_000_000;

  /** Of the workers' time. */
  private static final double MAX_SHARE = 0.1;

  private final QueueTracker queue;
  private final boolean isCritical;
  private final NanoClock clock;

  private boolean isShedding;
  private long dueNanos;

  CostProbe(QueueTracker queue, boolean isCritical, NanoClock clock) {
    this.queue = queue;
    this.isCritical = isCritical;
    this.clock = clock;
  }

  void recordAdmission() {
    isShedding = false;
  }

  /** Notes a request whose deadline is unreachable, and returns whether to measure it. */
  boolean tryStartProbe() {
    long nowNanos = clock.nanoTime();
    if (!isShedding) {
      isShedding = true;
      dueNanos = nowNanos + FIRST_DELAY_NANOS;
    }
    if (nowNanos - dueNanos < 0 || queue.hasRequests(isCritical)) {
      return false;
    }
    dueNanos =
        nowNanos + Math.min(FIRST_DELAY_NANOS, (long) (queue.getPoolNanos(isCritical) / MAX_SHARE));
    queue.discountCostRatio();
    return true;
  }
}
