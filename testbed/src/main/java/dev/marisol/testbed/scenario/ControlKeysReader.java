package dev.marisol.testbed.scenario;

import dev.marisol.node.assembly.ControlParameters;
import dev.marisol.services.settings.ControlSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads {@code control_parameters} and {@code expect}, whose keys depend on the control sets. */
final class ControlKeysReader {
  private static final String EXPECT_PREFIX = "controls_";
  private static final List<String> VERDICTS = List.of("recovered", "collapsed", "degraded");

  private ControlKeysReader() {}

  /** Flattens nested mappings to dotted names, such as {@code netflix.algorithm}. */
  static Map<String, String> readParameters(Field section) {
    Map<String, String> parameters = new TreeMap<>();
    collectParameters(section, "", parameters);
    try {
      ControlParameters.validateParameters(parameters);
    } catch (IllegalArgumentException e) {
      throw new ScenarioException(
          section.value().origin() + ": " + section.path() + ": " + e.getMessage(), e);
    }
    return Collections.unmodifiableMap(parameters);
  }

  /** Returns verdict names by control set name: {@code controls_off} has the key {@code off}. */
  static Map<String, String> readExpectedVerdicts(Field section) {
    Map<String, String> verdicts = new TreeMap<>();
    for (String key : section.listKeys()) {
      Field verdict = section.get(key);
      String controls = key.replaceFirst("^" + EXPECT_PREFIX, "").replace('_', '-');
      if (!key.startsWith(EXPECT_PREFIX) || !isControlSet(controls)) {
        throw new ScenarioException(
            "%s: unknown key %s; expected %s and an entry of --controls, such as controls_off"
                .formatted(verdict.value().origin(), verdict.path(), EXPECT_PREFIX));
      }
      if (!verdict.isAbsent()) {
        verdicts.put(controls, verdict.readChoice(VERDICTS));
      }
    }
    return Collections.unmodifiableMap(verdicts);
  }

  private static void collectParameters(Field section, String prefix, Map<String, String> result) {
    for (String key : section.listKeys()) {
      Field field = section.get(key);
      if (field.value() instanceof Value.Mapping) {
        collectParameters(field, prefix + key + ".", result);
      } else {
        result.put(prefix + key, field.readText());
      }
    }
  }

  private static boolean isControlSet(String name) {
    try {
      ControlSet.parse(name);
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }
}
