package dev.marisol.testbed.scenario;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Writes a scenario as the shortest self-contained file that loads to it. */
public final class MinimalYaml {
  private static final Value.Mapping DEFAULTS =
      ScenarioDocument.parse("", "").getRootField().readMapping();

  private MinimalYaml() {}

  /** Leaves out every default value, and the top-level keys in {@code omittedKeys}. */
  public static String formatScenario(Scenario scenario, Set<String> omittedKeys) {
    Value.Mapping root =
        ScenarioDocument.parse(scenario.yaml(), scenario.name()).getRootField().readMapping();
    Map<String, Value> entries = removeDefaults(root, DEFAULTS);
    entries.keySet().removeAll(omittedKeys);
    return YamlCodec.format(new Value.Mapping(root.origin(), entries));
  }

  private static Map<String, Value> removeDefaults(Value.Mapping mapping, Value.Mapping defaults) {
    Map<String, Value> entries = new LinkedHashMap<>();
    mapping
        .entries()
        .forEach(
            (key, value) -> {
              if (value instanceof Value.Mapping section
                  && defaults.get(key) instanceof Value.Mapping sectionDefaults) {
                Map<String, Value> changed = removeDefaults(section, sectionDefaults);
                if (!changed.isEmpty()) {
                  entries.put(key, new Value.Mapping(section.origin(), changed));
                }
              } else if (!YamlCodec.format(value).equals(YamlCodec.format(defaults.get(key)))) {
                entries.put(key, value);
              }
            });
    return entries;
  }
}
