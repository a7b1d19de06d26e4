package dev.marisol.testbed.report;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.testbed.load.RiderSample;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What the riders of a live chain's own load have seen, by second. Not thread-safe. */
final class RiderTimeline {
  private final NavigableMap<Long, List<RiderSample>> samplesBySecond = new TreeMap<>();

  void addSample(RiderSample sample) {
    samplesBySecond.computeIfAbsent(sample.second(), second -> new ArrayList<>()).add(sample);
  }

  void discardBefore(long second) {
    samplesBySecond.headMap(second).clear();
  }

  /** Adds the figures from {@code startSecond} up to {@code endSecond}, if riders were active. */
  void addFigures(Figures figures, long startSecond, long endSecond) {
    Collection<List<RiderSample>> seconds = samplesBySecond.subMap(startSecond, endSecond).values();
    Map<Long, Long> answerCountsByMicros = new TreeMap<>();
    long requestCount = 0;
    long lostCount = 0;
    for (RiderSample sample : seconds.stream().flatMap(List::stream).toList()) {
      requestCount += sample.requestCount();
      lostCount += sample.lostCount();
      sample
          .answerCountsByMicros()
          .forEach((micros, count) -> answerCountsByMicros.merge(micros, count, Long::sum));
    }
    long answerCount = answerCountsByMicros.values().stream().mapToLong(Long::longValue).sum();
    long decidedCount = answerCount + lostCount;
    if (requestCount + decidedCount == 0) {
      return;
    }
    double secondCount = (double) (endSecond - startSecond);
    figures.put(Figure.REQUEST_RATE, (double) requestCount / secondCount);
    figures.put(Figure.LOST_RATE, (double) lostCount / secondCount);
    figures.put(Figure.GOODPUT, (double) answerCount / (double) decidedCount);
    figures.putPercentile(
        Figure.P50_LATENCY_MS, findPercentileMillis(50, answerCountsByMicros, decidedCount));
    figures.putPercentile(
        Figure.P99_LATENCY_MS, findPercentileMillis(99, answerCountsByMicros, decidedCount));
    figures.put(
        Figure.ANSWER_P99_LATENCY_MS, findPercentileMillis(99, answerCountsByMicros, answerCount));
  }

  /** Those of the {@code requestCount} requests that have no answer are slower than all others. */
  private static double findPercentileMillis(
      int percentile, Map<Long, Long> ascendingCountsByMicros, long requestCount) {
    long remainingCount = (percentile * requestCount + 99) / 100;
    for (Map.Entry<Long, Long> bucket : ascendingCountsByMicros.entrySet()) {
      remainingCount -= bucket.getValue();
      if (remainingCount <= 0) {
        return (double) bucket.getKey() / 1000;
      }
    }
    return requestCount == 0 ? Double.NaN : Double.POSITIVE_INFINITY;
  }
}
