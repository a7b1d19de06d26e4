package dev.marisol.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.runtime.Message;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.util.Map;

/**
 * One request to a user's service. Its texts may hold secrets, so it never prints them.
 *
 * @param expectedText {@code expect.body_contains} with its placeholders filled
 */
public record ServiceRequest(
    ServiceSpec.RequestSpec kind,
    long id,
    String path,
    Map<String, String> headers,
    String body,
    String expectedText)
    implements Message {

  String method() {
    return kind.method();
  }

  ServiceReply judgeResponse(int statusCode, byte[] responseBody) {
    boolean hasExpectedStatus = kind.expected().acceptsStatus(statusCode);
    boolean hasWrongBody =
        hasExpectedStatus
            && kind.expected().checksBodyOf(statusCode)
            && !new String(responseBody, UTF_8).contains(expectedText);
    return new ServiceReply(
        new ServiceResponse(statusCode, hasWrongBody), hasExpectedStatus && !hasWrongBody);
  }

  @Override
  public String toString() {
    return "%s (%s %s)".formatted(kind.name(), kind.method(), kind.path());
  }
}
