package dev.marisol.testbed.scenario;

import dev.marisol.checker.events.FaultType;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Draws the schedule that {@code random_faults} describes from the scenario's seed.
 *
 * <p>A node fault affects one node of a group, which is a shard or any other tier. The group is
 * then left alone until {@link #CATCH_UP_TIME} after that fault's end, and a group with no spare
 * node is never drawn. So no schedule damages or removes a shard's majority, or a whole tier.
 */
final class RandomFaults {
  static final Duration CATCH_UP_TIME = Duration.ofSeconds(10);

  private static final long SEED_SALT = 0x6661756c7473L;
  private static final int MAX_DRAWS_PER_FAULT = 100_000;
  private static final List<String> TYPES =
      FaultReader.TYPES.stream()
          .filter(
              type ->
                  !EnumSet.of(
                          FaultType.KILL,
                          FaultType.RELEASE,
                          FaultType.COMMAND,
                          FaultType.EXTERNAL,
                          FaultType.CPU_LIMIT,
                          FaultType.PACKET_LOSS,
                          FaultType.PACKET_LIMIT)
                      .contains(type))
          .map(Fault::formatType)
          .toList();

  private final Scenario scenario;
  private final SplittableRandom random;
  private final List<Fault> scheduled;

  private RandomFaults(Scenario scenario) {
    this.scenario = scenario;
    random = new SplittableRandom(scenario.seed() ^ SEED_SALT);
    scheduled = new ArrayList<>(scenario.faults());
  }

  /** Returns {@code document} with the drawn faults appended to {@code faults} and a count of 0. */
  static Field inlineFaults(Field document, Scenario scenario) {
    Field section = document.get("random_faults");
    String origin = section.value().origin();
    List<Value> faults = new ArrayList<>();
    document.get("faults").readList().forEach(entry -> faults.add(entry.value()));
    faults.addAll(new RandomFaults(scenario).drawSchedule(section));
    Value withFaults =
        document.readMapping().withEntry("faults", new Value.Sequence(origin, faults));
    return new Field(
        "",
        KeyPaths.replaceValue(withFaults, "random_faults.count", new Value.Scalar(origin, "0")));
  }

  private List<Value> drawSchedule(Field section) {
    int count = section.get("count").readInt(0, FaultScheduleReader.MAX_FAULTS);
    Duration at = section.get("start").readDuration(FaultScheduleReader.MIN_START);
    Duration meanGap = section.get("mean_gap").readDuration(Duration.ofMillis(10));
    Duration minDuration = section.get("min_duration").readDuration(FaultReader.MIN_DURATION);
    Duration maxDuration = section.get("max_duration").readDuration(minDuration);
    List<String> types =
        section.get("types").readOneOrMore().stream().map(type -> type.readChoice(TYPES)).toList();
    List<Value> entries = new ArrayList<>();
    for (int failedDraws = 0; entries.size() < count; failedDraws++) {
      if (failedDraws > MAX_DRAWS_PER_FAULT || at.compareTo(Field.MAX_DURATION) > 0) {
        throw section
            .get("count")
            .createError("must be a number of faults that fit the topology, the types and 24h");
      }
      FaultType type = FaultType.valueOf(pickElement(types).toUpperCase(Locale.ROOT));
      Duration duration = drawDuration(minDuration, maxDuration);
      List<Target> groups = listEligibleGroups(type, at, at.plus(duration));
      if (!groups.isEmpty()) {
        Value entry =
            Value.Mapping.fromTexts(
                section.value().origin(), drawFault(type, at, duration, pickElement(groups)));
        scheduled.add(new FaultReader(scenario).readFault(new Field("random_faults", entry)));
        entries.add(entry);
        failedDraws = 0;
      }
      at = at.plus(drawDuration(meanGap.dividedBy(2), meanGap.multipliedBy(3).dividedBy(2)));
    }
    return entries;
  }

  private List<Target> listEligibleGroups(FaultType type, Duration start, Duration end) {
    Topology topology = scenario.topology();
    List<String> names = new ArrayList<>(List.of("gateway", "booking", "cache"));
    IntStream.range(0, topology.storeShards()).forEach(shard -> names.add("store-" + shard));
    return names.stream()
        .map(name -> Target.parse(name, topology))
        .filter(
            group ->
                switch (type) {
                  case SURGE, RELEASE, COMMAND, EXTERNAL -> true;
                  case FLUSH -> group.tier() == Tier.CACHE;
                  case DRAIN -> group.tier() != Tier.STORE && hasSpareNode(group, start, end);
                  case SLOWDOWN -> scenario.getCapacity(group.tier()) > 0;
                  case SLOW_DISK -> group.tier() == Tier.STORE && hasSpareNode(group, start, end);
                  case RESTART,
                      KILL,
                      PAUSE,
                      PARTITION,
                      DELAY,
                      ERROR,
                      CPU_LIMIT,
                      PACKET_LOSS,
                      PACKET_LIMIT ->
                      hasSpareNode(group, start, end);
                })
        .toList();
  }

  private boolean hasSpareNode(Target group, Duration start, Duration end) {
    return countInitialNodes(group) > 1
        && scheduled.stream()
            .filter(fault -> !(fault instanceof Fault.Slowdown || fault instanceof Fault.Flush))
            .filter(fault -> fault.at().compareTo(end.plus(CATCH_UP_TIME)) <= 0)
            .filter(
                fault ->
                    fault instanceof Fault.Kill
                        || start.compareTo(fault.getEnd().plus(CATCH_UP_TIME)) <= 0)
            .flatMap(fault -> fault.targets().stream())
            .flatMap(target -> target.nodeIndexes().stream())
            .noneMatch(group.nodeIndexes()::contains);
  }

  private int countInitialNodes(Target group) {
    return (int)
        group.nodeIndexes().stream().filter(node -> !scenario.topology().isSpare(node)).count();
  }

  private Map<String, String> drawFault(
      FaultType type, Duration at, Duration duration, Target group) {
    boolean isShard = group.tier() == Tier.STORE;
    String member =
        isShard
            ? pickElement(List.of("leader", "follower"))
            : Integer.toString(random.nextInt(countInitialNodes(group)));
    Map<String, String> keys = new LinkedHashMap<>();
    keys.put("at", Durations.format(at));
    keys.put("type", Fault.formatType(type));
    keys.put("target", type == FaultType.SLOWDOWN ? group.name() : group.name() + "-" + member);
    keys.put("duration", Durations.format(duration));
    keys.put("disk", isShard ? pickElement(List.of("keep", "empty", "old", "power_loss")) : "keep");
    keys.put("direction", pickElement(List.of("both", "inbound", "outbound")));
    keys.put("latency", random.nextInt(1, 201) + "ms");
    keys.put(
        "factor", Field.formatNumber(random.nextInt(12, type == FaultType.SURGE ? 31 : 51) / 10.0));
    if (type == FaultType.ERROR) {
      keys.put("share", Field.formatNumber(random.nextInt(1, 11) / 10.0));
    }
    keys.keySet().retainAll(FaultReader.listKeys(type));
    return keys;
  }

  private Duration drawDuration(Duration min, Duration max) {
    return Duration.ofMillis(random.nextLong(min.toMillis(), max.toMillis() + 1));
  }

  private <T> T pickElement(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
