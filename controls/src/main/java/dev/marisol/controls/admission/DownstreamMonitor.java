package dev.marisol.controls.admission;

/** Detects from its mean latency that the next server has slowed. Not thread-safe. */
final class DownstreamMonitor {
  private static final double RECENT_CALL_COUNT = 64;
  private static final double USUAL_CALL_COUNT = 256;

  private final long marginNanos;
  private double recentNanos;

  /** The mean latency while the caller has no queue. */
  private double usualNanos;

  DownstreamMonitor(long marginNanos) {
    this.marginNanos = marginNanos;
  }

  void recordCall(long latencyNanos, boolean isCallerQueueEmpty) {
    recentNanos += ((double) latencyNanos - recentNanos) / RECENT_CALL_COUNT;
    if (isCallerQueueEmpty) {
      usualNanos += ((double) latencyNanos - usualNanos) / USUAL_CALL_COUNT;
    }
  }

  boolean hasSlowed() {
    return recentNanos > 2 * usualNanos + (double) marginNanos;
  }
}
