package dev.marisol.controls.admission;

/**
 * Measures the concurrency that a failing route can use, while its queue drains. Late successes
 * show the service's throughput, and the probes at the end show its latency without that queue. By
 * Little's law their product is the concurrency. For example, a pool that ends 17 late queries a
 * second, and then answers probes in 0.6 s, has 10 connections. The gate's lock guards it.
 */
final class DrainMeter {
  private long startNanos;
  private int successCount;
  private long minLatencyNanos = Long.MAX_VALUE;

  /** Begins a measurement, when the route's breaker opens. */
  void reset(long nowNanos) {
    startNanos = nowNanos;
    successCount = 0;
    minLatencyNanos = Long.MAX_VALUE;
  }

  void recordSuccess(Sample sample) {
    successCount++;
    minLatencyNanos = Math.min(minLatencyNanos, sample.activeNanos);
  }

  /** Returns a lower bound, since it takes the mean throughput and the shortest latency. */
  double estimateConcurrency(long nowNanos) {
    return (double) successCount * minLatencyNanos / Math.max(1, nowNanos - startNanos);
  }
}
