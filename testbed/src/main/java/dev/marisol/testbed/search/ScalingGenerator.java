package dev.marisol.testbed.search;

import static dev.marisol.testbed.search.FaultGenerator.FIRST_START;

import dev.marisol.checker.events.FaultType;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.scenario.Scenario;
import java.time.Duration;
import java.util.List;

/** Draws a drain or a resize that happens during an incident's faults. */
record ScalingGenerator(Scenario chain, RandomStream random) {
  private static final List<Tier> TIERS = List.of(Tier.GATEWAY, Tier.BOOKING, Tier.CACHE);
  private static final Duration MAX_ENTRY_LIFETIME = Duration.ofMinutes(5);

  List<FaultEntry> drawChanges() {
    if (random.drawBoolean(0.6)) {
      return List.of();
    }
    Tier tier = random.drawElement(TIERS);
    Duration at = FIRST_START.plus(random.drawDuration(10, 4_000));
    return random.drawBoolean(0.5) && canResize(tier) ? drawResize(tier, at) : drawDrain(tier, at);
  }

  /**
   * A run with an action has a verdict only if it lasts one entry lifetime longer, and a tier has
   * either an autoscaler or resizes.
   */
  private boolean canResize(Tier tier) {
    return chain.cache().getEntryLifetime().compareTo(MAX_ENTRY_LIFETIME) <= 0
        && chain.autoscalers().stream().noneMatch(autoscaler -> autoscaler.tier() == tier);
  }

  private List<FaultEntry> drawDrain(Tier tier, Duration at) {
    return List.of(
        FaultEntry.of(FaultType.DRAIN, at)
            .withValue("duration", random.drawDuration(500, 10_000))
            .withValue("target", new TargetGenerator(chain.topology(), random).drawNode(tier)));
  }

  /** The tier grows, and may return to its size. A smaller one might not carry the load. */
  private List<FaultEntry> drawResize(Tier tier, Duration at) {
    int count = chain.topology().countNodes(tier);
    FaultEntry growth = FaultEntry.createResize(at, tier, random.drawInteger(count + 1, 2 * count));
    Duration returnTime = at.plus(random.drawDuration(500, 10_000));
    return random.drawBoolean(0.5)
        ? List.of(growth)
        : List.of(growth, FaultEntry.createResize(returnTime, tier, count));
  }
}
