package dev.marisol.testbed.scenario;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The syntax of the texts of a request to a user's service. */
public final class Placeholders {
  public static final String KEY = "key";
  public static final String ID = "id";
  public static final String CLIENT_ID = "client_id";
  public static final String CLIENT_INDEX = "client_index";
  public static final String JOURNEY_ID = "journey_id";

  /** The names that every request may use. */
  static final List<String> REQUEST_NAMES = List.of(KEY, ID);

  /** The names that a request may use in a scenario with populations, without extracting them. */
  static final List<String> SESSION_NAMES = List.of(KEY, ID, CLIENT_ID, CLIENT_INDEX, JOURNEY_ID);

  static final Pattern NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]*");

  /**
   * Matches <code>${VARIABLE}</code>, with the name in {@link #VARIABLE_GROUP}, or {@code {name}},
   * with the name in {@link #NAME_GROUP}. The latter is literal text unless it names a value.
   */
  public static final Pattern PATTERN =
      Pattern.compile("\\$\\{(%1$s)}|\\{(%1$s)}".formatted(NAME.pattern()));

  public static final int VARIABLE_GROUP = 1;
  public static final int NAME_GROUP = 2;

  private Placeholders() {}

  /** Returns the names that {@code group} of {@link #PATTERN} matches in {@code texts}. */
  public static Stream<String> findNames(Collection<String> texts, int group) {
    return texts.stream()
        .flatMap(text -> PATTERN.matcher(text).results())
        .map(match -> match.group(group))
        .filter(Objects::nonNull);
  }

  /** Returns {@code text} with a digit for each variable, and for each of {@code names}. */
  static String fillWithDigits(String text, Collection<String> names) {
    return PATTERN
        .matcher(text)
        .replaceAll(
            match ->
                match.group(NAME_GROUP) == null || names.contains(match.group(NAME_GROUP))
                    ? "0"
                    : Matcher.quoteReplacement(match.group()));
  }

  /** Reads a text in which every <code>${</code> starts an environment variable. */
  static String readTemplate(Field field) {
    String text = field.readText();
    if (text.contains("${key}") || text.contains("${id}")) {
      throw field.createError("must write {key} and {id} without a $");
    }
    if (fillWithDigits(text, REQUEST_NAMES).contains("${")) {
      throw field.createError("must write an environment variable as ${NAME}");
    }
    return text;
  }
}
