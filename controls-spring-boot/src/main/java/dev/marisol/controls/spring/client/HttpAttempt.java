package dev.marisol.controls.spring.client;

import dev.marisol.controls.client.Outcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The body of one attempt, and the outcome that follows from its use. A client that follows
 * redirects reports only how the last exchange ended. It cannot send the first one without reading
 * the body or its length, which it does once it has a connection. Thread-safe.
 */
final class HttpAttempt implements HttpRequest.BodyPublisher {
  /** Up to this version, the JDK is known to read the length once for each HTTP/1.1 exchange. */
  private static final int MAX_VERIFIED_JDK = 25;

  private final HttpCall call;

  /** Of the client. From then on, a resend may be that of a stream which was not processed. */
  private final AtomicBoolean hasSeenHttp2;

  private final boolean refusesResend;
  private final HttpRequest.BodyPublisher body;
  private volatile boolean mayBeSent;

  HttpAttempt(HttpCall call, HttpClient client, AtomicBoolean hasSeenHttp2) {
    this.hasSeenHttp2 = hasSeenHttp2;
    refusesResend =
        (client.version() == HttpClient.Version.HTTP_1_1
                || (call.isReadOnly() && !hasSeenHttp2.get()))
            && client.followRedirects() == HttpClient.Redirect.NEVER
            && client.authenticator().isEmpty()
            && client.getClass().getModule().equals(HttpClient.class.getModule())
            && Runtime.version().feature() <= MAX_VERIFIED_JDK;
    this.call = call;
    body = call.getRequest().bodyPublisher().orElseGet(HttpRequest.BodyPublishers::noBody);
  }

  @Override
  public long contentLength() {
    if (mayBeSent && refusesResend) {
      // The JDK's client resends a GET after a lost connection, outside the retry budget.
      throw new UncheckedIOException(new IOException("the connection closed before the response"));
    }
    mayBeSent = true;
    return body.contentLength();
  }

  @Override
  public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
    mayBeSent = true;
    body.subscribe(subscriber);
  }

  HttpReply classifyResponse(HttpResponse<byte[]> response) {
    if (response.version() != HttpClient.Version.HTTP_1_1) {
      hasSeenHttp2.set(true);
    }
    HttpReply reply = HttpReply.fromResponse(response);
    return reply.outcome() != Outcome.SHED || !mayFollowExecution(response) || call.isReadOnly()
        ? reply
        : createRedirectFailure("status " + response.statusCode());
  }

  /** Of the redirects, only 307 and 308 say that the request was not executed. */
  private static boolean mayFollowExecution(HttpResponse<byte[]> response) {
    return response
        .previousResponse()
        .filter(
            previous ->
                (previous.statusCode() >= 301 && previous.statusCode() <= 303)
                    || mayFollowExecution(previous))
        .isPresent();
  }

  HttpReply classifyFailure(Throwable failure) {
    HttpReply reply = HttpReply.fromFailure(failure);
    if (reply.outcome() != Outcome.NOT_FORWARDED || !mayBeSent) {
      return reply;
    }
    return call.isReadOnly()
        ? new HttpReply(Outcome.UNKNOWN, null, reply.failure())
        : createRedirectFailure(String.valueOf(reply.failure()));
  }

  /** The exception has no cause, since callers take a {@code ConnectException} for "not sent". */
  private HttpReply createRedirectFailure(String detail) {
    return HttpReply.fromFailure(
        new IOException(
            call.getRequest().method()
                + " may have been executed, but its redirect failed with "
                + detail));
  }
}
