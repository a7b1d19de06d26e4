package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Placement;
import java.util.Arrays;

/**
 * The predicted steady state of a scenario at one request rate.
 *
 * @param storeUtilization store queries divided by capacity; above 1 the store is overloaded
 * @param maxShardUtilization the same for the busiest shard
 */
public record Prediction(
    double requestRate, double hitRatio, double storeUtilization, double maxShardUtilization) {

  /** Predicts the steady state just before the trigger. */
  public static Prediction of(Scenario scenario) {
    return of(
        scenario, scenario.workload().rateProfile().getRate(scenario.getTriggerStart().toNanos()));
  }

  /** Predicts the steady state at {@code rate} requests/s. */
  public static Prediction of(Scenario scenario, double rate) {
    double readShare = 1 - scenario.workload().bookingShare();
    CacheModel cache = new CacheModel(scenario, rate);
    KeyDistribution keys = scenario.createKeyDistribution();
    double[] queryRates = new double[scenario.topology().storeShards()];
    for (int key = 0; key < scenario.inventory().countKeys(); key++) {
      double queriesPerRequest =
          (1 - readShare) * scenario.store().costs().bookingCost()
              + readShare * (1 - cache.getHitProbability(key));
      queryRates[Placement.getShard(key, scenario.topology())] +=
          rate * keys.getProbability(key) * queriesPerRequest;
    }
    double capacity = scenario.store().capacity();
    return new Prediction(
        rate,
        cache.computeHitRatio(),
        Arrays.stream(queryRates).sum() / capacity,
        Arrays.stream(queryRates).max().orElseThrow() * queryRates.length / capacity);
  }
}
