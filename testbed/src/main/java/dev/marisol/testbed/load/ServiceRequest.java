package dev.marisol.testbed.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.checker.history.ServiceResponse.Defect;
import dev.marisol.checker.history.ServiceResponse.Stage;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Queued;
import dev.marisol.testbed.scenario.ExpectedBody;
import dev.marisol.testbed.scenario.ExpectedResponse;
import dev.marisol.testbed.scenario.Extraction;
import dev.marisol.testbed.scenario.ResponseBody;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.commons.lang3.math.NumberUtils;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request to a user's service. Its texts may hold secrets, so it never prints them.
 *
 * @param headers by their names in lower case
 * @param expectedBody that of {@code kind}, with its placeholders filled
 */
public record ServiceRequest(
    ServiceSpec.RequestSpec kind,
    long id,
    String method,
    String path,
    Map<String, String> headers,
    String body,
    ExpectedBody expectedBody,
    SessionRules rules)
    implements Message {
  static final String TICKET_HEADER = "queue-ticket";

  /** Bounds the memory of a journey. Few servers accept a longer header. */
  private static final int MAX_VALUE_LENGTH = 16_384;

  /** Returns the path and query to send to {@code url}. */
  String getTarget(URI url) {
    return rules.redirectCount() > 0 ? path : url.getRawPath() + path;
  }

  /** {@code headersByName} gives the values of a header of the response from {@code url}. */
  ServiceReply judgeResponse(
      URI url, int statusCode, Function<String, List<String>> headersByName, byte[] responseBody) {
    ExpectedResponse expected = kind.expected();
    boolean isPrimary = expected.isPrimaryStatus(statusCode);
    // A login with another expected status, such as 409, has no values for the waiting step.
    if (!expected.acceptsStatus(statusCode) || (!isPrimary && rules.stage() == Stage.LOGIN)) {
      return judgeUnexpectedStatus(url, statusCode, headersByName);
    }
    ResponseBody content = new ResponseBody(responseBody, headersByName);
    Map<String, String> values = new HashMap<>();
    Optional<String> problem =
        isPrimary ? readAnswer(headersByName, content, values) : Optional.empty();
    Defect defect =
        problem.isEmpty()
            ? Defect.NONE
            : expectedBody.rejectsCredentials(content) ? Defect.UNAUTHENTICATED : Defect.WRONG_BODY;
    return new ServiceReply(
        new ServiceResponse(statusCode, defect, rules.stage()),
        problem.isEmpty(),
        problem.orElse(""),
        rules.hasSession()
            ? new ServiceReply.Details(
                values,
                headersByName.apply("set-cookie"),
                null,
                rules.mayLogIn() && defect == Defect.UNAUTHENTICATED,
                null)
            : ServiceReply.Details.NONE);
  }

  /** Adds the extracted values to {@code values}, or returns why the response is no answer. */
  private Optional<String> readAnswer(
      Function<String, List<String>> headersByName,
      ResponseBody responseBody,
      Map<String, String> values) {
    Optional<String> problem =
        expectedBody.hasChecks() ? expectedBody.findProblem(responseBody) : Optional.empty();
    if (problem.isPresent()) {
      return problem;
    }
    for (Map.Entry<String, Extraction> entry : kind.extractions().entrySet()) {
      Optional<String> value = entry.getValue().findValue(headersByName, responseBody);
      if (value.isEmpty() || value.get().length() > MAX_VALUE_LENGTH) {
        return Optional.of(
            "it has no value of at most %d characters for extract.%s"
                .formatted(MAX_VALUE_LENGTH, entry.getKey()));
      }
      values.put(entry.getKey(), value.get());
    }
    return Optional.empty();
  }

  private ServiceReply judgeUnexpectedStatus(
      URI url, int statusCode, Function<String, List<String>> headersByName) {
    if (!rules.hasSession()) {
      return new ServiceReply(new ServiceResponse(statusCode, false), false, "");
    }
    String requestUrl =
        url.getScheme()
            + "://"
            + headers.getOrDefault("host", url.getRawAuthority())
            + getTarget(url);
    Optional<SessionRules.Location> location =
        SessionRules.findLocation(statusCode, requestUrl, headersByName.apply("location"));
    boolean isSentToLogin = location.filter(rules::isLoginPage).isPresent();
    return new ServiceReply(
        new ServiceResponse(
            statusCode, isSentToLogin ? Defect.UNAUTHENTICATED : Defect.NONE, rules.stage()),
        false,
        "",
        new ServiceReply.Details(
            Map.of(),
            headersByName.apply("set-cookie"),
            isSentToLogin ? null : location.flatMap(rules::findRedirect).orElse(null),
            rules.mayLogIn()
                && (isSentToLogin || statusCode == HttpURLConnection.HTTP_UNAUTHORIZED),
            headersByName.apply("queue-wait-ms").isEmpty() ? null : findTicket(headersByName)));
  }

  private static @Nullable Queued findTicket(Function<String, List<String>> headersByName) {
    List<String> tickets = headersByName.apply(TICKET_HEADER);
    return tickets.isEmpty()
        ? null
        : new Queued(
            RequestTemplate.encodeForHeader(tickets.get(0)),
            MILLISECONDS.toNanos(readNumber(headersByName.apply("queue-wait-ms"))),
            SECONDS.toNanos(Math.max(1, readNumber(headersByName.apply("retry-after")))));
  }

  private static int readNumber(List<String> headerValues) {
    return headerValues.isEmpty() ? 0 : NumberUtils.toInt(headerValues.get(0));
  }

  @Override
  public String toString() {
    return kind.getLabel();
  }
}
