package dev.marisol.services.tier;

import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One node's metric values. Confined to its event loop. */
@SuppressWarnings(
    "EnumOrdinal") // The array is private, and an EnumMap would box on the request path.
public final class Metrics {
  private final long[] values = new long[Metric.values().length];
  private final @Nullable LongSupplier[] sources = new LongSupplier[values.length];

  public void increment(Metric metric) {
    values[metric.ordinal()]++;
  }

  public void add(Metric metric, long amount) {
    values[metric.ordinal()] += amount;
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

  /** Returns all values, in the order of {@link Metric#values()}. */
  public long[] takeSnapshot() {
    return Arrays.stream(Metric.values()).mapToLong(this::getValue).toArray();
  }
}
