package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.ControlSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
      variants.add(
          new Variant(
              name,
              readControls(entry.get("controls")),
              applyChanges(document.withoutVariants(), "", entry.get("set"))));
    }
    return variants;
  }

  private static @Nullable ControlSet readControls(Field field) {
    try {
      return field.isAbsent() ? null : ControlSet.parse(field.readText());
    } catch (IllegalArgumentException e) {
      throw field.createError("must be an entry of --controls (" + e.getMessage() + ")");
    }
  }

  /** Merges mappings, so that {@code store: {capacity: 1}} keeps the other keys of the store. */
  private static ScenarioDocument applyChanges(
      ScenarioDocument document, String prefix, Field changes) {
    ScenarioDocument changed = document;
    for (String key : changes.listKeys()) {
      String path = prefix + key;
      Field change = changes.get(key);
      if (path.startsWith("variants")) {
        throw change.createError("must not be set by a variant");
      }
      Field current = KeyPaths.findField(changed.getRootField(), path);
      if (ScenarioShrinker.isShrunkSize(current)) {
        throw change.createError(
            "must not be set in a scenario that was reduced to fit this machine (give --simulate or --scale)");
      }
      boolean merges =
          change.value() instanceof Value.Mapping mapping
              && !mapping.entries().isEmpty()
              && current.value() instanceof Value.Mapping;
      changed =
          merges
              ? applyChanges(changed, path + ".", change)
              : changed.withValue(path, change.value());
    }
    return changed;
  }
}
