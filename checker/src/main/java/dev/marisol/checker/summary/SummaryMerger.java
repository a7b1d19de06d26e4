package dev.marisol.checker.summary;

import dev.marisol.checker.history.RiderHistoryFormat;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.HdrHistogram.AbstractHistogram;

/**
 * Writes the state of a {@link Mergeable} to a summary, or adds a summary to that state.
 *
 * <p>Both directions run the same {@link Mergeable#mergeSummary}, so they cannot disagree on the
 * layout. Each operation takes the caller's own value and returns the merged one. While a summary
 * is written, the other side is empty, and so the caller's state stays as it is.
 *
 * <p>A summary may come from another host. Every operation throws {@link IllegalArgumentException}
 * for a value that is out of its range.
 */
public abstract class SummaryMerger {
  /** The sum of this many, over all histories of a run, cannot overflow. */
  private static final long MAX_COUNT = 1L << 44;

  SummaryMerger() {}

  /** Returns the summary's values at this position, or none while {@code own} is written. */
  abstract long[] exchangeValues(Supplier<long[]> own);

  /** Returns the summary's texts at this position, or none while {@code own} is written. */
  public abstract List<String> exchangeTexts(List<String> own);

  /**
   * Returns the summary's values at this position, or none while {@code own} is written.
   *
   * @param maxima the inclusive bound of each field of a row; no value is negative
   */
  public final long[] exchangeRows(long[] own, long... maxima) {
    return exchangeRows(() -> own, maxima);
  }

  /**
   * The same for values that take time to list. {@code own} is called only while it is written: a
   * total grows with each summary, so listing it each time would take quadratic time.
   */
  public final long[] exchangeRows(Supplier<long[]> own, long... maxima) {
    long[] values = exchangeValues(own);
    checkRange("values after the last row", values.length % maxima.length, 0);
    for (int index = 0; index < values.length; ) {
      for (long maximum : maxima) {
        checkRange("value", values[index++], maximum);
      }
    }
    return values;
  }

  /** Returns the number of elements that the summary has of a list that follows. */
  public final int exchangeSize(int ownSize, int maxSize) {
    return (int)
        Arrays.stream(exchangeRows(new long[] {ownSize}, maxSize)).findAny().orElse(ownSize);
  }

  public final long addCount(long own) {
    return own + Arrays.stream(exchangeRows(new long[] {own}, MAX_COUNT)).sum();
  }

  public final long keepMaximum(long own) {
    return Arrays.stream(exchangeValues(() -> new long[] {own})).reduce(own, Math::max);
  }

  /** Adds to {@code own}, whose length is the same in every history. */
  public final void addCounts(long[] own) {
    long[] counts = exchangeRows(own, MAX_COUNT);
    checkRange("length", counts.length, own.length);
    for (int index = 0; index < counts.length; index++) {
      own[index] += counts[index];
    }
  }

  /** Adds to {@code own}, and returns it or a longer copy of at most {@code maxLength}. */
  public final int[] addCounts(int[] own, int maxLength) {
    long[] counts = exchangeRows(() -> removeTrailingZeros(own), Integer.MAX_VALUE);
    checkRange("length", counts.length, maxLength);
    int[] sums = IntArrays.ensureCapacity(own, counts.length);
    for (int index = 0; index < counts.length; index++) {
      sums[index] = (int) checkRange("sum", sums[index] + counts[index], Integer.MAX_VALUE);
    }
    return sums;
  }

  private static long[] removeTrailingZeros(int[] counts) {
    int length = counts.length;
    while (length > 0 && counts[length - 1] == 0) {
      length--;
    }
    return Arrays.stream(counts, 0, length).asLongStream().toArray();
  }

  public final void addCounts(Map<String, Long> own) {
    List<String> labels = exchangeTexts(List.copyOf(own.keySet()));
    long[] counts =
        exchangeRows(own.values().stream().mapToLong(Long::longValue).toArray(), MAX_COUNT);
    checkRange("labels without a count", labels.size() - counts.length, 0);
    for (int index = 0; index < counts.length; index++) {
      own.merge(labels.get(index), counts[index], Long::sum);
    }
  }

  /** Adds to {@code own}, a histogram of durations that resizes itself. */
  public final void addHistogram(AbstractHistogram own) {
    long[] rows =
        exchangeRows(() -> listBuckets(own), RiderHistoryFormat.MAX_TIME_NANOS, Integer.MAX_VALUE);
    for (int index = 0; index < rows.length; index += 2) {
      own.recordValueWithCount(rows[index], rows[index + 1]);
    }
  }

  /** Returns the lowest value and the count of each bucket that is not empty. */
  private static long[] listBuckets(AbstractHistogram histogram) {
    LongArrayList buckets = new LongArrayList();
    for (var bucket : histogram.recordedValues()) {
      buckets.add(histogram.lowestEquivalentValue(bucket.getValueIteratedTo()));
      buckets.add(bucket.getCountAtValueIteratedTo());
    }
    return buckets.toLongArray();
  }

  /** Returns {@code value}, which a summary gave, if it is from 0 to {@code maximum}. */
  public static long checkRange(String name, long value, long maximum) {
    if (value < 0 || value > maximum) {
      throw new IllegalArgumentException(name + " must be in [0, " + maximum + "], got " + value);
    }
    return value;
  }
}
