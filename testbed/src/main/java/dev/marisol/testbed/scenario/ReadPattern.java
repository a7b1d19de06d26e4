package dev.marisol.testbed.scenario;

import java.util.ArrayList;
import java.util.List;

/**
 * How the reads of a healthy run cluster. A journey reads one key several times, so it fills a
 * cache less often than as many independent reads would. Rates are per second, over all keys.
 *
 * @param loneFillRate the rate of fills if no two journeys or single reads had the same key
 * @param meanGapSeconds the mean time between two reads of one journey
 */
public record ReadPattern(double readRate, double loneFillRate, double meanGapSeconds) {
  /** Returns the pattern of {@code scenario} at {@code requestRate}, bookings included. */
  public static ReadPattern fromScenario(Scenario scenario, double requestRate) {
    double readRate = requestRate * (1 - scenario.workload().bookingShare());
    if (!scenario.workload().hasJourneys()) {
      return new ReadPattern(readRate, readRate, 0);
    }
    double lifetimeSeconds = scenario.cache().getEntryLifetime().toNanos() / 1e9;
    double loneFillRate = 0;
    double gapRate = 0;
    double openCount = 0;
    for (Population population : scenario.workload().populations()) {
      Journey journey = population.journey();
      List<Double> times = journey == null ? List.of(0.0) : listReadSeconds(journey);
      if (!times.isEmpty()) {
        double rate =
            requestRate * population.share() * (1 - population.bookingShare()) / times.size();
        loneFillRate += rate * countFills(times, lifetimeSeconds);
        openCount += rate * (times.get(times.size() - 1) - times.get(0));
        gapRate += rate * (times.size() - 1);
      }
    }
    return new ReadPattern(readRate, loneFillRate, gapRate == 0 ? 0 : openCount / gapRate);
  }

  /**
   * Returns the rate of independent reads that would fill a key of {@code probability} as often as
   * its reads do. That is the inverse of the mean wait from an expiry to the next read. Within one
   * gap every read can end the wait. If none has come by then, no journey is in progress, and the
   * wait ends with a new journey or a single read.
   */
  public double getIndependentRate(double probability) {
    if (loneFillRate == readRate || probability == 0) {
      return readRate * probability;
    }
    double gapShare = -StrictMath.expm1(-readRate * probability * meanGapSeconds);
    return probability / (gapShare / readRate + (1 - gapShare) / loneFillRate);
  }

  /** Returns the time of each read of {@code journey}, with mean think times. */
  private static List<Double> listReadSeconds(Journey journey) {
    List<Double> times = new ArrayList<>();
    double seconds = 0;
    for (Journey.Step step : journey.listRequests()) {
      if (!step.critical()) {
        times.add(seconds);
      }
      seconds += step.getMeanThinkTime().toNanos() / 1e9;
    }
    return times;
  }

  private static int countFills(List<Double> readSeconds, double lifetimeSeconds) {
    int count = 0;
    double expirySeconds = 0;
    for (double seconds : readSeconds) {
      if (seconds >= expirySeconds) {
        count++;
        expirySeconds = seconds + lifetimeSeconds;
      }
    }
    return count;
  }
}
