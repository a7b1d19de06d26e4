package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.population.PopulationTraffic;
import dev.marisol.checker.traffic.Traffic;
import java.util.List;

/**
 * The load that riders would send to a healthy system, which is the same under any controls.
 *
 * @param traffic all requests that were sent
 * @param populations empty if every request is a single one
 */
record OfferedLoad(Traffic traffic, List<PopulationTraffic> populations) {
  /** Returns the offered requests per second. */
  double getRate(Interval interval) {
    return traffic.getRequests().requests().getRate(interval) * getRatioToSent(interval);
  }

  /** Returns the offered requests in {@code interval} per request that was sent in it. */
  double getRatioToSent(Interval interval) {
    return populations.isEmpty()
        ? 1
        : populations.stream().mapToDouble(population -> population.countOffered(interval)).sum()
            / (double) Math.max(1, traffic.getRequests().requests().sumInterval(interval));
  }

  /**
   * Returns a bound on the variance of {@link #getRate}. Starts are Poisson, and each offers all
   * requests of its journey.
   */
  double getVariance(Interval interval) {
    int requestsPerStart =
        populations.stream()
            .mapToInt(population -> population.getPopulation().countRequestsPerStart())
            .max()
            .orElse(1);
    return requestsPerStart * getRate(interval) / interval.getLengthSeconds();
  }
}
