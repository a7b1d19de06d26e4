package dev.marisol.checker.samples;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.IntervalSet;
import dev.marisol.checker.history.Nanos;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** The samples of one metric of one node. A counter keeps rising across restarts of the node. */
public final class Series {
  /** A longer gap between two samples means that the node was stopped. */
  private static final long MAX_SAMPLE_GAP_NANOS = 2 * Nanos.SECOND;

  private final boolean counter;
  private final PackedLongs times;
  private final PackedLongs values = new PackedLongs();
  private long incarnation;
  private long offset;

  Series(boolean counter) {
    this(counter, new PackedLongs());
  }

  /** Series that share {@code times} must each be given every sample, one sample after another. */
  Series(boolean counter, PackedLongs times) {
    this.counter = counter;
    this.times = times;
  }

  /** Adds a sample, unless a later one exists already. */
  void addSample(long timeNanos, long sampleIncarnation, long value) {
    boolean isFirst = values.getEndIndex() == 0;
    if (values.getEndIndex() == times.getEndIndex()) {
      if (!isFirst && timeNanos <= times.getLast()) {
        return;
      }
      times.add(timeNanos);
    }
    if (!isFirst && counter && sampleIncarnation != incarnation) {
      offset = values.getLast();
    }
    incarnation = sampleIncarnation;
    values.add(offset + value);
  }

  void discardBefore(long timeNanos) {
    int index = findLatestIndex(timeNanos);
    times.discardBefore(index);
    values.discardBefore(index);
  }

  /** Returns whether the node was being sampled at {@code timeNanos}. */
  public boolean isSampledAt(long timeNanos) {
    int index = findLatestIndex(timeNanos);
    return index >= 0 && timeNanos - times.get(index) <= MAX_SAMPLE_GAP_NANOS;
  }

  /** Returns a gauge's latest value at {@code timeNanos}, or 0 while the node is stopped. */
  public long getLevel(long timeNanos) {
    return isSampledAt(timeNanos) ? values.get(findLatestIndex(timeNanos)) : 0;
  }

  /** Returns a gauge's highest value up to {@code timeNanos}, or 0 if it has none. */
  public long getMaximumUntil(long timeNanos) {
    return IntStream.rangeClosed(times.getStartIndex(), findLatestIndex(timeNanos))
        .mapToLong(values::get)
        .max()
        .orElse(0);
  }

  /** Returns the times at which {@link #getLevel} is above 0. */
  public IntervalSet findPositiveTimes() {
    List<Interval> intervals = new ArrayList<>();
    for (int index = times.getStartIndex(); index < times.getEndIndex(); index++) {
      if (values.get(index) <= 0) {
        continue;
      }
      long startNanos = times.get(index);
      long nextNanos = index + 1 < times.getEndIndex() ? times.get(index + 1) : Long.MAX_VALUE;
      long endNanos = Math.min(nextNanos - 1, startNanos + MAX_SAMPLE_GAP_NANOS);
      int lastIndex = intervals.size() - 1;
      if (lastIndex >= 0 && intervals.get(lastIndex).endNanos() == startNanos - 1) {
        startNanos = intervals.remove(lastIndex).startNanos();
      }
      intervals.add(new Interval(startNanos, endNanos));
    }
    return new IntervalSet(intervals);
  }

  /** Returns a counter's increase, interpolated linearly between samples. */
  public double getIncrease(Interval interval) {
    return getIncrease(interval, Series::getLengthNanos);
  }

  /** The same, with the increase between two samples divided in proportion to {@code weight}. */
  public double getIncrease(Interval interval, ToDoubleFunction<Interval> weight) {
    if (times.getEndIndex() == 0) {
      return 0;
    }
    // Differences of 64-bit values stay right when a counter overflows.
    long baseValue =
        values.get(Math.max(times.getStartIndex(), findLatestIndex(interval.startNanos())));
    return interpolateValue(interval.endNanos(), baseValue, weight)
        - interpolateValue(interval.startNanos(), baseValue, weight);
  }

  private static double getLengthNanos(Interval interval) {
    return (double) (interval.endNanos() - interval.startNanos());
  }

  /** Returns the value at {@code timeNanos}, less {@code baseValue}. */
  private double interpolateValue(
      long timeNanos, long baseValue, ToDoubleFunction<Interval> weight) {
    int index = findLatestIndex(timeNanos);
    if (index < 0 || index == times.getEndIndex() - 1) {
      return (double) (values.get(Math.max(times.getStartIndex(), index)) - baseValue);
    }
    long nextNanos = times.get(index + 1);
    long startNanos = Math.max(times.get(index), nextNanos - MAX_SAMPLE_GAP_NANOS);
    Interval gap = new Interval(startNanos, nextNanos);
    Interval elapsed = new Interval(startNanos, Math.max(startNanos, timeNanos));
    double gapWeight = weight.applyAsDouble(gap);
    double share =
        gapWeight > 0
            ? weight.applyAsDouble(elapsed) / gapWeight
            : getLengthNanos(elapsed) / getLengthNanos(gap);
    return (double) (values.get(index) - baseValue)
        + share * (values.get(index + 1) - values.get(index));
  }

  /** Returns -1 if no sample is that early. */
  private int findLatestIndex(long timeNanos) {
    int latest = -1;
    int low = times.getStartIndex();
    int high = times.getEndIndex() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      if (times.get(middle) <= timeNanos) {
        latest = middle;
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return latest;
  }
}
