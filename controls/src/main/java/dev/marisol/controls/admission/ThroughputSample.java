package dev.marisol.controls.admission;

/** The completions of one or more batches at one concurrency limit. Immutable. */
record ThroughputSample(double completionCount, double durationNanos) {
  static final ThroughputSample EMPTY = new ThroughputSample(0, 0);

  ThroughputSample addSample(ThroughputSample other) {
    return new ThroughputSample(
        completionCount + other.completionCount, durationNanos + other.durationNanos);
  }

  /** Returns a sample of the same throughput that weighs at most {@code maxCount} completions. */
  ThroughputSample limitCount(double maxCount) {
    return completionCount <= maxCount
        ? this
        : new ThroughputSample(maxCount, durationNanos * maxCount / completionCount);
  }

  /** Returns the logarithm of this throughput over that of {@code baseline}. */
  double computeGain(ThroughputSample baseline) {
    return StrictMath.log(
        completionCount / durationNanos * baseline.durationNanos / baseline.completionCount);
  }

  /** Returns the variance that {@link #computeGain} has if completions are a Poisson process. */
  double computePoissonVariance(ThroughputSample baseline) {
    return 1 / completionCount + 1 / baseline.completionCount;
  }
}
