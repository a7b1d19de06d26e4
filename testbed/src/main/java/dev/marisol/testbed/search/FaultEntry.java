package dev.marisol.testbed.search;

import dev.marisol.checker.events.FaultType;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.scenario.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * One entry of an incident's {@code faults}, or a resize in its {@code actions}.
 *
 * @param values the entry's keys, with values that {@link YamlValues} formats
 */
record FaultEntry(Map<String, Object> values) {
  private static final Duration MIN_HALVED_DURATION = Duration.ofMillis(100);
  private static final double MIN_HALVED_FACTOR = 1.4;
  private static final String RESIZE_TYPE = "scale";

  FaultEntry {
    values = Collections.unmodifiableMap(new LinkedHashMap<>(values));
  }

  static FaultEntry of(FaultType type, Duration at) {
    return new FaultEntry(Map.of("at", at)).withValue("type", Fault.formatType(type));
  }

  static FaultEntry createResize(Duration at, Tier tier, int nodeCount) {
    return new FaultEntry(Map.of("at", at))
        .withValue("type", RESIZE_TYPE)
        .withValue("target", tier.getName())
        .withValue("count", nodeCount);
  }

  boolean isAction() {
    return RESIZE_TYPE.equals(values.get("type"));
  }

  /** Sets {@code duration}, unless the fault is instantaneous. */
  FaultEntry withPeriod(Duration at, Duration duration) {
    FaultEntry moved = withValue("at", at);
    return values.containsKey("duration") ? moved.withValue("duration", duration) : moved;
  }

  FaultEntry withValue(String key, Object value) {
    Map<String, Object> changed = new LinkedHashMap<>(values);
    changed.put(key, value);
    return new FaultEntry(changed);
  }

  String formatYaml() {
    return values.entrySet().stream()
        .map(entry -> entry.getKey() + ": " + YamlValues.formatValue(entry.getValue()))
        .collect(Collectors.joining(", ", "{", "}"));
  }

  /** Returns the milder faults that have half of this one's targets, duration or severity. */
  List<FaultEntry> listReductions() {
    List<FaultEntry> reductions = new ArrayList<>();
    if (values.get("target") instanceof List<?> names && names.size() > 1) {
      reductions.add(withValue("target", names.subList(0, names.size() / 2)));
      reductions.add(withValue("target", names.subList(names.size() / 2, names.size())));
    }
    for (String key : List.of("duration", "latency")) {
      if (values.get(key) instanceof Duration duration
          && duration.compareTo(MIN_HALVED_DURATION) >= 0) {
        reductions.add(withValue(key, Duration.ofMillis(duration.toMillis() / 2)));
      }
    }
    if (values.get("factor") instanceof Double factor && factor >= MIN_HALVED_FACTOR) {
      reductions.add(withValue("factor", RandomStream.roundNumber((1 + factor) / 2)));
    }
    return reductions;
  }
}
