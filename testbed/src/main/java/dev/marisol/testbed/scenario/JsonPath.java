package dev.marisol.testbed.scenario;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.ObjectUtils;

/**
 * A JSONPath that selects one value, such as {@code $.fares[0].price} or {@code $['a.b']}. It has
 * no wildcards, slices or filters.
 */
public record JsonPath(JsonPointer pointer) {
  /** Matches {@code .name}, {@code [0]}, {@code ['name']} or {@code ["name"]}. */
  private static final Pattern SEGMENT =
      Pattern.compile(
          "\\.([\\p{L}\\p{N}_@$-]+)|\\[(0|[1-9][0-9]{0,8})]|\\['([^'\\\\]*)']|\\[\"([^\"\\\\]*)\"]");

  static JsonPath readPath(Field field) {
    String text = field.readText();
    JsonPointer pointer = JsonPointer.empty();
    Matcher segment = SEGMENT.matcher(text);
    int endIndex = text.startsWith("$") ? 1 : -1;
    while (endIndex > 0 && segment.region(endIndex, text.length()).lookingAt()) {
      pointer =
          pointer.appendProperty(
              ObjectUtils.firstNonNull(
                  segment.group(1), segment.group(2), segment.group(3), segment.group(4)));
      endIndex = segment.end();
    }
    if (endIndex != text.length()) {
      throw field.createError(
          "must be a JSON path to one value, such as $.fares[0].price or $['a b']");
    }
    return new JsonPath(pointer);
  }

  /** Returns the value at this path in {@code document}, or nothing if it is missing or null. */
  public Optional<JsonNode> findValue(JsonNode document) {
    return Optional.of(document.at(pointer))
        .filter(value -> !value.isMissingNode() && !value.isNull());
  }
}
