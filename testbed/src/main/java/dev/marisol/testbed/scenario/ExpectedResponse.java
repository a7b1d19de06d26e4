package dev.marisol.testbed.scenario;

import java.net.HttpURLConnection;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The responses that count as answers to one kind of request.
 *
 * @param statusCodes empty for 2xx, 304 and 409
 */
public record ExpectedResponse(Set<Integer> statusCodes, ExpectedBody body) {
  /** How much of a body is checked. */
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

  /**
   * Returns whether an answer with {@code statusCode} is what the request is for, and not the 404
   * or 409 that may be expected besides. Only such an answer is checked, and has values to extract.
   */
  public boolean isPrimaryStatus(int statusCode) {
    boolean expectsSuccess =
        statusCodes.isEmpty() || statusCodes.stream().anyMatch(ExpectedResponse::isSuccess);
    return isSuccess(statusCode) || !expectsSuccess;
  }

  private static boolean isSuccess(int statusCode) {
    return statusCode / 100 == 2;
  }

  static ExpectedResponse readExpectedResponse(Field section, boolean looksLikeGraphQl) {
    section.rejectUnknownKeys(
        Stream.concat(Stream.of("status"), ExpectedBody.KEYS.stream()).toList());
    Field status = section.get("status");

    return new ExpectedResponse(
        status.isAbsent()
            ? Set.of()
            : status.readOneOrMore().stream()
                .map(code -> code.readInt(HttpURLConnection.HTTP_OK, MAX_STATUS_CODE))
                .collect(Collectors.toUnmodifiableSet()),
        ExpectedBody.readExpectedBody(section, looksLikeGraphQl));
  }
}
