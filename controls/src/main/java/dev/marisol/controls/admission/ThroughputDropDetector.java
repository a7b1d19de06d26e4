package dev.marisol.controls.admission;

/**
 * Recognizes a gate that filled because contention lowered its throughput, and not because demand
 * rose or the service became slower at any concurrency. Not thread-safe.
 */
final class ThroughputDropDetector {
  private static final int HISTORY_COMPLETIONS = 256;
  private static final double LOW_CONCURRENCY_SHARE = 0.75;
  private static final double MAX_GAIN = StrictMath.log(0.8);

  private ThroughputSample recent = ThroughputSample.EMPTY;
  private ThroughputSample beforeSaturation = ThroughputSample.EMPTY;
  private ThroughputSample sinceSaturation = ThroughputSample.EMPTY;
  private long lastCompletionNanos;
  private double demandBeforeSaturation;

  /** The longest service time since saturation of a request that started well below the limit. */
  private long maxLowConcurrencyNanos;

  void recordCompletion(GatePermit permit, int limit, long nowNanos) {
    if (permit.startConcurrency <= LOW_CONCURRENCY_SHARE * limit) {
      maxLowConcurrencyNanos = Math.max(maxLowConcurrencyNanos, nowNanos - permit.startNanos);
    }
    long intervalNanos = recent.completionCount() == 0 ? 0 : nowNanos - lastCompletionNanos;
    ThroughputSample completion = new ThroughputSample(1, (double) intervalNanos);
    recent = recent.addSample(completion).limitCount(HISTORY_COMPLETIONS);
    sinceSaturation = sinceSaturation.addSample(completion);
    lastCompletionNanos = nowNanos;
  }

  void recordSaturation(double meanDemand) {
    demandBeforeSaturation = meanDemand;
    beforeSaturation = recent;
    maxLowConcurrencyNanos = 0;
    sinceSaturation = ThroughputSample.EMPTY;
  }

  /** Returns false too if half of {@code limit} could not have carried the earlier load. */
  boolean hasDropped(int limit) {
    double saturatedLatencyNanos =
        limit * sinceSaturation.durationNanos() / sinceSaturation.completionCount();
    return (double) maxLowConcurrencyNanos < LOW_CONCURRENCY_SHARE * saturatedLatencyNanos
        && 2 * demandBeforeSaturation <= limit
        && 4 * beforeSaturation.completionCount() >= HISTORY_COMPLETIONS
        && sinceSaturation.computeGain(beforeSaturation) < MAX_GAIN;
  }
}
