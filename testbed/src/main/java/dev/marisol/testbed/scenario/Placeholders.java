package dev.marisol.testbed.scenario;

import java.util.regex.Pattern;

/** The syntax of the texts of a request to a user's service. */
public final class Placeholders {
  /** Matches <code>${NAME}</code>, with the name in group 1, or {@code {key}} or {@code {id}}. */
  public static final Pattern PATTERN =
      Pattern.compile("\\$\\{([A-Za-z_][A-Za-z0-9_]*)}|\\{(?:key|id)}");

  private Placeholders() {}

  /** Reads a text in which every <code>${</code> starts an environment variable. */
  static String readTemplate(Field field) {
    String text = field.readText();
    if (text.contains("${key}") || text.contains("${id}")) {
      throw field.createError("must write {key} and {id} without a $");
    }
    if (PATTERN.matcher(text).replaceAll("0").contains("${")) {
      throw field.createError("must write an environment variable as ${NAME}");
    }
    return text;
  }
}
