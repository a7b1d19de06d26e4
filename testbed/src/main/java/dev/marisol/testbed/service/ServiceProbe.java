package dev.marisol.testbed.service;

import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.load.RequestTemplate;
import dev.marisol.testbed.load.ServiceReply;
import dev.marisol.testbed.load.ServiceRequest;
import dev.marisol.testbed.scenario.Durations;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends each kind of request to each URL, so that a service that is down gets no load. Its futures
 * fail with an {@link UnhealthyServiceException} that names a request and what became of it.
 */
final class ServiceProbe {
  private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(60);

  /** A service's first request can be slow. */
  private static final Duration FIRST_REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration ROUND_INTERVAL = Duration.ofMillis(500);

  /** A service that is still recovering answers some requests. */
  private static final int HEALTHY_ROUND_COUNT = 3;

  /** A healthy service may fail one request in a hundred. */
  private static final int MAX_ATTEMPTS = 3;

  private final EventLoop loop;
  private final ServiceSpec service;
  private final Duration riderTimeout;
  private final List<RequestTemplate> templates;
  private final List<Caller> clients;

  /** Counts down, since the generators count up from a later time. */
  private long nextId = RequestTemplate.createFirstId();

  ServiceProbe(EventLoop loop, ServiceSpec service, Duration riderTimeout, List<Caller> clients) {
    this.loop = loop;
    this.service = service;
    this.riderTimeout = riderTimeout;
    this.clients = clients;
    templates = RequestTemplate.createAll(service);
  }

  /** Returns a bound on the time that {@link #checkAnswers} or {@link #waitUntilHealthy} takes. */
  static Duration getMaxDuration(ServiceSpec service, Duration riderTimeout) {
    long attemptCount =
        (HEALTHY_ROUND_COUNT + 1L)
            * MAX_ATTEMPTS
            * service.urls().size()
            * service.requests().size();
    return FIRST_REQUEST_TIMEOUT
        .plus(riderTimeout)
        .plus(ROUND_INTERVAL)
        .multipliedBy(attemptCount)
        .plus(HEALTH_TIMEOUT);
  }

  CompletableFuture<Void> checkAnswers() {
    return probeAll(Collections.max(List.of(FIRST_REQUEST_TIMEOUT, riderTimeout)));
  }

  /** Completes after consecutive rounds of probes that were all answered in a rider's timeout. */
  CompletableFuture<Void> waitUntilHealthy() {
    return probeUntil(loop.nanoTime() + HEALTH_TIMEOUT.toNanos(), HEALTHY_ROUND_COUNT);
  }

  private CompletableFuture<Void> probeUntil(long endNanos, int remainingRoundCount) {
    return probeAll(riderTimeout)
        .thenApply(answered -> remainingRoundCount - 1)
        .exceptionallyCompose(
            failure ->
                loop.nanoTime() - endNanos > 0
                    ? CompletableFuture.failedFuture(createTimeoutFailure(failure))
                    : CompletableFuture.completedFuture(HEALTHY_ROUND_COUNT))
        .thenCompose(
            roundCount ->
                roundCount == 0
                    ? Futures.getCompleted()
                    : Futures.sleep(loop, ROUND_INTERVAL.toNanos())
                        .thenCompose(due -> probeUntil(endNanos, roundCount)));
  }

  private static Throwable createTimeoutFailure(Throwable lastFailure) {
    return UnhealthyServiceException.findIn(lastFailure)
        .<Throwable>map(
            unhealthy ->
                new UnhealthyServiceException(
                    "after %d s, %s If a run collapsed it, service.reset must restart it or wait for its backlog."
                        .formatted(HEALTH_TIMEOUT.toSeconds(), unhealthy.getMessage()),
                    false))
        .orElse(lastFailure);
  }

  /** Sends one request at a time, since a healthy service may shed a burst. */
  private CompletableFuture<Void> probeAll(Duration timeout) {
    CompletableFuture<Void> sequence = Futures.getCompleted();
    for (int index = 0; index < clients.size(); index++) {
      for (RequestTemplate template : templates) {
        ServiceRequest request = template.createRequest(0, nextId--);
        Probe probe = new Probe(service.urls().get(index), clients.get(index), request, timeout);
        sequence = sequence.thenRun(probe::sendAttempt).thenCompose(sent -> probe.result);
      }
    }
    return sequence;
  }

  private final class Probe implements ReplyHandler {
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final URI url;
    private final Caller client;
    private final ServiceRequest request;
    private final Duration timeout;
    private int attemptCount;

    Probe(URI url, Caller client, ServiceRequest request, Duration timeout) {
      this.url = url;
      this.client = client;
      this.request = request;
      this.timeout = timeout;
    }

    void sendAttempt() {
      attemptCount++;
      client.call(request, RequestContext.DEFAULT, timeout.toNanos(), this);
    }

    @Override
    public void onReply(Message message) {
      ServiceReply reply = (ServiceReply) message;
      if (reply.isAnswer()) {
        result.complete(null);
      } else if (attemptCount < MAX_ATTEMPTS) {
        loop.schedule(ROUND_INTERVAL.toNanos(), this::sendAttempt);
      } else {
        failProbe(
            "unhealthy",
            ServiceResponse.describeLabel(reply.getLabel())
                + (reply.bodyProblem().isEmpty() ? "" : ": " + reply.bodyProblem())
                + describeKey(reply)
                + describeEncoding(reply));
      }
    }

    private String describeEncoding(ServiceReply reply) {
      return reply.response().hasWrongBody() && request.headers().containsKey("accept-encoding")
          ? " (of the codings in Accept-Encoding, only gzip and deflate are decoded)"
          : "";
    }

    private String describeKey(ServiceReply reply) {
      return reply.response().statusCode() == HttpURLConnection.HTTP_NOT_FOUND
              && request.kind().path().contains("{key}")
          ? " for the key %s (see service.keys.first and service.keys.file)"
              .formatted(service.keys().getValue(0))
          : "";
    }

    @Override
    public void onFailure(CallFailure failure) {
      failProbe(
          "down",
          switch (failure) {
            case TIMEOUT -> "no response within " + Durations.format(timeout);
            case NOT_SENT, NO_LOCAL_SOCKET -> describeConnectFailure();
            case CONNECTION_LOST -> "no valid response before the connection closed";
          });
    }

    private String describeConnectFailure() {
      InetSocketAddress host = ServiceSpec.getUnresolvedAddress(url);
      if (new InetSocketAddress(host.getHostString(), host.getPort()).isUnresolved()) {
        return "no connection, since its host name has no address";
      }
      return url.getScheme().equals("https")
          ? "no connection or no trusted certificate"
          : "no connection";
    }

    private void failProbe(String state, String outcome) {
      result.completeExceptionally(
          new UnhealthyServiceException(
              "the service at %s is %s: %s got %s. No fault was run."
                  .formatted(url, state, request, outcome),
              false));
    }
  }
}
