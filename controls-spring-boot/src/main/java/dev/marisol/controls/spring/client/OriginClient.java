package dev.marisol.controls.spring.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.Deadline;
import dev.marisol.controls.client.Call;
import dev.marisol.controls.client.Client;
import dev.marisol.controls.client.Outcome;
import dev.marisol.controls.client.ReplyListener;
import dev.marisol.controls.routing.Health;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Sends attempts to one HTTP server, whichever origin their request names. Thread-safe. */
final class OriginClient implements Client<HttpCall, HttpReply> {
  /** How long a server that took no connection is used only if no other does. */
  private static final long RECONNECT_DELAY_NANOS = SECONDS.toNanos(1);

  private final HttpClient client;
  private final String origin;
  private final AtomicBoolean hasSeenHttp2;
  private volatile long reconnectNanos = System.nanoTime();

  OriginClient(HttpClient client, URI uri, AtomicBoolean hasSeenHttp2) {
    this.hasSeenHttp2 = hasSeenHttp2;
    this.client = client;
    origin = getOrigin(uri);
  }

  private static String getOrigin(URI uri) {
    return uri.getScheme() + "://" + uri.getRawAuthority();
  }

  boolean servesUri(URI uri) {
    return origin.equalsIgnoreCase(getOrigin(uri));
  }

  @Override
  public Health getHealth() {
    return System.nanoTime() - reconnectNanos < 0 ? Health.SUSPECT : Health.HEALTHY;
  }

  @Override
  public void sendCall(Call<HttpCall> call, ReplyListener<HttpReply> listener) {
    if (call.request().hasEnded()) {
      listener.onReply(HttpReply.PROTOCOL.createRefusal(Outcome.SHED));
      return;
    }
    HttpAttempt attempt = new HttpAttempt(call.request(), client, hasSeenHttp2);
    CompletableFuture<HttpResponse<byte[]>> exchange =
        client.sendAsync(createAttempt(call, attempt), HttpResponse.BodyHandlers.ofByteArray());
    call.request().addExchange(exchange);
    var unused =
        exchange.whenComplete(
            (response, failure) -> {
              HttpReply reply =
                  failure == null
                      ? attempt.classifyResponse(response)
                      : attempt.classifyFailure(failure);
              if (reply.outcome() == Outcome.NOT_FORWARDED) {
                reconnectNanos = System.nanoTime() + RECONNECT_DELAY_NANOS;
              }
              call.request().recordReply(reply);
              listener.onReply(reply);
            });
  }

  private HttpRequest createAttempt(Call<HttpCall> call, HttpRequest.BodyPublisher body) {
    HttpRequest request = call.request().getRequest();
    URI uri = request.uri();
    String query = uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery();
    HttpRequest.Builder attempt =
        HttpRequest.newBuilder(request, (name, value) -> true)
            .method(request.method(), body)
            .uri(URI.create(origin + uri.getRawPath() + query));
    ContextHeaders.writeContext(call.context(), attempt::setHeader);
    request
        .headers()
        .firstValue(ContextHeaders.TIMEOUT_HEADER)
        .filter(millis -> isShorterTimeout(millis, call.context().deadline()))
        .ifPresent(millis -> attempt.setHeader(ContextHeaders.TIMEOUT_HEADER, millis));
    return attempt.build();
  }

  private static boolean isShorterTimeout(String millis, Deadline deadline) {
    return millis.matches("[0-9]+")
        && ContextHeaders.parseNumber(ContextHeaders.TIMEOUT_HEADER, millis)
            < NANOSECONDS.toMillis(deadline.getRemainingNanos());
  }
}
