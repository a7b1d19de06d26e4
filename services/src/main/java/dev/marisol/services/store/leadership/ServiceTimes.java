package dev.marisol.services.store.leadership;

import dev.marisol.controls.NanoClock;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** The recent service times of one kind of query on a leader, unfinished services included. */
final class ServiceTimes {
  private static final int MAX_SERVICE_COUNT = 512;
  private static final int BASELINE_BATCH_SIZE = 64;
  private static final int MAX_VARIANCE_WEIGHT = 2048;
  private static final double MIN_RATIO = 1.5;
  private static final double STANDARD_ERROR_COUNT = 4;

  private final NanoClock clock;
  private final ArrayDeque<Service> newestFirst = new ArrayDeque<>();
  private final long[] batch = new long[BASELINE_BATCH_SIZE];
  private long finishedCount;
  private long baselineNanos;
  private double lastLogarithm;

  /** Of the logarithm, and from successive differences, so that a slowdown does not raise it. */
  private double variance = 1;

  /** One query's time on a worker. */
  private final class Service {
    private static final long UNFINISHED = -1;

    private final long startNanos = clock.nanoTime();
    private long durationNanos = UNFINISHED;

    void finish(long serviceNanos) {
      durationNanos = serviceNanos;
      recordDuration(serviceNanos);
    }
  }

  ServiceTimes(NanoClock clock) {
    this.clock = clock;
  }

  /** Returns the consumer of the finished service's nanoseconds. */
  LongConsumer startService() {
    if (newestFirst.size() == MAX_SERVICE_COUNT) {
      newestFirst.removeLast();
    }
    newestFirst.addFirst(new Service());
    return newestFirst.getFirst()::finish;
  }

  /** Returns the lowest typical service time that any replica has shown, or 0 if none is known. */
  long getBaselineNanos() {
    return baselineNanos;
  }

  void lowerBaseline(long typicalNanos) {
    baselineNanos = baselineNanos == 0 ? typicalNanos : Math.min(baselineNanos, typicalNanos);
  }

  /** Returns the ratio between two windows of {@code windowSize} that chance does not explain. */
  double getSignificantRatio(int windowSize) {
    // A small window is far from normally distributed, so it needs a wider margin.
    double standardErrorCount = STANDARD_ERROR_COUNT * (1 + 2.0 / windowSize);
    return MIN_RATIO * StrictMath.exp(standardErrorCount * Math.sqrt(2 * variance / windowSize));
  }

  boolean exceedsThreshold(double thresholdNanos, int windowSize) {
    return exceedsThreshold(thresholdNanos, windowSize, Long.MAX_VALUE);
  }

  /**
   * Returns whether all, or two more than half, of the newest {@code windowSize} services have
   * taken longer than {@code thresholdNanos}. It skips those that ended over {@code maxAgeNanos}
   * ago, and those that may yet end within the threshold.
   */
  boolean exceedsThreshold(double thresholdNanos, int windowSize, long maxAgeNanos) {
    long nowNanos = clock.nanoTime();
    int serviceCount = 0;
    int slowCount = 0;
    for (Service service : newestFirst) {
      long elapsedNanos = nowNanos - service.startNanos;
      boolean isFinished = service.durationNanos != Service.UNFINISHED;
      boolean isSlow = (isFinished ? service.durationNanos : elapsedNanos) > thresholdNanos;
      if (isFinished ? elapsedNanos - service.durationNanos <= maxAgeNanos : isSlow) {
        slowCount += isSlow ? 1 : 0;
        if (++serviceCount == windowSize) {
          return slowCount >= Math.min(windowSize, windowSize / 2 + 2);
        }
      }
    }
    return false;
  }

  private void recordDuration(long serviceNanos) {
    double logarithm = StrictMath.log1p((double) serviceNanos);
    if (finishedCount > 0) {
      double difference = logarithm - lastLogarithm;
      variance +=
          (difference * difference / 2 - variance)
              / (double) Math.min(finishedCount + 1, MAX_VARIANCE_WEIGHT);
    }
    lastLogarithm = logarithm;
    batch[(int) (finishedCount++ % BASELINE_BATCH_SIZE)] = serviceNanos;
    if (finishedCount % BASELINE_BATCH_SIZE == 0) {
      Arrays.sort(batch);
      lowerBaseline(batch[BASELINE_BATCH_SIZE / 2]);
    }
  }
}
