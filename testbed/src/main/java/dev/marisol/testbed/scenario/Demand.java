package dev.marisol.testbed.scenario;

import java.util.ArrayList;
import java.util.List;

/**
 * One component of the offered load, such as the workload itself or the requests of a release.
 *
 * @param share the share of all requests that belong to this component
 * @param bookingShare the probability that a request of this component is a booking
 */
public record Demand(double share, KeyDistribution keys, double bookingShare) {
  /** Returns the components of the load while {@code mix} is active. Their shares add up to 1. */
  public static List<Demand> listDemands(Scenario scenario, KeyTables tables, OfferedLoad.Mix mix) {
    Population population = mix.population();
    double bookingShare =
        population == null ? scenario.workload().bookingShare() : population.bookingShare();
    KeyDistribution workloadKeys = tables.getWorkloadKeys(mix.excludedDays());
    List<Demand> demands = new ArrayList<>();
    for (Fault.LoadChange change : mix.activeChanges()) {
      if (change instanceof Fault.Release release) {
        double share = Math.min(release.share(), getRemainingShare(demands));
        demands.add(
            new Demand(
                share,
                workloadKeys.withFixedDay(release.day()),
                release.getBookingShare(bookingShare)));
      } else if (change instanceof Fault.Surge surge
          && surge.hotTrain() != null
          && !mix.excludedDays().contains(0)) {
        double share = Math.min(surge.hotTrain().share(), getRemainingShare(demands));
        KeyDistribution hotKey =
            workloadKeys.withFixedTrain(surge.hotTrain().train()).withFixedDay(0);
        demands.add(new Demand(share, hotKey, bookingShare));
      }
    }
    for (Fault.LoadChange change : mix.activeChanges()) {
      if (change instanceof Fault.Surge surge && surge.skew() != null) {
        double share = getRemainingShare(demands) * Math.max(0, 1 - 1 / surge.factor());
        demands.add(
            new Demand(share, tables.getSurgeKeys(surge.skew(), mix.excludedDays()), bookingShare));
      }
    }
    demands.add(new Demand(getRemainingShare(demands), workloadKeys, bookingShare));
    return demands;
  }

  /** Returns the share of all requests that belong to this component and to {@code group}. */
  public double getShare(KeyGroup group) {
    return share * keys.getProbability(group);
  }

  private static double getRemainingShare(List<Demand> demands) {
    return Math.max(0, 1 - demands.stream().mapToDouble(Demand::share).sum());
  }
}
