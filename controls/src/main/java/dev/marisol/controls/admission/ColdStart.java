package dev.marisol.controls.admission;

/**
 * Bounds what enters a cold server that has no bounded thread pool. A new JVM can take most of a
 * second for its first answer, and admits thousands of requests before there is anything to
 * measure. If 256 requests run before as many have ended, and requests wait 10 ms for a thread,
 * further ones wait for completions. That happens once, and lasts 2 s. The gate's lock guards it.
 */
final class ColdStart {
  private static final int MAX_RUNNING_COUNT = 256;
  private static final long MIN_SERVER_QUEUE_NANOS = 10_000_000;
  private static final long DURATION_NANOS = 2_000_000_000;

  private long endedCount;
  private boolean hasBegun;
  private long endNanos;

  void recordArrival(AdmissionRequest request, int runningCount, long nowNanos) {
    // A thread pool bounds a server already, and waiting requests would use up its threads.
    if (!hasBegun
        && endedCount < MAX_RUNNING_COUNT
        && runningCount >= MAX_RUNNING_COUNT
        && request.busyThreadShare() == 0
        && request.serverQueueNanos() >= MIN_SERVER_QUEUE_NANOS) {
      hasBegun = true;
      endNanos = nowNanos + DURATION_NANOS;
    }
  }

  void recordEnd() {
    endedCount++;
  }

  /** Returns whether the next request must wait. Each ended request raises the bound by one. */
  boolean isHolding(int runningCount, long nowNanos) {
    return hasBegun && nowNanos - endNanos < 0 && runningCount >= MAX_RUNNING_COUNT + endedCount;
  }
}
