package dev.marisol.controls.admission;

/** The longest recent latency of a route. It decays exponentially. Not thread-safe. */
final class PeakLatency {
  private static final double DECAY_NANOS = 30e9;

  private long peakNanos;
  private long recordedNanos;

  void addSample(long latencyNanos, long nowNanos) {
    if (latencyNanos >= getNanos(nowNanos)) {
      peakNanos = latencyNanos;
      recordedNanos = nowNanos;
    }
  }

  /** Returns 0 before the first sample. */
  double getNanos(long nowNanos) {
    return peakNanos == 0
        ? 0
        : peakNanos * StrictMath.exp((recordedNanos - nowNanos) / DECAY_NANOS);
  }
}
