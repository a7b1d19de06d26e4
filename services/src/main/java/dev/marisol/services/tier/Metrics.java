package dev.marisol.services.tier;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One node's metric values. Confined to its event loop. */
@SuppressWarnings(
    "EnumOrdinal") // The array is private, and an EnumMap would box on the request path.
public final class Metrics {
  private final long[] values = new long[Metric.values().length];
  private final @Nullable LongSupplier[] sources = new LongSupplier[values.length];

  /** The buckets of each counter that has a {@link LatencyMetric}. */
  private final long[] @Nullable [] buckets = new long[values.length][];

  public Metrics() {
    for (LatencyMetric latency : LatencyMetric.values()) {
      buckets[latency.getSum().ordinal()] = new long[LatencyMetric.BUCKET_COUNT];
    }
  }

  public void increment(Metric metric) {
    values[metric.ordinal()]++;
  }

  /**
   * If {@code metric} has a {@link LatencyMetric}, {@code amount} must be one request's duration.
   */
  public void add(Metric metric, long amount) {
    values[metric.ordinal()] += amount;
    long[] counts = buckets[metric.ordinal()];
    if (counts != null) {
      counts[LatencyMetric.findBucket(amount)]++;
    }
  }

  /** Makes {@code metric} read from {@code source}. */
  public void bind(Metric metric, LongSupplier source) {
    sources[metric.ordinal()] = source;
  }

  /** Adds {@code source} to what the counter {@code metric} reads from. */
  public void addSource(Metric metric, LongSupplier source) {
    LongSupplier previous = sources[metric.ordinal()];
    bind(metric, previous == null ? source : () -> previous.getAsLong() + source.getAsLong());
  }

  public long getValue(Metric metric) {
    LongSupplier source = sources[metric.ordinal()];
    return source == null ? values[metric.ordinal()] : source.getAsLong();
  }

  /** Returns the histograms. */
  public Map<LatencyMetric, LatencyMetric.Counts> readLatencies() {
    Map<LatencyMetric, LatencyMetric.Counts> latencies = new EnumMap<>(LatencyMetric.class);
    for (LatencyMetric latency : LatencyMetric.values()) {
      long[] counts = Objects.requireNonNull(buckets[latency.getSum().ordinal()]);
      latencies.put(
          latency,
          new LatencyMetric.Counts(
              Arrays.stream(counts).boxed().toList(), getValue(latency.getSum())));
    }
    return latencies;
  }

  /** Returns all values, in the order of {@link Metric#values()}. */
  public long[] takeSnapshot() {
    return Arrays.stream(Metric.values()).mapToLong(this::getValue).toArray();
  }
}
