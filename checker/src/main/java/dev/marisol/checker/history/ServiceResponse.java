package dev.marisol.checker.history;

import java.net.HttpURLConnection;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What a user's service replied to one attempt.
 *
 * @param statusCode the HTTP status, or 0 without a response
 * @param hasWrongBody whether the status was expected and the body was not
 */
public record ServiceResponse(int statusCode, boolean hasWrongBody) {
  public static final ServiceResponse NONE = new ServiceResponse(0, false);

  private static final int MAX_STATUSES_NAMED = 4;

  /** Returns whether the status is 401, 403 or 407, which blames the caller's credentials. */
  public boolean rejectsCredentials() {
    return statusCode == HttpURLConnection.HTTP_UNAUTHORIZED
        || statusCode == HttpURLConnection.HTTP_FORBIDDEN
        || statusCode == HttpURLConnection.HTTP_PROXY_AUTH;
  }

  /** Returns a label such as {@code 401}, {@code 200_wrong_body} or {@code timed_out}. */
  public String getLabel(Outcome outcome) {
    return equals(NONE)
        ? outcome.name().toLowerCase(Locale.ROOT)
        : statusCode + (hasWrongBody ? "_wrong_body" : "");
  }

  /** Returns a label in words, such as {@code status 200 without the expected body}. */
  public static String describeLabel(String label) {
    return label
        .replaceFirst("^(?=[0-9])", "status ")
        .replace("_wrong_body", " without the expected body")
        .replace('_', ' ');
  }

  /** Lists the most frequent labels, as in {@code status 401: 1,200; timed out: 34}. */
  public static String describeCounts(Map<String, Long> countsByLabel) {
    return countsByLabel.entrySet().stream()
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .limit(MAX_STATUSES_NAMED)
            .map(
                entry ->
                    String.format(
                        Locale.ROOT, "%s: %,d", describeLabel(entry.getKey()), entry.getValue()))
            .collect(Collectors.joining("; "))
        + (countsByLabel.size() > MAX_STATUSES_NAMED ? "; ..." : "");
  }
}
