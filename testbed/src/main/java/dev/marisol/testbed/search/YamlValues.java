package dev.marisol.testbed.search;

import dev.marisol.testbed.scenario.Durations;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.math.BigDecimal;
import java.time.Duration;

/** Formats drawn values as the YAML of a scenario key. */
final class YamlValues {
  private YamlValues() {}

  /** Formats a duration, a number, a plain word or a list of plain words. */
  static String formatValue(Object value) {
    if (value instanceof Duration duration) {
      return Durations.format(duration);
    }
    return value instanceof Double number
        ? BigDecimal.valueOf(number).stripTrailingZeros().toPlainString()
        : value.toString();
  }

  static ScenarioDocument setValue(ScenarioDocument document, String path, Object value) {
    return document.withValue(path, formatValue(value), "search");
  }
}
