package dev.marisol.services.tier;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.List;
import java.util.stream.IntStream;

/** A histogram of the durations that are added to one counter. Only Prometheus reads it. */
public enum LatencyMetric {
  RIDER_ANSWER_LATENCY(Metric.RIDER_ANSWER_NANOS, "The time that a gateway took for an answer."),
  RIDER_FAILURE_LATENCY(Metric.RIDER_FAILURE_NANOS, "The time that a gateway took for a failure."),
  QUEUE_LATENCY(Metric.QUEUE_DELAY_NANOS, "The time that a served request waited for a worker.");

  /** The inclusive upper bounds of all buckets but the last, which has none. */
  private static final long[] BOUNDS_MICROS = {
    500,
    1000,
    2500,
    5000,
    10_000,
    25_000,
    50_000,
    100_000,
    250_000,
    500_000,
    1_000_000,
    2_500_000,
    5_000_000,
    10_000_000,
    30_000_000
  };

  static final int BUCKET_COUNT = BOUNDS_MICROS.length + 1;

  private final Metric sum;
  private final String description;

  /** The durations in each bucket, and their sum. */
  public record Counts(List<Long> bucketCounts, long sumNanos) {
    /** Returns the counts of both together. */
    public Counts addCounts(Counts other) {
      return new Counts(
          IntStream.range(0, BUCKET_COUNT)
              .mapToObj(index -> bucketCounts.get(index) + other.bucketCounts.get(index))
              .toList(),
          sumNanos + other.sumNanos);
    }
  }

  LatencyMetric(Metric sum, String description) {
    this.sum = sum;
    this.description = description;
  }

  Metric getSum() {
    return sum;
  }

  public String getDescription() {
    return description;
  }

  /** Returns the upper bound of each bucket. The last is infinite. */
  public static List<Double> listBoundsSeconds() {
    return IntStream.range(0, BUCKET_COUNT)
        .mapToObj(
            index ->
                index < BOUNDS_MICROS.length
                    ? BOUNDS_MICROS[index] / 1e6
                    : Double.POSITIVE_INFINITY)
        .toList();
  }

  static int findBucket(long nanos) {
    int index = 0;
    while (index < BOUNDS_MICROS.length && nanos > MICROSECONDS.toNanos(BOUNDS_MICROS[index])) {
      index++;
    }
    return index;
  }
}
