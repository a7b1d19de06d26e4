package dev.marisol.testbed.search;

import static dev.marisol.testbed.search.FaultGenerator.FIRST_START;

import dev.marisol.checker.events.FaultType;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws the faults of one incident in a {@link FaultPattern}. */
final class ScheduleGenerator {
  private static final int MAX_INDEPENDENT_FAULT_COUNT = 3;

  /** Faults that degrade a node and leave it running. */
  private static final List<FaultType> DEFECT_TYPES =
      List.of(
          FaultType.ERROR,
          FaultType.DELAY,
          FaultType.SLOWDOWN,
          FaultType.SLOW_DISK,
          FaultType.CPU_LIMIT);

  private static final List<FaultType> ROLLING_TYPES =
      List.of(FaultType.RESTART, FaultType.RESTART, FaultType.PAUSE, FaultType.PARTITION);

  private final Scenario chain;
  private final long seed;
  private final Set<FaultType> types;
  private final RandomStream random;
  private final TargetGenerator targets;
  private final FaultGenerator unrelatedFaults;

  ScheduleGenerator(Scenario chain, long seed, Set<FaultType> types) {
    this.chain = chain;
    this.seed = seed;
    this.types = types;
    random = new RandomStream(seed, "faults");
    targets = new TargetGenerator(chain.topology(), random);
    unrelatedFaults = new FaultGenerator(chain, random);
  }

  /** Draws independent faults if the chain or the fault types rule out the drawn pattern. */
  List<FaultEntry> drawSchedule(Set<FaultPattern> patterns) {
    List<FaultPattern> weightedPatterns =
        EnumSet.copyOf(patterns).stream()
            .flatMap(pattern -> Collections.nCopies(pattern.getWeight(), pattern).stream())
            .toList();
    List<FaultEntry> faults =
        switch (new RandomStream(seed, "pattern").drawElement(weightedPatterns)) {
          case INDEPENDENT -> List.of();
          case MILD -> drawMildFaults();
          case SIBLINGS -> drawSiblingDefects();
          case ROLLING -> drawRollingFault();
          case RECURRING -> drawRecurringFault();
        };
    if (faults.isEmpty()) {
      return unrelatedFaults.drawFaults(types, MAX_INDEPENDENT_FAULT_COUNT);
    }
    return types.contains(FaultType.SURGE) && random.drawBoolean(0.2)
        ? Stream.concat(faults.stream(), Stream.of(drawMildSurge())).toList()
        : faults;
  }

  private List<FaultEntry> drawMildFaults() {
    List<Tier> tiers = FaultGenerator.listTiers(tier -> !listDefectTypes(tier).isEmpty());
    List<FaultEntry> faults = new ArrayList<>();
    for (int count = random.drawInteger(1, 2); count > 0 && !tiers.isEmpty(); count--) {
      Tier tier = random.drawElement(tiers);
      faults.add(
          drawDefect(tier, drawLongDuration(), true)
              .withValue("target", targets.drawNodeOrGroup(tier, 0.4)));
    }
    return faults;
  }

  private List<FaultEntry> drawSiblingDefects() {
    List<Tier> tiers =
        FaultGenerator.listTiers(
            tier -> targets.hasSiblings(tier) && !listDefectTypes(tier).isEmpty());
    if (tiers.isEmpty()) {
      return List.of();
    }
    Tier tier = random.drawElement(tiers);
    List<String> siblings = targets.drawSiblings(tier);
    int end = random.drawBoolean(0.6) ? siblings.size() : random.drawInteger(2, siblings.size());
    Duration duration = drawLongDuration();
    return Stream.of(siblings.subList(0, 1), siblings.subList(1, end))
        .map(
            names -> drawDefect(tier, duration, random.drawBoolean(0.5)).withValue("target", names))
        .toList();
  }

  private List<FaultEntry> drawRollingFault() {
    List<FaultType> candidates = ROLLING_TYPES.stream().filter(types::contains).toList();
    if (candidates.isEmpty()) {
      return List.of();
    }
    FaultType type = random.drawElement(candidates);
    List<List<String>> groups =
        random.drawBoolean(0.5)
            ? TargetGenerator.divideIntoGroups(
                targets.drawSiblings(random.drawElement(List.of(Tier.values()))))
            : targets.listMachines(
                random.drawBoolean(0.5)
                    ? List.of(Tier.values())
                    : List.of(Tier.GATEWAY, Tier.BOOKING, Tier.CACHE));
    Duration period = random.drawDuration(1_000, 4_000);
    Duration duration = drawFraction(period, 0.2, 0.9);
    return IntStream.range(0, groups.size())
        .mapToObj(
            step ->
                FaultEntry.of(type, FIRST_START.plus(period.multipliedBy(step)))
                    .withValue("duration", duration)
                    .withValue("target", groups.get(step)))
        .toList();
  }

  private List<FaultEntry> drawRecurringFault() {
    Set<FaultType> candidates = EnumSet.copyOf(types);
    candidates.removeAll(Set.of(FaultType.KILL, FaultType.RELEASE));
    if (candidates.isEmpty()) {
      return List.of();
    }
    FaultEntry fault = unrelatedFaults.drawFaults(candidates, 1).get(0);
    if (fault.values().containsKey("disk")) {
      // Repeated on a role, it could damage a majority of the shard's disks.
      return List.of(fault);
    }
    Duration period = random.drawDuration(500, 3_000);
    Duration duration = drawFraction(period, 0.1, 0.7);
    return IntStream.range(0, random.drawInteger(3, 6))
        .mapToObj(step -> fault.withPeriod(FIRST_START.plus(period.multipliedBy(step)), duration))
        .toList();
  }

  private List<FaultType> listDefectTypes(Tier tier) {
    return DEFECT_TYPES.stream()
        .filter(types::contains)
        .filter(type -> type != FaultType.SLOWDOWN || chain.getCapacity(tier) > 0)
        .filter(type -> type != FaultType.SLOW_DISK || tier == Tier.STORE)
        .toList();
  }

  /** Returns a fault with no target yet. */
  private FaultEntry drawDefect(Tier tier, Duration duration, boolean isMild) {
    FaultType type = random.drawElement(listDefectTypes(tier));
    FaultEntry fault = FaultEntry.of(type, FIRST_START).withValue("duration", duration);
    return switch (type) {
      case ERROR -> fault.withValue("share", random.drawLogUniform(0.01, isMild ? 0.3 : 1));
      case SLOWDOWN -> fault.withValue("factor", random.drawLogUniform(1.1, isMild ? 2 : 20));
      case CPU_LIMIT ->
          fault.withValue(
              "cpu", unrelatedFaults.drawCores(tier, isMild ? 0.5 : FaultGenerator.MIN_CPU_SHARE));
      default -> fault.withValue("latency", random.drawDuration(5, isMild ? 150 : 1_000));
    };
  }

  private FaultEntry drawMildSurge() {
    return FaultEntry.of(FaultType.SURGE, FIRST_START)
        .withValue("duration", drawLongDuration())
        .withValue("factor", random.drawLogUniform(1.1, 1.6));
  }

  private Duration drawLongDuration() {
    return random.drawDuration(4_000, 12_000);
  }

  private Duration drawFraction(Duration period, double min, double max) {
    return Duration.ofMillis(Math.round(period.toMillis() * random.drawUniform(min, max)));
  }
}
