package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Inventory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntToDoubleFunction;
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
      double share,
      ToIntFunction<RandomGenerator> keys,
      IntToDoubleFunction probabilityOfKey,
      double bookingShare) {}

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
            key ->
                inventory.getDay(key) == release.day() ? workloadKeys.getTrainProbability(key) : 0,
            release.bookingShare());
      } else if (change instanceof Fault.Surge surge
          && surge.hotTrain() != null
          && !mix.excludedDays().contains(0)) {
        int hotKey = inventory.getKey(surge.hotTrain().train(), 0);
        addComponent(
            surge.hotTrain().share(), random -> hotKey, key -> key == hotKey ? 1 : 0, bookingShare);
      }
    }
    for (Fault.LoadChange change : mix.activeChanges()) {
      if (change instanceof Fault.Surge surge && surge.skew() != null) {
        KeyDistribution addedKeys = tables.getSurgeKeys(surge.skew(), mix.excludedDays());
        addComponent(
            remainingShare * (1 - 1 / surge.factor()),
            addedKeys::sampleKey,
            addedKeys::getProbability,
            bookingShare);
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

  /** Returns the share of all requests that {@link #drawDemand} makes reads of {@code key}. */
  double getReadShare(int key) {
    return computeShare(key, share -> 1 - share);
  }

  /** Returns the share of all requests that {@link #drawDemand} makes bookings of {@code key}. */
  double getBookingShare(int key) {
    return computeShare(key, share -> share);
  }

  private double computeShare(int key, DoubleUnaryOperator weightOfBookingShare) {
    double sum = 0;
    double workloadShare = 1;
    for (Component component : components) {
      double share = Math.min(workloadShare, component.share());
      workloadShare -= share;
      sum +=
          share
              * component.probabilityOfKey().applyAsDouble(key)
              * weightOfBookingShare.applyAsDouble(component.bookingShare());
    }
    return sum
        + workloadShare
            * workloadKeys.getProbability(key)
            * weightOfBookingShare.applyAsDouble(bookingShare);
  }

  private void addComponent(
      double share,
      ToIntFunction<RandomGenerator> keys,
      IntToDoubleFunction probabilityOfKey,
      double componentBookingShare) {
    components.add(new Component(share, keys, probabilityOfKey, componentBookingShare));
    remainingShare = Math.max(0, remainingShare - share);
  }
}
