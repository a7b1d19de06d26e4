package dev.marisol.testbed.scenario;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;

/** A value at a dotted {@code path}, with typed readers whose errors name origin, key and value. */
record Field(String path, Value value) {
  static final Duration MAX_DURATION = Duration.ofHours(24);

  private static final int MAX_QUOTED_LENGTH = 80;
  private static final Pattern NUMBER =
      Pattern.compile(
          "[-+]?([0-9][0-9_]{0,30}(\\.[0-9]{0,30})?|\\.[0-9]{1,30})([eE][-+]?[0-9]{1,2})?");

  /** Returns the entry {@code key} of this mapping, which is absent if the mapping lacks it. */
  Field get(String key) {
    return new Field(getChildPath(key), readMapping().get(key));
  }

  boolean isAbsent() {
    return value instanceof Value.Absent;
  }

  List<String> listKeys() {
    return List.copyOf(readMapping().entries().keySet());
  }

  void rejectUnknownKeys(Collection<String> knownKeys) {
    for (String key : listKeys()) {
      if (!knownKeys.contains(key)) {
        Field unknown = get(StringUtils.abbreviate(key, MAX_QUOTED_LENGTH));
        throw new ScenarioException(
            "%s: unknown key %s; %s"
                .formatted(
                    unknown.value.origin(), unknown.path, Suggestions.suggestName(key, knownKeys)));
      }
    }
  }

  List<Field> readList() {
    if (isAbsent()) {
      return List.of();
    }
    if (!(value instanceof Value.Sequence sequence)) {
      throw createError("must be a list");
    }
    return IntStream.range(0, sequence.elements().size())
        .mapToObj(index -> new Field(getChildPath("" + index), sequence.elements().get(index)))
        .toList();
  }

  /** Reads a list that is not empty, or a single value as a list of one. */
  List<Field> readOneOrMore() {
    List<Field> elements = value instanceof Value.Sequence ? readList() : List.of(this);
    if (elements.isEmpty()) {
      throw createError("must not be empty");
    }
    return elements;
  }

  String readText() {
    return findText()
        .filter(
            text ->
                text.codePoints()
                    .noneMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE))
        .orElseThrow(
            () ->
                createError(
                    findText().isPresent()
                        ? "must not have an unpaired surrogate"
                        : "must be text"));
  }

  String readLine(int maxLength) {
    String line = readText();
    if (line.isBlank()
        || line.length() > maxLength
        || line.chars().anyMatch(Character::isISOControl)) {
      throw createError("must be one line of 1 to " + maxLength + " characters");
    }
    return line;
  }

  boolean readBoolean() {
    return switch (findText().orElse("").toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw createError("must be true or false");
    };
  }

  String readChoice(List<String> choices) {
    return findText()
        .filter(choices::contains)
        .orElseThrow(() -> createError("must be one of " + String.join(", ", choices)));
  }

  /** Reads the constant of {@code type} whose name, in lower case, is the value. */
  <E extends Enum<E>> E readEnum(Class<E> type) {
    E[] constants = type.getEnumConstants();
    List<String> names =
        Arrays.stream(constants).map(constant -> constant.name().toLowerCase(Locale.ROOT)).toList();
    return constants[names.indexOf(readChoice(names))];
  }

  long readLong(long min, long max) {
    return findNumber(BigDecimal.valueOf(min), BigDecimal.valueOf(max))
        .filter(number -> number.stripTrailingZeros().scale() <= 0)
        .orElseThrow(() -> createError("must be an integer from " + min + " to " + max))
        .longValueExact();
  }

  int readInt(int min, int max) {
    return (int) readLong(min, max);
  }

  double readDouble(double min, double max) {
    return findNumber(BigDecimal.valueOf(min), BigDecimal.valueOf(max))
        .orElseThrow(
            () ->
                createError(
                    "must be a number from " + formatNumber(min) + " to " + formatNumber(max)))
        .doubleValue();
  }

  Duration readDuration(Duration min) {
    return findText()
        .flatMap(Durations::parse)
        .filter(duration -> duration.compareTo(min) >= 0 && duration.compareTo(MAX_DURATION) <= 0)
        .orElseThrow(
            () ->
                createError(
                    "must be a duration from %s to %dh, with a unit (us, ms, s, m or h)"
                        .formatted(Durations.format(min), MAX_DURATION.toHours())));
  }

  /** Returns the error for a value that violates {@code requirement}: "must be text". */
  ScenarioException createError(String requirement) {
    return new ScenarioException(
        "%s: %s %s, got %s"
            .formatted(
                value.origin(),
                path.isEmpty() ? "a scenario" : path,
                requirement,
                describeValue()));
  }

  static String formatNumber(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }

  Value.Mapping readMapping() {
    if (isAbsent()) {
      return Value.Mapping.fromTexts(value.origin(), Map.of());
    }
    if (!(value instanceof Value.Mapping mapping)) {
      throw createError("must be a mapping of keys to values");
    }
    return mapping;
  }

  private Optional<String> findText() {
    return value instanceof Value.Scalar scalar ? Optional.of(scalar.text()) : Optional.empty();
  }

  private Optional<BigDecimal> findNumber(BigDecimal min, BigDecimal max) {
    return findText()
        .filter(NUMBER.asMatchPredicate())
        .map(text -> new BigDecimal(text.replace("_", "")))
        .filter(number -> number.compareTo(min) >= 0 && number.compareTo(max) <= 0);
  }

  private String getChildPath(String key) {
    return path.isEmpty() ? key : path + "." + key;
  }

  private String describeValue() {
    if (value instanceof Value.Scalar scalar) {
      return '"' + StringUtils.abbreviate(scalar.text(), MAX_QUOTED_LENGTH) + '"';
    }
    if (value instanceof Value.Sequence sequence) {
      return "a list of length " + sequence.elements().size();
    }
    return isAbsent() ? "no value" : "a mapping";
  }
}
