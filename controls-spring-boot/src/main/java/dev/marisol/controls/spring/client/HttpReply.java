package dev.marisol.controls.spring.client;

import dev.marisol.controls.client.Outcome;
import dev.marisol.controls.client.Protocol;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpResponse;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The end of one attempt: a response, a failure, or neither for a refusal by a filter. */
record HttpReply(
    Outcome outcome, @Nullable HttpResponse<byte[]> response, @Nullable Throwable failure) {
  static final Protocol<HttpReply> PROTOCOL =
      new Protocol<>() {
        @Override
        public Outcome classifyReply(HttpReply reply) {
          return reply.outcome();
        }

        @Override
        public HttpReply createRefusal(Outcome outcome) {
          return new HttpReply(outcome, null, null);
        }
      };

  private static final Set<Integer> FAILURE_STATUSES = Set.of(500, 502, 503, 504);

  static HttpReply fromResponse(HttpResponse<byte[]> response) {
    int status = response.statusCode();
    if (status == 429
        || (status == 503 && response.headers().firstValue("Retry-After").isPresent())) {
      return new HttpReply(Outcome.SHED, response, null);
    }
    return new HttpReply(
        FAILURE_STATUSES.contains(status) ? Outcome.UNKNOWN : Outcome.ANSWERED, response, null);
  }

  static HttpReply fromFailure(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    boolean wasNotSent =
        cause instanceof ConnectException
            || cause instanceof HttpConnectTimeoutException
            || isFailedTunnel(cause);
    return new HttpReply(wasNotSent ? Outcome.NOT_FORWARDED : Outcome.UNKNOWN, null, cause);
  }

  /** The JDK has no type for a proxy's reply that it got no connection. */
  private static boolean isFailedTunnel(@Nullable Throwable failure) {
    return failure instanceof IOException
        && String.valueOf(failure.getMessage()).startsWith("Tunnel failed, got: 5");
  }

  boolean isRefusal() {
    return response == null && failure == null;
  }

  HttpResponse<byte[]> getResponseOrThrow() throws IOException {
    if (response != null) {
      return response;
    }
    if (failure == null) {
      throw new ConnectException("no replica takes connections");
    }
    throw failure instanceof IOException cause ? cause : new IOException(failure);
  }
}
