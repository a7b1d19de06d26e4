package dev.marisol.testbed.scenario;

import java.net.HttpURLConnection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The responses that count as answers to one kind of request.
 *
 * @param statusCodes empty for 2xx, 304 and 409
 * @param bodyText what the body must contain, with its placeholders; empty for any body
 */
public record ExpectedResponse(Set<Integer> statusCodes, String bodyText) {
  /** How much of a body is searched for {@link #bodyText}. */
  public static final int MAX_BODY_BYTES = 1 << 20;

  private static final int MAX_STATUS_CODE = 599;

  /** A conflict is an answer, as the chain's {@code seat_taken} is. */
  public boolean acceptsStatus(int statusCode) {
    return statusCodes.isEmpty()
        ? isSuccess(statusCode)
            || statusCode == HttpURLConnection.HTTP_NOT_MODIFIED
            || statusCode == HttpURLConnection.HTTP_CONFLICT
        : statusCodes.contains(statusCode);
  }

  /** The text describes a success, and not the 404 or 409 that may be expected besides. */
  public boolean checksBodyOf(int statusCode) {
    boolean expectsSuccess =
        statusCodes.isEmpty() || statusCodes.stream().anyMatch(ExpectedResponse::isSuccess);
    return !bodyText.isEmpty() && (isSuccess(statusCode) || !expectsSuccess);
  }

  private static boolean isSuccess(int statusCode) {
    return statusCode / 100 == 2;
  }

  static ExpectedResponse readExpectedResponse(Field section) {
    section.rejectUnknownKeys(List.of("status", "body_contains"));
    Field status = section.get("status");
    Field text = section.get("body_contains");
    if (!text.isAbsent() && text.readText().isEmpty()) {
      throw text.createError("must not be empty");
    }
    return new ExpectedResponse(
        status.isAbsent()
            ? Set.of()
            : status.readOneOrMore().stream()
                .map(code -> code.readInt(HttpURLConnection.HTTP_OK, MAX_STATUS_CODE))
                .collect(Collectors.toUnmodifiableSet()),
        text.isAbsent() ? "" : Placeholders.readTemplate(text));
  }
}
