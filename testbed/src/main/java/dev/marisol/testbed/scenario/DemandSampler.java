package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Inventory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;

/** Draws what an arrival asks for, while one set of load changes is active. */
public final class DemandSampler {
  private final Inventory inventory;
  private final double bookingShare;
  private final KeyDistribution workloadKeys;

  /** Their shares are of all requests. The workload has the rest. */
  private final List<Component> components = new ArrayList<>();

  private double remainingShare = 1;

  /** A key, and the probability that the request for it is a booking. */
  public record Demand(int key, double bookingShare) {}

  private record Component(
      double share, ToIntFunction<RandomGenerator> keys, double bookingShare) {}

  public DemandSampler(Scenario scenario, KeyTables tables, OfferedLoad.Mix mix) {
    Workload workload = scenario.workload();
    inventory = scenario.inventory();
    bookingShare = workload.bookingShare();
    workloadKeys = tables.getWorkloadKeys(mix.excludedDays());
    for (Fault.LoadChange change : mix.activeChanges()) {
      if (change instanceof Fault.Release release) {
        addComponent(
            release.share(),
            random ->
                inventory.getKey(inventory.getTrain(workloadKeys.sampleKey(random)), release.day()),
            release.bookingShare());
      } else if (change instanceof Fault.Surge surge
          && surge.hotTrain() != null
          && !mix.excludedDays().contains(0)) {
        int hotKey = inventory.getKey(surge.hotTrain().train(), 0);
        addComponent(surge.hotTrain().share(), random -> hotKey, bookingShare);
      }
    }
    for (Fault.LoadChange change : mix.activeChanges()) {
      if (change instanceof Fault.Surge surge && surge.skew() != null) {
        KeyDistribution addedKeys = tables.getSurgeKeys(surge.skew(), mix.excludedDays());
        addComponent(remainingShare * (1 - 1 / surge.factor()), addedKeys::sampleKey, bookingShare);
      }
    }
  }

  public Demand drawDemand(RandomGenerator random) {
    if (!components.isEmpty()) {
      double quantile = random.nextDouble();
      for (Component component : components) {
        quantile -= component.share();
        if (quantile < 0) {
          return new Demand(component.keys().applyAsInt(random), component.bookingShare());
        }
      }
    }
    return new Demand(workloadKeys.sampleKey(random), bookingShare);
  }

  private void addComponent(
      double share, ToIntFunction<RandomGenerator> keys, double componentBookingShare) {
    components.add(new Component(share, keys, componentBookingShare));
    remainingShare = Math.max(0, remainingShare - share);
  }
}
