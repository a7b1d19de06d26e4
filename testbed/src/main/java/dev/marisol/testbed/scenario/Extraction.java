package dev.marisol.testbed.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** Where one entry of a request's {@code extract} finds its value in a response. */
public sealed interface Extraction {
  /**
   * Returns the value, or nothing if the response lacks it.
   *
   * @param headersByName gives the values of a header, by its name in lower case
   */
  Optional<String> findValue(Function<String, List<String>> headersByName, ResponseBody body);

  /** A string, a number or a boolean in a JSON body. */
  record Json(JsonPath path) implements Extraction {
    @Override
    public Optional<String> findValue(
        Function<String, List<String>> headersByName, ResponseBody body) {
      return body.findJson()
          .flatMap(path::findValue)
          .filter(JsonNode::isValueNode)
          .map(JsonNode::asText);
    }
  }

  /** The first value of a header. */
  record Header(String name) implements Extraction {
    @Override
    public Optional<String> findValue(
        Function<String, List<String>> headersByName, ResponseBody body) {
      return headersByName.apply(name).stream().findFirst();
    }
  }

  /** The group of the first match in the body. */
  record Regex(Pattern pattern) implements Extraction {
    @Override
    public Optional<String> findValue(
        Function<String, List<String>> headersByName, ResponseBody body) {
      return body.findText()
          .map(pattern::matcher)
          .filter(Matcher::find)
          .map(match -> match.group(1));
    }
  }

  /** Reads an {@code extract} section, which may be absent. */
  static Map<String, Extraction> readExtractions(Field section) {
    Map<String, Extraction> extractionsByName = new LinkedHashMap<>();
    for (String name : section.listKeys()) {
      if (!Placeholders.NAME.matcher(name).matches() || Placeholders.SESSION_NAMES.contains(name)) {
        throw section
            .get(name)
            .createError(
                "must be named with letters, digits and _, and not be one of "
                    + Placeholders.SESSION_NAMES);
      }
      extractionsByName.put(name, readExtraction(section.get(name)));
    }
    return Collections.unmodifiableMap(extractionsByName);
  }

  private static Extraction readExtraction(Field entry) {
    if (!(entry.value() instanceof Value.Mapping)) {
      return new Json(JsonPath.readPath(entry));
    }
    entry.rejectUnknownKeys(List.of("header", "regex"));
    Field header = entry.get("header");
    Field regex = entry.get("regex");
    if (header.isAbsent() == regex.isAbsent()) {
      throw entry.createError("must be a JSON path, or have either header or regex");
    }
    if (header.isAbsent()) {
      return new Regex(readPattern(regex));
    }
    if (!ServiceRequestReader.HEADER_NAME.matcher(header.readText()).matches()) {
      throw header.createError("must be a valid header name");
    }
    return new Header(header.readText().toLowerCase(Locale.ROOT));
  }

  private static Pattern readPattern(Field field) {
    String requirement = "must be a regular expression with one capturing group";
    try {
      Pattern pattern = Pattern.compile(field.readText());
      if (pattern.matcher("").groupCount() != 1) {
        throw field.createError(requirement);
      }
      return pattern;
    } catch (PatternSyntaxException e) {
      throw field.createError(requirement + " (" + e.getDescription() + ")");
    }
  }
}
