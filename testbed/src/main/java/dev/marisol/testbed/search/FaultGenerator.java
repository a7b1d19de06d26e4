package dev.marisol.testbed.search;

import dev.marisol.checker.events.FaultType;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Draws unrelated faults. They may overlap, and may take a whole tier away. At most one kills a
 * node or damages a disk, so no incident destroys a shard's majority.
 */
final class FaultGenerator {
  static final Duration FIRST_START = Duration.ofSeconds(5);
  static final double MIN_CPU_SHARE = 0.15;
  private static final double MIN_CORES = 0.01;

  private final Scenario chain;
  private final TargetGenerator targets;
  private final RandomStream random;
  private boolean hasDestructiveFault;

  FaultGenerator(Scenario chain, RandomStream random) {
    this.chain = chain;
    this.random = random;
    targets = new TargetGenerator(chain.topology(), random);
  }

  List<FaultEntry> drawFaults(Set<FaultType> types, int maxCount) {
    List<FaultEntry> faults = new ArrayList<>();
    List<FaultType> candidates = new ArrayList<>(EnumSet.copyOf(types));
    candidates.removeIf(type -> !isPossible(type));
    Duration at = FIRST_START;
    for (int count = random.drawInteger(1, maxCount); count > 0 && !candidates.isEmpty(); count--) {
      FaultType type = random.drawElement(candidates);
      faults.add(drawKeys(type, FaultEntry.of(type, at)));
      candidates.removeIf(
          other -> !isPossible(other) || (other == type && type == FaultType.RELEASE));
      at = random.drawBoolean(0.4) ? at : at.plus(random.drawDuration(100, 4_000));
    }
    return faults;
  }

  /** Draws a limit from {@code minShare} to all of the CPU that a node of {@code tier} uses. */
  double drawCores(Tier tier, double minShare) {
    double cores = new NodeLoad(chain).estimateCores(tier) * random.drawLogUniform(minShare, 1);
    return Math.max(MIN_CORES, RandomStream.roundNumber(cores));
  }

  private boolean isPossible(FaultType type) {
    if (type == FaultType.KILL) {
      return !hasDestructiveFault && !listTiers(targets::hasSiblings).isEmpty();
    }
    return type != FaultType.RELEASE || chain.inventory().days() > 1;
  }

  private FaultEntry drawKeys(FaultType type, FaultEntry instant) {
    FaultEntry fault =
        instant.withValue(
            "duration",
            random.drawBoolean(0.15)
                ? random.drawDuration(20, 1_000)
                : random.drawDuration(1_000, 10_000));
    return switch (type) {
      case KILL -> {
        hasDestructiveFault = true;
        yield instant.withValue(
            "target", targets.drawNode(random.drawElement(listTiers(targets::hasSiblings))));
      }
      case FLUSH -> instant.withValue("target", targets.drawNodeOrGroup(Tier.CACHE, 0.5));
      case RESTART -> drawRestart(fault);
      case PAUSE -> fault.withValue("target", targets.drawTarget());
      case PARTITION ->
          drawLinks(fault)
              .withValue(
                  "direction", random.drawElement(List.of("both", "both", "inbound", "outbound")));
      case DELAY -> drawLinks(fault).withValue("latency", random.drawDuration(2, 2_000));
      case SLOWDOWN -> {
        Tier tier = random.drawElement(listTiers(candidate -> chain.getCapacity(candidate) > 0));
        yield fault
            .withValue("target", targets.drawNodeOrGroup(tier, 0.7))
            .withValue("factor", random.drawLogUniform(1.5, 30));
      }
      case ERROR ->
          fault
              .withValue("target", targets.drawTarget())
              .withValue("share", random.drawBoolean(0.3) ? 1.0 : random.drawLogUniform(0.02, 1));
      case SLOW_DISK ->
          fault
              .withValue("target", targets.drawNodeOrGroup(Tier.STORE, 0.3))
              .withValue("latency", random.drawDuration(5, 1_000));
      case CPU_LIMIT -> {
        Tier tier = random.drawElement(List.of(Tier.values()));
        yield fault
            .withValue("target", targets.drawNodeOrGroup(tier, 0.5))
            .withValue("cpu", drawCores(tier, MIN_CPU_SHARE));
      }
      case COMMAND, EXTERNAL, DRAIN, PACKET_LOSS, PACKET_LIMIT ->
          throw new IllegalArgumentException(
              "a fault of type " + Fault.formatType(type) + " cannot be drawn");
      case SURGE -> drawSurge(fault);
      case RELEASE ->
          fault
              .withValue("day", chain.inventory().days() - 1)
              .withValue("factor", random.drawLogUniform(1, 3))
              .withValue("share", random.drawUniform(0.1, 0.7))
              .withValue("booking_share", random.drawLogUniform(0.01, 0.1));
    };
  }

  private FaultEntry drawRestart(FaultEntry fault) {
    if (hasDestructiveFault || chain.topology().replicas() == 1 || random.drawBoolean(0.8)) {
      return fault.withValue("target", targets.drawTarget());
    }
    hasDestructiveFault = true;
    return fault
        .withValue("target", targets.drawNode(Tier.STORE))
        .withValue("disk", random.drawElement(List.of("empty", "old")));
  }

  private FaultEntry drawSurge(FaultEntry fault) {
    FaultEntry surge = fault.withValue("factor", random.drawLogUniform(1.1, 3));
    if (random.drawBoolean(0.5)) {
      return surge;
    }
    return random.drawBoolean(0.5)
        ? surge.withValue("skew", 0)
        : surge
            .withValue("train", random.drawInteger(0, chain.inventory().trains() - 1))
            .withValue("share", random.drawUniform(0.1, 0.6));
  }

  /** Draws all links of a target, or only those to one of the tiers that it talks to. */
  private FaultEntry drawLinks(FaultEntry fault) {
    if (random.drawBoolean(0.5)) {
      return fault.withValue("target", targets.drawTarget());
    }
    Tier tier = random.drawElement(List.of(Tier.values()));
    List<Tier> adjacentTiers =
        switch (tier) {
          case GATEWAY -> List.of(Tier.BOOKING);
          case BOOKING -> List.of(Tier.GATEWAY, Tier.CACHE, Tier.STORE);
          case CACHE -> List.of(Tier.BOOKING, Tier.STORE);
          case STORE -> List.of(Tier.BOOKING, Tier.CACHE, Tier.STORE);
        };
    Tier otherTier = random.drawElement(adjacentTiers);
    return fault
        .withValue("target", targets.drawNodeOrGroup(tier, 0.2))
        .withValue("from", targets.drawNodeOrGroup(otherTier, otherTier == tier ? 1 : 0.6));
  }

  static List<Tier> listTiers(Predicate<Tier> filter) {
    return Stream.of(Tier.values()).filter(filter).toList();
  }
}
