package dev.marisol.peers;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Typed access to one preset's parameters. A key that no getter has asked for is unknown. */
final class PresetParameters {
  private static final double MAX_MILLIS = 60_000;

  private final String prefix;
  private final double queueScale;
  private final Map<String, String> values;
  private final Set<String> knownKeys = new TreeSet<>();

  PresetParameters(String presetName, Map<String, String> values, double queueScale) {
    this.queueScale = queueScale;
    this.prefix = presetName + ".";
    this.values = values;
  }

  /** Returns a default queue length or delay, shortened for riders that wait less than a second. */
  double scaleQueue(double defaultValue) {
    return queueScale * defaultValue;
  }

  double getNumber(String name, double defaultValue, double min, double max) {
    String text = getText(name);
    if (text == null) {
      return defaultValue;
    }
    String expected = "a number in [" + min + ", " + max + "]";
    double value;
    try {
      value = Double.parseDouble(text);
    } catch (NumberFormatException e) {
      throw createError(name, expected, text);
    }
    if (!(value >= min && value <= max)) {
      throw createError(name, expected, text);
    }
    return value;
  }

  double getMillis(String name, double defaultValue, double min) {
    return getNumber(name, defaultValue, min, MAX_MILLIS);
  }

  boolean getBoolean(String name, boolean defaultValue) {
    return getChoice(name, defaultValue, List.of(true, false));
  }

  <E extends Enum<E>> E getEnum(String name, E defaultValue) {
    return getChoice(
        name, defaultValue, Arrays.asList(defaultValue.getDeclaringClass().getEnumConstants()));
  }

  void rejectUnknownKeys() {
    for (String key : new TreeSet<>(values.keySet())) {
      if (key.startsWith(prefix) && !knownKeys.contains(key)) {
        throw new IllegalArgumentException("unknown key " + key + "; expected one of " + knownKeys);
      }
    }
  }

  private <T> T getChoice(String name, T defaultValue, List<T> choices) {
    String text = getText(name);
    if (text == null) {
      return defaultValue;
    }
    List<String> names =
        choices.stream().map(choice -> choice.toString().toLowerCase(Locale.ROOT)).toList();
    if (!names.contains(text)) {
      throw createError(name, "one of " + names, text);
    }
    return choices.get(names.indexOf(text));
  }

  private @Nullable String getText(String name) {
    knownKeys.add(prefix + name);
    return values.get(prefix + name);
  }

  private IllegalArgumentException createError(String name, String expected, String text) {
    return new IllegalArgumentException(prefix + name + " must be " + expected + ", got " + text);
  }
}
