package dev.marisol.controls.retry;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;
import java.util.stream.LongStream;

/**
 * The rate to which a load is expected to return after a surge: the lower quartile of its last 120
 * busy seconds. After 10 s without a request it is measured anew. Not thread-safe.
 */
public final class BaselineRate {
  private static final long SAMPLE_NANOS = SECONDS.toNanos(1);
  private static final long MAX_IDLE_NANOS = SECONDS.toNanos(10);
  private static final int MIN_SAMPLE_COUNT = 3;
  private static final int MAX_SAMPLE_COUNT = 120;
  private static final int RECENT_SAMPLE_COUNT = 12;

  /** A greater rise is the start of a load, and the requests before it are no baseline. */
  private static final double MAX_SURGE_FACTOR = 100;

  private final NanoClock clock;
  private final double[] samples = new double[MAX_SAMPLE_COUNT];
  private long sampleCount;
  private long sampleStartNanos;
  private double sampleSum;
  private double rate = Double.POSITIVE_INFINITY;
  private double recentRate = Double.POSITIVE_INFINITY;

  /** Creates an estimate without samples. */
  public BaselineRate(NanoClock clock) {
    this.clock = clock;
    this.sampleStartNanos = clock.nanoTime() - 2 * MAX_IDLE_NANOS;
  }

  /** Counts one request that has {@code weight}. */
  public void recordRequest(double weight) {
    long nowNanos = clock.nanoTime();
    if (isIdle(nowNanos)) {
      sampleCount = 0;
      rate = Double.POSITIVE_INFINITY;
      recentRate = Double.POSITIVE_INFINITY;
      startSample(nowNanos);
    } else if (nowNanos - sampleStartNanos >= SAMPLE_NANOS) {
      samples[(int) (sampleCount++ % MAX_SAMPLE_COUNT)] = sampleSum;
      if (sampleCount >= MIN_SAMPLE_COUNT) {
        double latestRate = sortLatestSamples(MIN_SAMPLE_COUNT, 0)[MIN_SAMPLE_COUNT / 2];
        rate = computeLowerQuartile(MAX_SAMPLE_COUNT, latestRate / MAX_SURGE_FACTOR);
        recentRate = computeLowerQuartile(RECENT_SAMPLE_COUNT, latestRate / MAX_SURGE_FACTOR);
      }
      startSample(nowNanos);
    }
    sampleSum += weight;
  }

  /** Returns the weight per second, or infinity until the load has lasted three seconds. */
  public double getRate() {
    return isIdle(clock.nanoTime()) ? Double.POSITIVE_INFINITY : rate;
  }

  /**
   * Returns the same over the last 12 busy seconds, so a higher rate counts once it has lasted 9 s.
   */
  double getRecentRate() {
    return isIdle(clock.nanoTime()) ? Double.POSITIVE_INFINITY : recentRate;
  }

  private double computeLowerQuartile(int maxCount, double minSample) {
    double[] sorted = sortLatestSamples(maxCount, minSample);
    return sorted[sorted.length / 4];
  }

  private double[] sortLatestSamples(int maxCount, double minSample) {
    return LongStream.range(Math.max(0, sampleCount - maxCount), sampleCount)
        .mapToDouble(index -> samples[(int) (index % MAX_SAMPLE_COUNT)])
        .filter(sample -> sample >= minSample)
        .sorted()
        .toArray();
  }

  private boolean isIdle(long nowNanos) {
    return nowNanos - sampleStartNanos > SAMPLE_NANOS + MAX_IDLE_NANOS;
  }

  private void startSample(long nowNanos) {
    sampleStartNanos = nowNanos;
    sampleSum = 0;
  }
}
