package dev.marisol.controls.admission;

/**
 * Tells a gate that filled because its throughput fell from one that filled because demand rose.
 * Not thread-safe.
 */
final class ThroughputDropDetector {
  private static final int HISTORY_COMPLETIONS = 256;
  private static final double MAX_GAIN = StrictMath.log(0.8);

  private ThroughputSample recent = ThroughputSample.EMPTY;
  private ThroughputSample beforeSaturation = ThroughputSample.EMPTY;
  private ThroughputSample sinceSaturation = ThroughputSample.EMPTY;
  private long lastCompletionNanos;

  void recordCompletion(long nowNanos) {
    long intervalNanos = recent.completionCount() == 0 ? 0 : nowNanos - lastCompletionNanos;
    ThroughputSample completion = new ThroughputSample(1, (double) intervalNanos);
    recent = recent.addSample(completion).limitCount(HISTORY_COMPLETIONS);
    sinceSaturation = sinceSaturation.addSample(completion);
    lastCompletionNanos = nowNanos;
  }

  void recordSaturation() {
    beforeSaturation = recent;
    sinceSaturation = ThroughputSample.EMPTY;
  }

  boolean hasDropped() {
    return 4 * beforeSaturation.completionCount() >= HISTORY_COMPLETIONS
        && sinceSaturation.computeGain(beforeSaturation) < MAX_GAIN;
  }
}
