package dev.marisol.controls.admission;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How much slower one group of requests was than another. Requests are compared only within their
 * route, so a different mix of routes is no difference. It is a t-test with a fixed effect for each
 * route.
 *
 * @param highMeanNanos the mean latency of the group that is expected to be slower
 * @param differenceNanos how much lower the latency of the other group is
 * @param errorNanos the standard error of that difference, or infinity with too few requests
 */
record LatencyComparison(double highMeanNanos, double differenceNanos, double errorNanos) {
  /** Two groups of six requests of one route have this weight. */
  private static final double MIN_WEIGHT = 3;

  /** Halving an internal queue halves the latency. A smaller fall than this share is not that. */
  private static final double MIN_FALL_SHARE = 0.2;

  /** The count and the sum of the latencies in both groups, the slower first, of one route. */
  private static final class RouteSums {
    final int[] counts = new int[2];
    final double[] sums = new double[2];
  }

  /**
   * Compares {@code high} with {@code low}. Latencies are capped at {@code capNanos}, so that the
   * result does not wait for the slowest request. Each request of {@code low} must have started at
   * least that long ago. One of {@code high} that still runs counts with its age.
   */
  static LatencyComparison compareGroups(List<Sample> high, List<Sample> low, double capNanos) {
    Map<RouteLoad, RouteSums> routes = new LinkedHashMap<>();
    double residual = 0;
    for (int group = 0; group < 2; group++) {
      for (Sample sample : group == 0 ? high : low) {
        double latencyNanos =
            sample.outcome.isFailure() ? capNanos : Math.min(capNanos, (double) sample.activeNanos);
        RouteSums route = routes.computeIfAbsent(sample.route, unused -> new RouteSums());
        route.counts[group]++;
        route.sums[group] += latencyNanos;
        residual += square(latencyNanos);
      }
    }
    double highSum = 0;
    double totalWeight = 0;
    double weightedDifference = 0;
    for (RouteSums route : routes.values()) {
      int count = route.counts[0] + route.counts[1];
      double weight = (double) route.counts[0] * route.counts[1] / count;
      highSum += route.sums[0];
      residual -= square(route.sums[0] + route.sums[1]) / count;
      if (weight > 0) {
        totalWeight += weight;
        weightedDifference +=
            weight * (route.sums[0] / route.counts[0] - route.sums[1] / route.counts[1]);
      }
    }
    int freedomDegrees = high.size() + low.size() - routes.size() - 1;
    if (totalWeight < MIN_WEIGHT || freedomDegrees < 1) {
      return new LatencyComparison(0, 0, Double.POSITIVE_INFINITY);
    }
    double difference = weightedDifference / totalWeight;
    double variance = Math.max(0, residual - totalWeight * square(difference)) / freedomDegrees;
    // The last factor approximates the wider tails of Student's distribution.
    double error = Math.sqrt(variance / totalWeight) * (1 + 4.0 / freedomDegrees);
    return new LatencyComparison(highSum / high.size(), difference, error);
  }

  /**
   * Returns the mean of {@code samples} in which each latency is its own weight. If most requests
   * are cache hits, that is the latency of the misses.
   */
  static double computeTypicalNanos(List<Sample> samples) {
    return samples.stream().mapToDouble(sample -> square((double) sample.activeNanos)).sum()
        / Math.max(1, samples.stream().mapToDouble(sample -> (double) sample.activeNanos).sum());
  }

  /**
   * Returns whether the second group was faster, by at least {@code errorCount} standard errors.
   */
  boolean hasFallen(double errorCount) {
    return differenceNanos > Math.max(MIN_FALL_SHARE * highMeanNanos, errorCount * errorNanos);
  }

  /** Returns whether enough is known to exclude a fall. */
  boolean excludesFall() {
    return differenceNanos + 2 * errorNanos < 2 * MIN_FALL_SHARE * highMeanNanos
        && differenceNanos < MIN_FALL_SHARE * highMeanNanos;
  }

  private static double square(double value) {
    return value * value;
  }
}
