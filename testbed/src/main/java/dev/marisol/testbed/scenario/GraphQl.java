package dev.marisol.testbed.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.text.StringEscapeUtils;

/** Recognizes GraphQL requests, and the errors in their replies. */
final class GraphQl {
  private static final Pattern ENDPOINT = Pattern.compile("(?i)[^?]*/graphql(\\.json)?/?(\\?|$)");

  /** A body with placeholders need not be valid JSON, so the member is found without a parser. */
  private static final Pattern QUERY_MEMBER =
      Pattern.compile("\"query\"\\s*:\\s*\"((?:[^\"\\\\]++|\\\\.)*+)\"");

  /** What GraphQL ignores between tokens, besides white space: comments, commas and a BOM. */
  private static final Pattern IGNORED_TOKEN = Pattern.compile("#.*|[,\\uFEFF]");

  /** Matches a document that starts with a selection or an operation. */
  private static final Pattern DOCUMENT_START =
      Pattern.compile("(?s)\\s*+((query|mutation|fragment)\\b.*?)?\\{\\s*+[A-Za-z_.]");

  /**
   * The specification defines no code for rejected credentials. These are those of common servers.
   */
  private static final Pattern UNAUTHENTICATED_CODE =
      Pattern.compile("(?i)unauthenticated|unauthorized|auth_not_authenticated|invalid-jwt");

  private GraphQl() {}

  /** A request is GraphQL by the conventional name of the endpoint, or by the query in its body. */
  static boolean isRequest(String method, String path, String body) {
    return (method.equals("POST") || (method.equals("GET") && path.contains("?")))
        && (ENDPOINT.matcher(path).lookingAt()
            || isDocument(body)
            || QUERY_MEMBER
                .matcher(body)
                .results()
                .anyMatch(member -> isDocument(StringEscapeUtils.unescapeJson(member.group(1)))));
  }

  private static boolean isDocument(String text) {
    return DOCUMENT_START.matcher(IGNORED_TOKEN.matcher(text).replaceAll(" ")).lookingAt();
  }

  static boolean hasErrors(JsonNode reply) {
    return streamErrors(reply).findAny().isPresent();
  }

  /** Returns whether an error of {@code reply} has a code that means what status 401 does. */
  static boolean rejectsCredentials(JsonNode reply) {
    return streamErrors(reply)
        .flatMap(
            error ->
                Stream.of(error.at("/extensions/code"), error.at("/extensions/classification")))
        .anyMatch(code -> UNAUTHENTICATED_CODE.matcher(code.asText()).matches());
  }

  /** The reply to a batch is an array of replies. Some servers send one error as a plain text. */
  private static Stream<JsonNode> streamErrors(JsonNode reply) {
    if (reply.isArray()) {
      return reply.valueStream().flatMap(GraphQl::streamErrors);
    }
    JsonNode errors = reply.path("errors");
    return errors.isTextual() && !errors.asText().isEmpty()
        ? Stream.of(errors)
        : errors.valueStream();
  }
}
