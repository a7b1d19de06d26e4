package dev.marisol.controls.spring.client;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.client.Call;
import dev.marisol.controls.client.Client;
import dev.marisol.controls.client.Outcome;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One HTTP request on its way through a client stack, and the thread that waits for it. */
final class HttpCall {
  private static final Set<String> READ_ONLY_METHODS = Set.of("GET", "HEAD", "OPTIONS");

  private final HttpRequest request;
  private final CompletableFuture<HttpReply> result = new CompletableFuture<>();
  private volatile @Nullable HttpReply lastReply;

  HttpCall(HttpRequest request) {
    this.request = request;
  }

  HttpRequest getRequest() {
    return request;
  }

  boolean isReadOnly() {
    return READ_ONLY_METHODS.contains(request.method());
  }

  boolean hasIdempotencyKey() {
    return request
        .headers()
        .firstValue("Idempotency-Key")
        .filter(key -> !key.isBlank())
        .isPresent();
  }

  boolean hasEnded() {
    return result.isDone();
  }

  /** Aborts {@code exchange} when the caller stops waiting. */
  void addExchange(CompletableFuture<?> exchange) {
    var unused = result.whenComplete((reply, failure) -> exchange.cancel(true));
  }

  /**
   * Keeps the last reply that is true of all attempts, which says more than a filter's refusal. A
   * shed does not replace an unknown outcome, and a refused connection replaces neither.
   */
  synchronized void recordReply(HttpReply reply) {
    HttpReply previous = lastReply;
    if (previous == null
        || previous.outcome() == Outcome.NOT_FORWARDED
        || previous.outcome() == reply.outcome()
        || reply.outcome() == Outcome.UNKNOWN) {
      lastReply = reply;
    }
  }

  /** Blocks until the deadline of {@code context} at most. */
  HttpResponse<byte[]> execute(Client<HttpCall, HttpReply> client, RequestContext context)
      throws IOException {
    try {
      client.sendCall(new Call<>(this, context), result::complete);
      HttpReply reply = result.get(context.deadline().getRemainingNanos(), TimeUnit.NANOSECONDS);
      return (reply.isRefusal() ? Objects.requireNonNullElse(lastReply, reply) : reply)
          .getResponseOrThrow();
    } catch (TimeoutException e) {
      throw new HttpTimeoutException("the deadline expired before the response arrived");
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the response");
    } finally {
      result.cancel(false);
    }
  }
}
