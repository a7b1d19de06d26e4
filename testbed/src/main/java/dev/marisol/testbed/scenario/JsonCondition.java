package dev.marisol.testbed.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code expect.json}.
 *
 * @param exists whether {@code path} must have a value other than null, or must not
 * @param expectedText what that value must equal, with its placeholders; null for any value
 */
public record JsonCondition(JsonPath path, boolean exists, @Nullable String expectedText) {
  static JsonCondition readCondition(Field entry) {
    entry.rejectUnknownKeys(List.of("path", "equals", "exists"));
    Field expected = entry.get("equals");
    Field exists = entry.get("exists");
    if (entry.listKeys().contains("equals") && expected.isAbsent()) {
      throw expected.createError("must have a value (exists: false tests for null)");
    }
    if (!expected.isAbsent() && !exists.isAbsent()) {
      throw exists.createError("must not be combined with equals");
    }
    return new JsonCondition(
        JsonPath.readPath(entry.get("path")),
        exists.isAbsent() || exists.readBoolean(),
        expected.isAbsent() ? null : Placeholders.readTemplate(expected));
  }

  JsonCondition fillText(UnaryOperator<String> filler) {
    return expectedText == null
        ? this
        : new JsonCondition(path, exists, filler.apply(expectedText));
  }

  boolean isMetBy(JsonNode document) {
    Optional<JsonNode> value = path.findValue(document);
    return value.isPresent() == exists
        && (expectedText == null || isEqual(value.orElseThrow(), expectedText));
  }

  /** Numbers are compared by value, so that 12 equals 12.0, and other scalars as text. */
  private static boolean isEqual(JsonNode value, String text) {
    if (!value.isNumber()) {
      return value.isValueNode() && value.asText().equals(text);
    }
    try {
      return value.decimalValue().compareTo(new BigDecimal(text)) == 0;
    } catch (NumberFormatException e) {
      return false;
    }
  }
}
