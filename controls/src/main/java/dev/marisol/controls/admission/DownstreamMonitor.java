package dev.marisol.controls.admission;

/**
 * Detects that the next server is overloaded, from the mean latency and the refused share of recent
 * calls. One slow or refused call is no evidence. Not thread-safe.
 */
final class DownstreamMonitor {
  private static final double RECENT_CALL_COUNT = 64;
  private static final double USUAL_CALL_COUNT = 256;
  private static final double MAX_REFUSED_SHARE = 0.05;

  private final long marginNanos;
  private double recentNanos;
  private double refusedShare;

  /** The mean latency while the caller has no queue. */
  private double usualNanos;

  DownstreamMonitor(long marginNanos) {
    this.marginNanos = marginNanos;
  }

  void recordCall(long latencyNanos, boolean wasRefused, boolean isCallerQueueEmpty) {
    recentNanos += ((double) latencyNanos - recentNanos) / RECENT_CALL_COUNT;
    refusedShare += ((wasRefused ? 1 : 0) - refusedShare) / RECENT_CALL_COUNT;
    if (isCallerQueueEmpty) {
      usualNanos += ((double) latencyNanos - usualNanos) / USUAL_CALL_COUNT;
    }
  }

  boolean isOverloaded() {
    return refusedShare > MAX_REFUSED_SHARE || recentNanos > 2 * usualNanos + (double) marginNanos;
  }
}
