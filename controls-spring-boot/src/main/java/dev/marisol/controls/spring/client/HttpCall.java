package dev.marisol.controls.spring.client;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.retry.AttemptStatus;
import dev.marisol.controls.retry.CallAttempt;
import dev.marisol.controls.retry.RetryExecutor;
import dev.marisol.controls.retry.RetryableCall;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The attempts of one HTTP request. The result of an attempt is its completed exchange. */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks pass on every failure.
final class HttpCall implements RetryableCall<CompletableFuture<HttpResponse<byte[]>>> {
  private static final Set<String> IDEMPOTENT_METHODS =
      Set.of("GET", "HEAD", "OPTIONS", "PUT", "DELETE");
  private static final Set<Integer> FAILURE_STATUSES = Set.of(500, 502, 503, 504);

  private final HttpClient client;
  private final HttpRequest request;
  private final RequestContext context;
  private final int replicaCount;
  private final Replicas.CallRoute route;
  private final boolean isIdempotent;
  private final CompletableFuture<HttpResponse<byte[]>> result = new CompletableFuture<>();

  /** The replica of the latest attempt, unless that has been answered or shed. */
  private volatile int unansweredIndex = -1;

  HttpCall(HttpClient client, HttpRequest request, RequestContext context, Replicas replicas) {
    this.client = client;
    this.request = request;
    this.context = context;
    replicaCount = replicas.getCount();
    route = replicas.new CallRoute();
    isIdempotent =
        IDEMPOTENT_METHODS.contains(request.method())
            || request.headers().firstValue("Idempotency-Key").isPresent();
  }

  /** Blocks until the deadline at most, and aborts the attempts that are then open. */
  HttpResponse<byte[]> execute(RetryExecutor executor) throws IOException {
    if (context.deadline().isExpired()) {
      throw new HttpTimeoutException("the deadline expired before the request was sent");
    }
    try {
      executor.execute(context, this);
      return result.get(context.deadline().getRemainingNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      recordFailure();
      throw new HttpTimeoutException("the deadline expired before the response arrived");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the response");
    } finally {
      result.cancel(false);
    }
  }

  @Override
  public void sendAttempt(CallAttempt<CompletableFuture<HttpResponse<byte[]>>> attempt) {
    sendToReplica(attempt, 1);
  }

  /** A replica that takes no connection has had no work, so the next one costs no credit. */
  private void sendToReplica(
      CallAttempt<CompletableFuture<HttpResponse<byte[]>>> attempt, int connectCount) {
    if (result.isDone()) {
      attempt.complete(result, AttemptStatus.REJECTED);
      return;
    }
    int index = route.selectReplica(attempt.getContext());
    unansweredIndex = index;
    HttpRequest.Builder copy =
        HttpRequest.newBuilder(request, (name, value) -> true)
            .uri(route.resolveUri(index, request.uri()));
    ContextHeaders.writeContext(attempt.getContext(), copy::setHeader);
    CompletableFuture<HttpResponse<byte[]>> exchange =
        client.sendAsync(copy.build(), HttpResponse.BodyHandlers.ofByteArray());
    result.whenComplete((response, failure) -> exchange.cancel(true));
    exchange.whenComplete(
        (response, failure) -> {
          if (failure == null) {
            attempt.complete(exchange, classifyResponse(response, index));
          } else if (!isConnectFailure(failure)) {
            attempt.complete(
                exchange, isIdempotent ? AttemptStatus.FAILED : AttemptStatus.REJECTED);
          } else {
            route.recordConnectFailure(index);
            if (connectCount < replicaCount) {
              sendToReplica(attempt, connectCount + 1);
            } else {
              attempt.complete(
                  exchange, isIdempotent ? AttemptStatus.NOT_FORWARDED : AttemptStatus.REJECTED);
            }
          }
        });
  }

  private AttemptStatus classifyResponse(HttpResponse<?> response, int index) {
    int status = response.statusCode();
    if (status == 429
        || (status == 503 && response.headers().firstValue("Retry-After").isPresent())) {
      unansweredIndex = -1;
      route.recordShed();
      return AttemptStatus.REJECTED;
    }
    if (FAILURE_STATUSES.contains(status)) {
      return isIdempotent ? AttemptStatus.FAILED : AttemptStatus.REJECTED;
    }
    unansweredIndex = -1;
    route.recordAnswer(index);
    return AttemptStatus.SUCCEEDED;
  }

  private static boolean isConnectFailure(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException;
  }

  @Override
  public void onResult(CompletableFuture<HttpResponse<byte[]>> exchange) {
    if (!result.isDone()) {
      recordFailure();
    }
    exchange.whenComplete(
        (response, failure) -> {
          if (failure == null) {
            result.complete(response);
          } else {
            result.completeExceptionally(failure);
          }
        });
  }

  private void recordFailure() {
    int index = unansweredIndex;
    if (index >= 0) {
      route.recordFailure(index);
    }
  }

  @Override
  public boolean canRetry(long backoffNanos) {
    return !result.isDone() && backoffNanos < context.deadline().getRemainingNanos();
  }

  @Override
  public boolean canHedge() {
    return isIdempotent && canRetry(0);
  }
}
