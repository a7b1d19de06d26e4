package dev.marisol.testbed.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What the body of an answer must satisfy. The texts have placeholders until {@link #fillTexts}.
 *
 * @param requiredText empty for none
 * @param isGraphQl whether the body must be JSON without GraphQL's {@code errors}
 */
public record ExpectedBody(
    String requiredText,
    List<String> excludedTexts,
    List<JsonCondition> conditions,
    boolean isGraphQl) {
  /** Accepts every body. */
  public static final ExpectedBody ANY = new ExpectedBody("", List.of(), List.of(), false);

  static final List<String> KEYS = List.of("body_contains", "body_excludes", "json", "graphql");

  /**
   * Reads {@link #KEYS} from {@code expect}; {@code looksLikeGraphQl} is the default of {@code
   * graphql}.
   */
  static ExpectedBody readExpectedBody(Field section, boolean looksLikeGraphQl) {
    Field required = section.get("body_contains");
    Field graphQl = section.get("graphql");
    return new ExpectedBody(
        required.isAbsent() ? "" : readText(required),
        streamEntries(section.get("body_excludes")).map(ExpectedBody::readText).toList(),
        streamEntries(section.get("json")).map(JsonCondition::readCondition).toList(),
        graphQl.isAbsent() ? looksLikeGraphQl : graphQl.readBoolean());
  }

  private static Stream<Field> streamEntries(Field field) {
    return field.isAbsent() ? Stream.empty() : field.readOneOrMore().stream();
  }

  private static String readText(Field field) {
    if (field.readText().isEmpty()) {
      throw field.createError("must not be empty");
    }
    return Placeholders.readTemplate(field);
  }

  /** Returns whether the body has to be read at all. */
  public boolean hasChecks() {
    return !equals(ANY);
  }

  /** Returns every text that may have placeholders. */
  public List<String> listTexts() {
    return Stream.of(
            Stream.of(requiredText),
            excludedTexts.stream(),
            conditions.stream().map(JsonCondition::expectedText).filter(Objects::nonNull))
        .flatMap(texts -> texts)
        .toList();
  }

  /** Returns a copy with {@code filler} applied to each of {@link #listTexts}. */
  public ExpectedBody fillTexts(UnaryOperator<String> filler) {
    return hasChecks()
        ? new ExpectedBody(
            filler.apply(requiredText),
            excludedTexts.stream().map(filler).toList(),
            conditions.stream().map(condition -> condition.fillText(filler)).toList(),
            isGraphQl)
        : this;
  }

  /** Returns why {@code body} is no answer. The reason quotes no text, since that may be secret. */
  public Optional<String> findProblem(ResponseBody body) {
    String text = body.findText().orElse(null);
    if (text == null) {
      return Optional.of("its Content-Encoding is neither valid gzip nor valid deflate");
    }
    if (!text.contains(requiredText)) {
      return Optional.of("it lacks the text of expect.body_contains");
    }
    if (excludedTexts.stream().anyMatch(text::contains)) {
      return Optional.of("it has a text of expect.body_excludes");
    }
    return isGraphQl || !conditions.isEmpty() ? findJsonProblem(body) : Optional.empty();
  }

  private Optional<String> findJsonProblem(ResponseBody body) {
    JsonNode document = body.findJson().orElse(null);
    if (document == null) {
      return Optional.of(
          "it is not JSON of at most 1 MiB, which expect.json and expect.graphql need");
    }
    if (isGraphQl && GraphQl.hasErrors(document)) {
      return Optional.of("it has GraphQL errors, which only expect.graphql: false accepts");
    }
    return conditions.stream()
        .filter(condition -> !condition.isMetBy(document))
        .findFirst()
        .map(condition -> "it fails expect.json." + conditions.indexOf(condition));
  }

  /** Returns whether {@code body} has a GraphQL error that means what status 401 does. */
  public boolean rejectsCredentials(ResponseBody body) {
    return isGraphQl && body.findJson().filter(GraphQl::rejectsCredentials).isPresent();
  }
}
