package dev.marisol.testbed.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Queued;
import dev.marisol.testbed.scenario.ExpectedBody;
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
 * One request to a user's service. Its texts may hold secrets, so it never prints them.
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
    if (!kind.expected().acceptsStatus(statusCode)) {
      ServiceReply.Details details =
          rules.hasSession()
              ? inspectUnexpectedResponse(url, statusCode, headersByName)
              : ServiceReply.Details.NONE;
      return new ServiceReply(
          new ServiceResponse(statusCode, false), details.isIntermediate(), "", details);
    }
    Map<String, String> values = new HashMap<>();
    Optional<String> problem =
        kind.expected().isPrimaryStatus(statusCode)
            ? readAnswer(headersByName, new ResponseBody(responseBody), values)
            : Optional.empty();
    return new ServiceReply(
        new ServiceResponse(statusCode, problem.isPresent()),
        problem.isEmpty(),
        problem.orElse(""),
        rules.hasSession()
            ? new ServiceReply.Details(values, headersByName.apply("set-cookie"), null, false, null)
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

  private ServiceReply.Details inspectUnexpectedResponse(
      URI url, int statusCode, Function<String, List<String>> headersByName) {
    String requestUrl =
        url.getScheme()
            + "://"
            + headers.getOrDefault("host", url.getRawAuthority())
            + getTarget(url);
    return new ServiceReply.Details(
        Map.of(),
        headersByName.apply("set-cookie"),
        rules
            .findRedirectTarget(statusCode, requestUrl, headersByName.apply("location"))
            .orElse(null),
        rules.mayLogIn() && statusCode == HttpURLConnection.HTTP_UNAUTHORIZED,
        headersByName.apply("queue-wait-ms").isEmpty() ? null : findTicket(headersByName));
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
    return "%s (%s %s)".formatted(kind.name(), kind.method(), kind.path());
  }
}
