package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.ControlSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a scenario's {@code variants}.
 *
 * @param controls null to run with each entry of {@code --controls}
 * @param document the scenario with the variant's {@code set} applied
 */
public record Variant(String name, @Nullable ControlSet controls, ScenarioDocument document) {
  private static final int MAX_COUNT = 32;
  private static final int MAX_NAME_LENGTH = 60;

  /** The keys that an effective scenario replaces by what they describe. */
  private static final Pattern INLINED_KEYS =
      Pattern.compile("(workload\\.rate_csv|random_faults)(\\..*)?");

  /** Returns the variants of {@code document}, in the order of its file. */
  public static List<Variant> readVariants(ScenarioDocument document) {
    Field list = document.getRootField().get("variants");
    if (list.readList().size() > MAX_COUNT) {
      throw list.createError("must have at most " + MAX_COUNT + " entries");
    }
    Set<String> names = new HashSet<>();
    List<Variant> variants = new ArrayList<>();
    for (Field entry : list.readList()) {
      entry.rejectUnknownKeys(List.of("name", "controls", "set"));
      String name = entry.get("name").readLine(MAX_NAME_LENGTH);
      if (!names.add(name)) {
        throw entry.get("name").createError("must differ from the names of the other variants");
      }
      Map<String, Value> valuesByPath = new LinkedHashMap<>();
      ScenarioDocument changed =
          applyChanges(document.withoutVariants(), "", entry.get("set"), valuesByPath);
      valuesByPath.keySet().forEach(changed::rejectIneffectiveKey);
      variants.add(new Variant(name, readControls(entry.get("controls")), changed));
    }
    return variants;
  }

  /**
   * Resolves {@code document} so that its {@link Scenario#yaml} also repeats every variant. That
   * text holds derived values, such as a CSV file's rows and drawn faults, so each variant's {@code
   * set} must hold its own.
   */
  public static Scenario resolveWithVariants(ScenarioDocument document) {
    ScenarioDocument effectiveBase = document.withoutVariants().toEffectiveDocument();
    ScenarioDocument result = document;
    for (Field entry : document.getRootField().get("variants").readList()) {
      Field changes = entry.get("set");
      Map<String, Value> valuesByPath = new LinkedHashMap<>();
      Field effective =
          applyChanges(document.withoutVariants(), "", changes, valuesByPath)
              .toEffectiveDocument()
              .getRootField();
      valuesByPath.keySet().removeIf(INLINED_KEYS.asMatchPredicate());
      ScenarioDocument replayed = effectiveBase;
      for (Map.Entry<String, Value> change : valuesByPath.entrySet()) {
        replayed = replayed.withValue(change.getKey(), change.getValue());
      }
      collectDifferences(replayed.getRootField(), effective, valuesByPath);
      if (!changes.isAbsent()) {
        result =
            result.withValue(
                changes.path(), new Value.Mapping(changes.value().origin(), valuesByPath));
      }
    }
    return result.resolve();
  }

  /** Resolves this variant as a scenario of its own, whose name ends with the variant's. */
  public Scenario resolveAsScenario() {
    String prefix = StringUtils.left(document.resolve().name(), 2 * MAX_NAME_LENGTH);
    return document.withValue("name", new Value.Scalar("variants", prefix + ": " + name)).resolve();
  }

  /** Appends to {@code valuesByPath} the changes that turn {@code actual} into {@code expected}. */
  private static void collectDifferences(
      Field actual, Field expected, Map<String, Value> valuesByPath) {
    if (INLINED_KEYS.matcher(expected.path()).matches() || actual.equals(expected)) {
      return;
    }
    if (actual.value() instanceof Value.Mapping && expected.value() instanceof Value.Mapping) {
      for (String key : expected.listKeys()) {
        collectDifferences(actual.get(key), expected.get(key), valuesByPath);
      }
    } else if (!YamlCodec.formatInline(actual.value())
        .equals(YamlCodec.formatInline(expected.value()))) {
      valuesByPath.remove(expected.path());
      valuesByPath.put(expected.path(), expected.value());
    }
  }

  private static @Nullable ControlSet readControls(Field field) {
    try {
      return field.isAbsent() ? null : ControlSet.parse(field.readText());
    } catch (IllegalArgumentException e) {
      throw field.createError("must be an entry of --controls (" + e.getMessage() + ")");
    }
  }

  /**
   * Merges mappings, so that {@code store: {capacity: 1}} keeps the other keys of the store. Adds
   * each replaced value to {@code valuesByPath}.
   */
  private static ScenarioDocument applyChanges(
      ScenarioDocument document, String prefix, Field changes, Map<String, Value> valuesByPath) {
    ScenarioDocument changed = document;
    for (String key : changes.listKeys()) {
      String path = prefix + key;
      Field change = changes.get(key);
      if (path.startsWith("variants")) {
        throw change.createError("must not be set by a variant");
      }
      Field current = KeyPaths.findField(changed.getRootField(), path);
      boolean merges =
          change.value() instanceof Value.Mapping mapping
              && !mapping.entries().isEmpty()
              && current.value() instanceof Value.Mapping;
      if (merges) {
        changed = applyChanges(changed, path + ".", change, valuesByPath);
      } else {
        changed = changed.withValue(path, change.value());
        valuesByPath.remove(path);
        valuesByPath.put(path, change.value());
      }
    }
    return changed;
  }
}
