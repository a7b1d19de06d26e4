package dev.marisol.checker.history;

import java.net.HttpURLConnection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What a user's service replied to one attempt. An attempt takes several HTTP requests if the rider
 * logs in or follows a redirect.
 *
 * @param statusCode the HTTP status of the last of them, or 0 without a response
 * @param earlierResponses the responses to the others, in their order, which have none of their own
 */
public record ServiceResponse(
    int statusCode, Defect defect, Stage stage, List<ServiceResponse> earlierResponses) {
  public static final ServiceResponse NONE = new ServiceResponse(0, false);

  private static final int MAX_STATUSES_NAMED = 4;
  private static final String LOGIN_PREFIX = "login_";

  /** What is wrong that the status does not show. The ordinal is stored: append constants only. */
  public enum Defect {
    NONE(""),
    /** The status was expected, and the body was not. */
    WRONG_BODY("_wrong_body"),
    /** A redirect to the login page, or a GraphQL error that rejects the credentials. */
    UNAUTHENTICATED("_unauthenticated");

    private final String labelSuffix;

    Defect(String labelSuffix) {
      this.labelSuffix = labelSuffix;
    }
  }

  /** Which HTTP request got the response. The ordinal is stored: append constants only. */
  public enum Stage {
    /** The rider's request, or the target of its redirect. */
    REQUEST,
    /** The login that the request waits for. */
    LOGIN,
    /** The request, sent again after a login has replaced its rejected credentials. */
    RESEND
  }

  /** Creates the response to an attempt of one HTTP request. */
  public ServiceResponse(int statusCode, boolean hasWrongBody) {
    this(statusCode, hasWrongBody ? Defect.WRONG_BODY : Defect.NONE, Stage.REQUEST);
  }

  public ServiceResponse(int statusCode, Defect defect, Stage stage) {
    this(statusCode, defect, stage, List.of());
  }

  public ServiceResponse withEarlierResponses(List<ServiceResponse> responses) {
    return new ServiceResponse(statusCode, defect, stage, List.copyOf(responses));
  }

  /**
   * Returns whether the service rejected credentials that may have expired during the run. If it
   * rejects a login, or the token that it has just issued, the failure is its own.
   */
  public boolean rejectsOldCredentials() {
    return stage == Stage.REQUEST
        && (defect == Defect.UNAUTHENTICATED
            || statusCode == HttpURLConnection.HTTP_UNAUTHORIZED
            || statusCode == HttpURLConnection.HTTP_FORBIDDEN
            || statusCode == HttpURLConnection.HTTP_PROXY_AUTH);
  }

  /**
   * Returns a label such as {@code 401}, {@code 200_wrong_body}, {@code timed_out} or {@code
   * login_500}. {@code outcome} names an attempt without a response.
   */
  public String getLabel(Outcome outcome) {
    return (stage == Stage.LOGIN ? LOGIN_PREFIX : "")
        + (statusCode == 0
            ? outcome.name().toLowerCase(Locale.ROOT)
            : statusCode + defect.labelSuffix);
  }

  /** Returns a label in words, such as {@code status 200 without the expected body}. */
  public static String describeLabel(String label) {
    if (label.startsWith(LOGIN_PREFIX)) {
      return describeLabel(label.substring(LOGIN_PREFIX.length())) + " at the login";
    }
    return label
        .replaceFirst("^(?=[0-9])", "status ")
        .replace(Defect.WRONG_BODY.labelSuffix, " without the expected body")
        .replace(Defect.UNAUTHENTICATED.labelSuffix, " that asks for a login")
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
