package dev.marisol.controls.admission;

import dev.marisol.controls.admission.Sample.Outcome;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tests whether one group of requests is faster than another. It assumes no distribution, and needs
 * no request to have ended in the slower group.
 *
 * <p>For several ages, it takes the requests that started at least that long ago, and counts how
 * many of each group ended by that age. The <em>evidence</em> is the highest log likelihood ratio
 * against equal shares, as in Fisher's exact test. Without a difference, it exceeds x with a
 * probability of about e<sup>-x</sup>. Eight requests that all end before eight others give 9.
 *
 * @param ratio how many times faster the first group must be
 * @param slope a latency that rises by this much per unit of start time counts as constant
 * @param isByRoute whether only requests of the same route are compared, so that a different mix of
 *     routes is no evidence
 */
record LatencyComparison(double ratio, double slope, boolean isByRoute) {
  /** The alternatives: by what factor the odds of having ended are higher in the fast group. */
  private static final double[] ODDS_RATIOS = {3, 20, 1000};

  private static final int AGE_COUNT = 8;

  /**
   * A request's latency, which is infinite unless it succeeded, and the age up to which that is
   * known.
   */
  private record Entry(boolean isFast, double latencyNanos, double knownNanos) {}

  /** Returns the evidence that {@code fast} is faster than {@code slow}. */
  double computeEvidence(List<Sample> fast, List<Sample> slow, long nowNanos) {
    Map<Object, List<Entry>> strata = new LinkedHashMap<>();
    List<Double> ages = new ArrayList<>();
    for (List<Sample> samples : List.of(fast, slow)) {
      boolean isFast = samples == fast;
      for (Sample sample : samples) {
        double trendNanos = slope * (sample.startNanos - nowNanos);
        double activeNanos = (isFast ? ratio : 1) * sample.activeNanos - trendNanos;
        double ageNanos = (isFast ? ratio : 1) * (nowNanos - sample.startNanos) - trendNanos;
        boolean hasSucceeded = sample.outcome == Outcome.SUCCESS;
        strata
            .computeIfAbsent(isByRoute ? sample.route : this, unused -> new ArrayList<>())
            .add(
                new Entry(
                    isFast,
                    hasSucceeded ? activeNanos : Double.POSITIVE_INFINITY,
                    sample.outcome == Outcome.PENDING ? activeNanos : ageNanos));
        if (isFast && hasSucceeded) {
          ages.add(activeNanos);
        }
      }
    }
    ages.sort(null);
    double evidence = 0;
    for (int index = ages.size() - 1; index >= 0; index -= 1 + ages.size() / AGE_COUNT) {
      evidence = Math.max(evidence, computeEvidenceAt(strata.values(), ages.get(index)));
    }
    return evidence;
  }

  private static double computeEvidenceAt(Collection<List<Entry>> strata, double ageNanos) {
    double[] evidence = new double[ODDS_RATIOS.length];
    for (List<Entry> stratum : strata) {
      // The fast group's ended and running requests, and then the slow group's.
      int[] table = new int[4];
      for (Entry entry : stratum) {
        table[(entry.isFast ? 0 : 2) + (entry.latencyNanos <= ageNanos ? 0 : 1)] +=
            entry.knownNanos >= ageNanos ? 1 : 0;
      }
      double nullWeight = sumTableWeights(table, 1);
      for (int index = 0; index < evidence.length; index++) {
        evidence[index] += StrictMath.log(nullWeight / sumTableWeights(table, ODDS_RATIOS[index]));
      }
    }
    return Math.max(evidence[0], Math.max(evidence[1], evidence[2]));
  }

  /** Returns 1 over the probability of {@code table} among the tables with the same margins. */
  private static double sumTableWeights(int[] table, double oddsRatio) {
    double sum = 1;
    double weight = 1;
    for (int step = 0; step < Math.min(table[1], table[2]); step++) {
      weight *=
          oddsRatio
              * (table[1] - step)
              * (table[2] - step)
              / (table[0] + step + 1)
              / (table[3] + step + 1);
      sum += weight;
    }
    weight = 1;
    for (int step = 0; step < Math.min(table[0], table[3]); step++) {
      weight *=
          (table[0] - step)
              * (table[3] - step)
              / oddsRatio
              / (table[1] + step + 1)
              / (table[2] + step + 1);
      sum += weight;
    }
    return Math.min(sum, Double.MAX_VALUE);
  }
}
