package dev.marisol.testbed.phase;

import dev.marisol.node.assembly.ServiceControls;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.KeyDistribution;
import dev.marisol.testbed.scenario.Scenario;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;

/** Finds the keys that the best edge caches would not hold at any time of a scenario. */
final class UncommonKeys {
  private UncommonKeys() {}

  /**
   * The gateways could all hold different keys, and a request can try one gateway with each
   * attempt, in each cell. Each load change that has other popular keys adds those: a released day,
   * a hot train, or the most probable keys of another skew.
   */
  static BitSet findKeys(Scenario scenario) {
    Inventory inventory = scenario.inventory();
    ChainSettings settings = scenario.toChainSettings(ControlSet.ON);
    long entryCount =
        Math.min(
                scenario.topology().countSlots(Tier.GATEWAY),
                scenario.summarizeRiderRetries().getMax() + 1L)
            * settings.gatewayStage().eventLoopCount()
            * scenario.topology().cells()
            * ServiceControls.createCacheLayout(settings).countEdgeEntries();
    BitSet keys = new BitSet();
    if (entryCount >= inventory.countKeys()) {
      return keys;
    }
    keys.set(0, inventory.countKeys());
    clearMostProbable(keys, scenario.createKeyDistribution(), inventory, (int) entryCount);
    Set<Integer> releasedDays = Fault.Release.collectDays(scenario.faults().stream());
    for (int day : releasedDays) {
      for (int train = 0; train < inventory.trains(); train++) {
        keys.clear(inventory.getKey(train, day));
      }
    }
    for (Fault fault : scenario.faults()) {
      if (fault instanceof Fault.Surge surge && surge.skew() != null) {
        KeyDistribution added =
            new KeyDistribution(inventory, surge.skew(), surge.skew(), releasedDays);
        clearMostProbable(keys, added, inventory, (int) entryCount);
      }
      if (fault instanceof Fault.Surge surge && surge.hotTrain() != null) {
        for (int day = 0; day < inventory.days(); day++) {
          keys.clear(inventory.getKey(surge.hotTrain().train(), day));
        }
      }
    }
    return keys;
  }

  /** Clears {@code keyCount} keys. Of equally probable keys it takes the lowest. */
  private static void clearMostProbable(
      BitSet keys, KeyDistribution distribution, Inventory inventory, int keyCount) {
    double[] sorted = new double[inventory.countKeys()];
    Arrays.setAll(sorted, distribution::getProbability);
    Arrays.sort(sorted);
    double maxUncommon = sorted[sorted.length - keyCount - 1];
    long tieCount =
        Arrays.stream(sorted, sorted.length - keyCount, sorted.length)
            .filter(probability -> probability == maxUncommon)
            .count();
    for (int key = 0; key < sorted.length; key++) {
      double probability = distribution.getProbability(key);
      if (probability > maxUncommon || (probability == maxUncommon && tieCount-- > 0)) {
        keys.clear(key);
      }
    }
  }
}
