package dev.marisol.checker.traffic;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.history.RiderHistoryFormat;
import dev.marisol.checker.summary.SummaryMerger;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Counts occurrences in each 100 ms of the run. */
public final class BinnedCounter {
  public static final long BIN_NANOS = 100 * Nanos.MILLISECOND;

  private int[] counts = {};

  /** Returns the index of the bin that holds {@code timeNanos}. */
  public static int toBin(long timeNanos) {
    return (int) (timeNanos / BIN_NANOS);
  }

  public void increment(long timeNanos) {
    add(timeNanos, 1);
  }

  public void add(long timeNanos, int count) {
    int bin = toBin(timeNanos);
    if (bin >= counts.length) {
      counts = IntArrays.grow(counts, bin + 1);
    }
    counts[bin] += count;
  }

  public void mergeSummary(SummaryMerger merger) {
    counts = merger.addCounts(counts, toBin(RiderHistoryFormat.MAX_TIME_NANOS) + 1);
  }

  /** Returns the sum of both counters. */
  public BinnedCounter plus(BinnedCounter other) {
    BinnedCounter sum = new BinnedCounter();
    sum.counts = Arrays.copyOf(counts, Math.max(counts.length, other.counts.length));
    for (int bin = 0; bin < other.counts.length; bin++) {
      sum.counts[bin] += other.counts[bin];
    }
    return sum;
  }

  /** Returns a copy times {@code factor}. Each bin's rounding error is carried to the next. */
  public BinnedCounter multiply(double factor) {
    BinnedCounter product = new BinnedCounter();
    product.counts = new int[counts.length];
    double remainder = 0;
    for (int bin = 0; bin < counts.length; bin++) {
      remainder += factor * counts[bin];
      product.counts[bin] = (int) remainder;
      remainder -= product.counts[bin];
    }
    return product;
  }

  /** Returns the count in the bins from {@code startBin} up to {@code endBin}. */
  public long sumBins(int startBin, int endBin) {
    long sum = 0;
    for (int bin = Math.max(0, startBin); bin < Math.min(endBin, counts.length); bin++) {
      sum += counts[bin];
    }
    return sum;
  }

  /** Returns the count in {@code interval}, whose bounds are rounded down to a bin's start. */
  public long sumInterval(Interval interval) {
    return sumBins(toBin(interval.startNanos()), toBin(interval.endNanos()));
  }

  /** Returns the count in {@code interval}, taking each bin's count as evenly spread. */
  public double estimateCount(Interval interval) {
    double count = 0;
    for (int bin = toBin(interval.startNanos()); bin <= toBin(interval.endNanos()); bin++) {
      long overlapNanos =
          Math.min(interval.endNanos(), (bin + 1) * BIN_NANOS)
              - Math.max(interval.startNanos(), bin * BIN_NANOS);
      count += (double) sumBins(bin, bin + 1) * (double) overlapNanos / BIN_NANOS;
    }
    return count;
  }

  public long sumAll() {
    return Arrays.stream(counts).asLongStream().sum();
  }

  /** Returns the count per second in the bins that {@link #sumInterval} adds up. */
  public double getRate(Interval interval) {
    int binCount = toBin(interval.endNanos()) - toBin(interval.startNanos());
    return sumInterval(interval) / Nanos.toSeconds((double) binCount * BIN_NANOS);
  }
}
