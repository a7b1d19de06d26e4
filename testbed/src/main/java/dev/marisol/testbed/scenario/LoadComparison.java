package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Tier;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/**
 * Compares the predicted load of a scenario and of its reduction: in each phase of the load, in
 * each tier that has a capacity, on average and at the busiest node. The phases and the keys'
 * shares come from the load generator's own classes, so no kind of load change can be left out.
 */
final class LoadComparison {
  /** The share by which a reduction may change a utilization. */
  private static final double UTILIZATION_TOLERANCE = 0.05;

  /** A smaller difference of two utilizations is accepted whatever its share. */
  private static final double NEGLIGIBLE_UTILIZATION = 0.03;

  /** The share by which a reduction may change {@link TierLoad#getImbalance}. */
  private static final double IMBALANCE_TOLERANCE = 0.15;

  /**
   * The factor by which the busiest home node may become busier or less busy, if gateways ignore a
   * key's home node or move calls away from a busy one. See {@link #keepsHomeLoad} for the others.
   */
  private static final double MAX_BOOKING_IMBALANCE_RATIO = 1.25;

  private LoadComparison() {}

  /** Returns the first phase of {@code full} in which {@code reduced} has another load. */
  static Optional<OfferedLoad.Mix> findDistortedPhase(Scenario full, Scenario reduced) {
    KeyTables fullTables = new KeyTables(full);
    KeyTables reducedTables = new KeyTables(reduced);
    double factor = reduced.scale() / full.scale();
    for (Map.Entry<OfferedLoad.Mix, DoubleSummaryStatistics> phase :
        collectRates(full).entrySet()) {
      Phase expected = new Phase(full, new DemandSampler(full, fullTables, phase.getKey()));
      Phase actual = new Phase(reduced, new DemandSampler(reduced, reducedTables, phase.getKey()));
      double minRate = phase.getValue().getMin();
      double maxRate = phase.getValue().getMax();
      if (!hasSameHotSpots(expected, actual, maxRate, factor)
          || !DoubleStream.of(maxRate, (minRate + maxRate) / 2, minRate)
              .distinct()
              .allMatch(
                  rate ->
                      isSameLoad(
                          expected.predictStore(rate),
                          actual.predictStore(rate * factor),
                          computeSlowdownFactor(full, Tier.STORE)))) {
        return Optional.of(phase.getKey());
      }
    }
    return Optional.empty();
  }

  /** Returns whether the busiest booking node is as busy if every call goes to its home node. */
  static boolean keepsHomeLoad(Scenario full, Scenario reduced) {
    KeyTables fullTables = new KeyTables(full);
    KeyTables reducedTables = new KeyTables(reduced);
    double factor = reduced.scale() / full.scale();
    for (Map.Entry<OfferedLoad.Mix, DoubleSummaryStatistics> phase :
        collectRates(full).entrySet()) {
      Phase expected = new Phase(full, new DemandSampler(full, fullTables, phase.getKey()));
      Phase actual = new Phase(reduced, new DemandSampler(reduced, reducedTables, phase.getKey()));
      double rate = phase.getValue().getMax();
      // A node without a capacity is still limited by its pool.
      if (actual.predictHomeImbalance()
              < (1 - IMBALANCE_TOLERANCE) * expected.predictHomeImbalance()
          || !isSameLoad(
              expected.predictUpperTier(Tier.BOOKING, rate),
              actual.predictUpperTier(Tier.BOOKING, rate * factor),
              computeSlowdownFactor(full, Tier.BOOKING))) {
        return false;
      }
    }
    return true;
  }

  /** Returns the range of the rate for each combination of load changes that occurs. */
  private static Map<OfferedLoad.Mix, DoubleSummaryStatistics> collectRates(Scenario scenario) {
    OfferedLoad load = OfferedLoad.fromScenario(scenario);
    return load.listExtremeLevels().stream()
        .collect(
            Collectors.groupingBy(
                OfferedLoad.Level::mix,
                LinkedHashMap::new,
                Collectors.summarizingDouble(OfferedLoad.Level::rate)));
  }

