package dev.marisol.testbed.scenario;

import dev.marisol.node.assembly.ControlParameters;
import dev.marisol.services.settings.ControlSet;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Reads {@code control_parameters} and {@code expect}, whose keys depend on the control sets. */
final class ControlKeysReader {
  private static final String EXPECT_PREFIX = "controls_";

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

  /** Returns expectations by control set name: {@code controls_off} has the key {@code off}. */
  static Map<String, Expectation> readExpectations(Field section) {
    Map<String, Expectation> expectations = new TreeMap<>();
    for (String key : section.listKeys()) {
      Field entry = section.get(key);
      String controls = key.replaceFirst("^" + EXPECT_PREFIX, "").replace('_', '-');
      if (!key.startsWith(EXPECT_PREFIX) || !isControlSet(controls)) {
        throw new ScenarioException(
            "%s: unknown key %s; expected %s and an entry of --controls, such as controls_off"
                .formatted(entry.value().origin(), entry.path(), EXPECT_PREFIX));
      }
      if (!entry.isAbsent()) {
        Expectation expectation = Expectation.readExpectation(entry);
        Optional<String> conflictingKey =
            Expectation.findKey(expectations, ControlSet.parse(controls))
                .filter(other -> !expectation.equals(expectations.get(other)));
        if (conflictingKey.isPresent()) {
          throw new ScenarioException(
              "%s: %s names the same controls as %s%s, with another expectation; remove one"
                  .formatted(
                      entry.value().origin(), entry.path(), EXPECT_PREFIX, conflictingKey.get()));
        }
        expectations.put(controls, expectation);
      }
    }
    return Collections.unmodifiableMap(expectations);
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
