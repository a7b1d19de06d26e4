package dev.marisol.checker.samples;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.history.Nanos;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** The samples of one metric of one node. A counter keeps rising across restarts of the node. */
public final class Series {
  /** A longer gap between two samples means that the node was stopped. */
  private static final long MAX_SAMPLE_GAP_NANOS = 2 * Nanos.SECOND;

  private final boolean counter;
  private final LongArrayList times = new LongArrayList();
  private final LongArrayList values = new LongArrayList();
  private long incarnation;
  private long offset;

  Series(boolean counter) {
    this.counter = counter;
  }

  /** Adds a sample, unless a later one exists already. */
  void addSample(long timeNanos, long sampleIncarnation, long value) {
    if (!times.isEmpty()) {
      if (timeNanos <= times.topLong()) {
        return;
      }
      if (counter && sampleIncarnation != incarnation) {
        offset = values.topLong();
      }
    }
    incarnation = sampleIncarnation;
    times.add(timeNanos);
    values.add(offset + value);
  }

  void discardBefore(long timeNanos) {
    int count = Math.max(0, findLatestIndex(timeNanos));
    times.removeElements(0, count);
    values.removeElements(0, count);
  }

  /** Returns whether the node was being sampled at {@code timeNanos}. */
  public boolean isSampledAt(long timeNanos) {
    int index = findLatestIndex(timeNanos);
    return index >= 0 && timeNanos - times.getLong(index) <= MAX_SAMPLE_GAP_NANOS;
  }

  /** Returns a gauge's latest value at {@code timeNanos}, or 0 while the node is stopped. */
  public long getLevel(long timeNanos) {
    return isSampledAt(timeNanos) ? values.getLong(findLatestIndex(timeNanos)) : 0;
  }

  /** Returns a gauge's highest value up to {@code timeNanos}, or 0 if it has none. */
  public long getMaximumUntil(long timeNanos) {
    return values.subList(0, findLatestIndex(timeNanos) + 1).longStream().max().orElse(0);
  }

  /** Returns whether a gauge was above 0 at some time in [fromNanos, toNanos]. */
  public boolean isEverPositive(long fromNanos, long toNanos) {
    for (int index = findLatestIndex(toNanos);
        index >= 0 && times.getLong(index) > fromNanos;
        index--) {
      if (values.getLong(index) > 0) {
        return true;
      }
    }
    return getLevel(fromNanos) > 0;
  }

  /** Returns a counter's increase, interpolated linearly between samples. */
  public double getIncrease(Interval interval) {
    return interpolateValue(interval.endNanos()) - interpolateValue(interval.startNanos());
  }

  private double interpolateValue(long timeNanos) {
    if (times.isEmpty()) {
      return 0;
    }
    int index = findLatestIndex(timeNanos);
    if (index < 0 || index == times.size() - 1) {
      return (double) values.getLong(Math.max(0, index));
    }
    long nextNanos = times.getLong(index + 1);
    long startNanos = Math.max(times.getLong(index), nextNanos - MAX_SAMPLE_GAP_NANOS);
    double share = Math.max(0, (double) (timeNanos - startNanos) / (nextNanos - startNanos));
    return values.getLong(index) + share * (values.getLong(index + 1) - values.getLong(index));
  }

  private int findLatestIndex(long timeNanos) {
    int index = LongArrays.binarySearch(times.elements(), 0, times.size(), timeNanos);
    return index >= 0 ? index : -index - 2;
  }
}
