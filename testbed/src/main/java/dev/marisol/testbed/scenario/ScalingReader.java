package dev.marisol.testbed.scenario;

import static dev.marisol.testbed.scenario.ScenarioReader.MAX_NODES;

import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Reads the keys that change node counts: {@code autoscaler}, and the {@code scale} actions. */
final class ScalingReader {
  private static final List<String> TIER_NAMES =
      ChainMembership.TIERS.stream().map(Tier::getName).toList();
  private static final List<String> AUTOSCALER_KEYS =
      List.of(
          "target_utilization",
          "min_count",
          "max_count",
          "start_delay",
          "interval",
          "scale_in_delay");

  private static final double DEFAULT_TARGET_UTILIZATION = 0.6;
  private static final Duration DEFAULT_START_DELAY = Duration.ofSeconds(30);
  private static final Duration DEFAULT_INTERVAL = Duration.ofSeconds(5);
  private static final Duration DEFAULT_SCALE_IN_DELAY = Duration.ofSeconds(60);

  /** Nodes report their metrics once or twice a second. */
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(2);

  private static final int MAX_SPARE_FACTOR = 4;

  /** A key that lets {@code tier} have as many nodes as its value. */
  private record CountKey(Tier tier, Field count) {}

  private ScalingReader() {}

  /**
   * Returns {@code topology} with {@code spare_factor} spares for each further node that {@code
   * root} can start.
   */
  static Topology addSpares(Field root, Topology topology) {
    Topology result = topology;
    for (CountKey key : listCountKeys(root)) {
      Topology previous = result;
      int count = Math.max(readCount(key.count()), previous.countSlots(key.tier()));
      result =
          topology.withMaxCounts(tier -> tier == key.tier() ? count : previous.countSlots(tier));
      if (result.countSlots() > MAX_NODES) {
        throw key.count()
            .createError(
                "must keep the total at or below %d nodes (it is %d)"
                    .formatted(MAX_NODES, result.countSlots()));
      }
    }
    Topology exact = result;
    int factor = root.get("topology").get("spare_factor").readInt(1, MAX_SPARE_FACTOR);
    return topology.withMaxCounts(
        tier ->
            topology.countNodes(tier)
                + factor * (exact.countSlots(tier) - topology.countNodes(tier)));
  }

  private static List<CountKey> listCountKeys(Field root) {
    List<CountKey> keys = new ArrayList<>();
    Field autoscaler = root.get("autoscaler");
    autoscaler.rejectUnknownKeys(TIER_NAMES);
    for (Tier tier : ChainMembership.TIERS) {
      Field section = autoscaler.get(tier.getName());
      section.rejectUnknownKeys(AUTOSCALER_KEYS);
      if (!section.isAbsent()) {
        keys.add(new CountKey(tier, section.get("max_count")));
      }
    }
    for (Field action : root.get("actions").readList()) {
      if (action.get("type").readEnum(Action.Type.class) == Action.Type.SCALE) {
        action.rejectUnknownKeys(ActionReader.listKeys(Action.Type.SCALE));
        Tier tier = readTier(action.get("target"));
        if (!autoscaler.get(tier.getName()).isAbsent()) {
          throw action.get("target").createError("must not be a tier that has an autoscaler");
        }
        keys.add(new CountKey(tier, action.get("count")));
      }
    }
    return keys;
  }

  static List<AutoscalerSettings> readAutoscalers(Field root) {
    Field autoscaler = root.get("autoscaler");

    return ChainMembership.TIERS.stream()
        .filter(tier -> !autoscaler.get(tier.getName()).isAbsent())
        .map(
            tier ->
                readAutoscaler(
                    autoscaler.get(tier.getName()),
                    tier,
                    root.get("topology").get(ScenarioReader.getCountKey(tier))))
        .toList();
  }

  static Tier readTier(Field name) {
    return ChainMembership.TIERS.get(TIER_NAMES.indexOf(name.readChoice(TIER_NAMES)));
  }

  static int readCount(Field count) {
    return count.readInt(1, MAX_NODES);
  }

  private static AutoscalerSettings readAutoscaler(Field section, Tier tier, Field initialCount) {
    Field target = section.get("target_utilization");
    Field minCount = section.get("min_count");
    int maxCount = readCount(section.get("max_count"));
    return new AutoscalerSettings(
        tier,
        target.isAbsent() ? DEFAULT_TARGET_UTILIZATION : target.readDouble(0.01, 1),
        minCount.isAbsent()
            ? Math.min(maxCount, readCount(initialCount))
            : minCount.readInt(1, maxCount),
        maxCount,
        readDuration(section.get("start_delay"), Duration.ZERO, DEFAULT_START_DELAY),
        readDuration(section.get("interval"), MIN_INTERVAL, DEFAULT_INTERVAL),
        readDuration(section.get("scale_in_delay"), Duration.ZERO, DEFAULT_SCALE_IN_DELAY));
  }

  private static Duration readDuration(Field field, Duration min, Duration defaultValue) {
    return field.isAbsent() ? defaultValue : field.readDuration(min);
  }
}
