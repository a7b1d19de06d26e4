package dev.marisol.testbed.scenario;

import dev.marisol.checker.events.FaultType;
import dev.marisol.services.settings.CachePlacement;
import dev.marisol.services.settings.Tier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A key whose meaning a smaller chain would change.
 *
 * @param minFactor the lowest factor by which the scale may be multiplied
 * @param fixedTiers the tiers that must keep their node count
 */
record ShrinkConstraint(Field key, double minFactor, Set<Tier> fixedTiers) {
  private static final double MIN_POOL_SIZE = 10;

  /** Such a pool keeps {@link #MIN_POOL_SIZE} at any scale that fits two cores. */
  private static final int LARGE_POOL_SIZE = 250;

  private static final Set<Tier> ALL_TIERS = Set.of(Tier.values());
  private static final Set<Tier> ALIGNED_TIERS = Set.of(Tier.CACHE, Tier.STORE);

  /** Returns the constraints of {@code document}, without those of its variants. */
  static List<ShrinkConstraint> findConstraints(ScenarioDocument document) {
    Scenario scenario = document.resolve();
    Field root = document.getRootField();
    List<ShrinkConstraint> constraints = new ArrayList<>();
    for (Tier tier : Tier.values()) {
      constraints.addAll(constrainCpu(root.get(tier.getName()).get("cpu")));
    }
    for (Tier tier : List.of(Tier.GATEWAY, Tier.BOOKING)) {
      constraints.addAll(constrainPool(root.get(tier.getName()).get("max_concurrency"), scenario));
    }
    Field randomCount = root.get("random_faults").get("count");
    if (randomCount.readInt(0, Integer.MAX_VALUE) > 0) {
      // Another topology would draw another schedule.
      constraints.add(new ShrinkConstraint(randomCount, 0, ALL_TIERS));
    }
    for (Field fault : root.get("faults").readList()) {
      constraints.addAll(constrainCpu(fault.get("cpu")));
      constraints.addAll(constrainHotTrain(fault.get("train"), scenario));
      if (!fault.get("skew").isAbsent()) {
        constraints.add(new ShrinkConstraint(fault.get("skew"), 0, findLimitedTiers(scenario)));
      }
      if (fault.get("type").readEnum(FaultType.class) != FaultType.EXTERNAL) {
        constraints.addAll(constrainTargets(fault.get("target"), scenario));
      }
      constraints.addAll(constrainTargets(fault.get("from"), scenario));
    }
    for (Field action : root.get("actions").readList()) {
      constraints.addAll(constrainTargets(action.get("target"), scenario));
    }
    return constraints;
  }

  /** CPU use is not proportional to the load: an idle node polls, and a busy one batches. */
  private static List<ShrinkConstraint> constrainCpu(Field cpu) {
    return cpu.isAbsent() ? List.of() : List.of(new ShrinkConstraint(cpu, 1, ALL_TIERS));
  }

  /** A pool is rounded to an integer, which must change it by at most 5%. */
  private static List<ShrinkConstraint> constrainPool(Field size, Scenario scenario) {
    int count = size.readInt(1, Integer.MAX_VALUE);
    return count >= LARGE_POOL_SIZE
        ? List.of()
        : List.of(new ShrinkConstraint(size, MIN_POOL_SIZE / (count * scenario.scale()), Set.of()));
  }

  /** The train must exist, and its node in each tier must keep its share of the capacity. */
  private static List<ShrinkConstraint> constrainHotTrain(Field train, Scenario scenario) {
    if (train.isAbsent()) {
      return List.of();
    }
    return List.of(
        new ShrinkConstraint(
            train,
            (train.readInt(0, Integer.MAX_VALUE) + 1.0) / scenario.inventory().trains(),
            findLimitedTiers(scenario)));
  }

  /** Returns the tiers in which a hot key can exhaust the capacity of one node. */
  private static Set<Tier> findLimitedTiers(Scenario scenario) {
    return Arrays.stream(Tier.values())
        .filter(tier -> scenario.getCapacity(tier) > 0)
        .collect(Collectors.toSet());
  }

  /** A node or shard that is named must remain distinct, and keep its share of the tier's load. */
  private static List<ShrinkConstraint> constrainTargets(Field names, Scenario scenario) {
    List<ShrinkConstraint> constraints = new ArrayList<>();
    for (Field name : names.isAbsent() ? List.<Field>of() : names.readOneOrMore()) {
      Tier tier = Target.parse(name.readText(), scenario.topology()).tier();
      boolean isAligned =
          scenario.topology().cachePlacement() == CachePlacement.ALIGNED
              && ALIGNED_TIERS.contains(tier);
      if (!name.readText().equals(tier.getName())) {
        constraints.add(new ShrinkConstraint(name, 0, isAligned ? ALIGNED_TIERS : Set.of(tier)));
      }
    }
    return constraints;
  }
}