  /** Compares the loads that are proportional to the rate, since no cache lowers them. */
  private static boolean hasSameHotSpots(Phase expected, Phase actual, double rate, double factor) {
    double imbalanceRatio =
        actual.predictStore(rate * factor, key -> 1).getImbalance()
            / expected.predictStore(rate, key -> 1).getImbalance();
    return Math.abs(imbalanceRatio - 1) <= IMBALANCE_TOLERANCE
        && isSameLoad(
            expected.predictUpperTier(Tier.CACHE, rate),
            actual.predictUpperTier(Tier.CACHE, rate * factor),
            computeSlowdownFactor(expected.scenario(), Tier.CACHE))
        && isSameLoad(
            expected.predictBookingCells(rate),
            actual.predictBookingCells(rate * factor),
            computeSlowdownFactor(expected.scenario(), Tier.BOOKING))
        && isSameBookingLoad(
            expected.predictUpperTier(Tier.BOOKING, rate),
            actual.predictUpperTier(Tier.BOOKING, rate * factor),
            computeSlowdownFactor(expected.scenario(), Tier.BOOKING));
  }

  /** Returns the largest product of simultaneous slowdowns in {@code tier}, at least 1. */
  static double computeSlowdownFactor(Scenario scenario, Tier tier) {
    List<Fault.Slowdown> slowdowns =
        scenario.faults().stream()
            .filter(Fault.Slowdown.class::isInstance)
            .map(Fault.Slowdown.class::cast)
            .filter(fault -> fault.targets().stream().anyMatch(target -> target.tier() == tier))
            .toList();
    double maxFactor = 1;
    for (Fault.Slowdown latest : slowdowns) {
      double factor = 1;
      for (Fault.Slowdown other : slowdowns) {
        if (other.at().compareTo(latest.at()) <= 0 && other.getEnd().compareTo(latest.at()) > 0) {
          factor *= other.factor();
        }
      }
      maxFactor = Math.max(maxFactor, factor);
    }
    return maxFactor;
  }

  private static boolean isSameBookingLoad(
      TierLoad expected, TierLoad actual, double slowdownFactor) {
    double ratio = actual.getImbalance() / expected.getImbalance();
    return isSameLoad(expected, actual, slowdownFactor)
        || Math.max(ratio, 1 / ratio) <= MAX_BOOKING_IMBALANCE_RATIO;
  }

  private static boolean isSameLoad(TierLoad expected, TierLoad actual, double slowdownFactor) {
    return isSameUtilization(
            expected.meanUtilization() * slowdownFactor, actual.meanUtilization() * slowdownFactor)
        && isSameUtilization(
            expected.maxUtilization() * slowdownFactor, actual.maxUtilization() * slowdownFactor);
  }

  private static boolean isSameUtilization(double expected, double actual) {
    return Math.abs(actual - expected)
        <= Math.max(NEGLIGIBLE_UTILIZATION, UTILIZATION_TOLERANCE * expected);
  }

  /** One scenario while one combination of load changes is active. */
  private record Phase(Scenario scenario, DemandSampler demands) {
    /** Predicts the store once the caches have adapted to the phase. */
    TierLoad predictStore(double rate) {
      CacheModel cache = new CacheModel(scenario, rate, demands::getReadShare);
      return predictStore(rate, key -> 1 - cache.getPresenceProbability(key));
    }

    TierLoad predictStore(double rate, IntToDoubleFunction missRatioOfKey) {
      double bookingCost = scenario.store().costs().bookingCost();
      return TierLoad.predictLoad(
          scenario,
          Tier.STORE,
          key ->
              rate
                  * (demands.getBookingShare(key) * bookingCost
                      + demands.getReadShare(key) * missRatioOfKey.applyAsDouble(key)));
    }

    double predictHomeImbalance() {
      return TierLoad.predictImbalance(
          scenario, Tier.BOOKING, key -> demands.getReadShare(key) + demands.getBookingShare(key));
    }

    TierLoad predictBookingCells(double rate) {
      return scenario.getCapacity(Tier.BOOKING) == 0
          ? new TierLoad(0, 0)
          : TierLoad.predictCellLoad(
              scenario, key -> rate * (demands.getReadShare(key) + demands.getBookingShare(key)));
    }

    /** Predicts the booking or the cache tier, of which only the former serves bookings. */
    TierLoad predictUpperTier(Tier tier, double rate) {
      if (scenario.getCapacity(tier) == 0) {
        return new TierLoad(0, 0);
      }
      return TierLoad.predictLoad(
          scenario,
          tier,
          key ->
              rate
                  * (demands.getReadShare(key)
                      + (tier == Tier.BOOKING ? demands.getBookingShare(key) : 0)));
    }
  }
}
