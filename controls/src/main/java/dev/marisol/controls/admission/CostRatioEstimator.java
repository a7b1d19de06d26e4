package dev.marisol.controls.admission;

import org.jspecify.annotations.Nullable;

/**
 * How many times longer critical work holds a worker than other work. It compares requests of the
 * two kinds that started one after the other, so that neither a slowdown nor a change of their mix
 * affects it. Not thread-safe.
 */
final class CostRatioEstimator {
  private static final int MAX_PAIR_COUNT = 256;

  /** Probes are few, so each one halves the weight of the earlier pairs, down to this count. */
  private static final int MIN_PAIR_COUNT = 8;

  /** A longer pair is scaled down to this many times the mean pair, which keeps its own ratio. */
  private static final double MAX_PAIR_WEIGHT = 4;

  /** One service, linked to the adjacent ones of the other kind until it ends. */
  static final class Sample {
    private final boolean isCritical;
    private @Nullable Sample previous;
    private @Nullable Sample next;

    /** 0 until the service ends. */
    private double serviceNanos;

    private Sample(boolean isCritical) {
      this.isCritical = isCritical;
    }
  }

  /**
   * Pairs of equal cost that are assumed at the start, against the noise of the first real ones.
   */
  private int pairCount = 2;

  private double criticalMeanNanos;
  private double otherMeanNanos;
  private @Nullable Sample lastSample;

  double getRatio() {
    return otherMeanNanos == 0 ? 1 : criticalMeanNanos / otherMeanNanos;
  }

  Sample startSample(boolean isCritical) {
    Sample sample = new Sample(isCritical);
    if (lastSample != null && lastSample.isCritical != isCritical) {
      sample.previous = lastSample;
      lastSample.next = lastSample.serviceNanos == 0 ? sample : null;
    }
    lastSample = sample;
    return sample;
  }

  /** {@code serviceNanos} is positive, or negative for a service that is not to be measured. */
  void endSample(Sample sample, double serviceNanos) {
    sample.serviceNanos = serviceNanos;
    addPair(sample, sample.previous);
    addPair(sample, sample.next);
    sample.previous = null;
    sample.next = null;
  }

  void discountEarlierPairs() {
    pairCount = Math.min(pairCount, Math.max(MIN_PAIR_COUNT, pairCount / 2));
  }

  private void addPair(Sample sample, @Nullable Sample adjacent) {
    if (adjacent == null || sample.serviceNanos <= 0 || adjacent.serviceNanos <= 0) {
      return;
    }
    double pairNanos = sample.serviceNanos + adjacent.serviceNanos;
    if (otherMeanNanos == 0) {
      criticalMeanNanos = pairNanos / 2;
      otherMeanNanos = pairNanos / 2;
    }
    double scale = Math.min(1, MAX_PAIR_WEIGHT * (criticalMeanNanos + otherMeanNanos) / pairNanos);
    double criticalNanos = (sample.isCritical ? sample : adjacent).serviceNanos;
    pairCount = Math.min(pairCount + 1, MAX_PAIR_COUNT);
    criticalMeanNanos += (scale * criticalNanos - criticalMeanNanos) / pairCount;
    otherMeanNanos += (scale * (pairNanos - criticalNanos) - otherMeanNanos) / pairCount;
  }
}
