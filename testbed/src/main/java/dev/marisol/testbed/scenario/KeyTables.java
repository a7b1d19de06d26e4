package dev.marisol.testbed.scenario;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Every key distribution of a scenario. They are built before any request is sent, since a table of
 * millions of keys takes longer than a generator may lag.
 */
public final class KeyTables {
  private final KeyDistribution workloadKeys;
  private final Map<Double, KeyDistribution> surgeKeysBySkew = new HashMap<>();

  public KeyTables(Scenario scenario) {
    workloadKeys = scenario.createKeyDistribution();
    for (Fault fault : scenario.faults()) {
      if (fault instanceof Fault.Surge surge && surge.skew() != null) {
        surgeKeysBySkew.computeIfAbsent(
            surge.skew(), skew -> new KeyDistribution(scenario.inventory(), skew, skew, Set.of()));
      }
    }
  }

  /** Returns the distribution of the workload, without the keys of {@code excludedDays}. */
  public KeyDistribution getWorkloadKeys(Set<Integer> excludedDays) {
    return workloadKeys.withExcludedDays(excludedDays);
  }

  KeyDistribution getSurgeKeys(double skew, Set<Integer> excludedDays) {
    return Objects.requireNonNull(surgeKeysBySkew.get(skew)).withExcludedDays(excludedDays);
  }
}
