package dev.marisol.testbed.service;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.testbed.load.ServiceReply;
import dev.marisol.testbed.load.ServiceRequest;
import dev.marisol.testbed.scenario.Durations;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends each kind of request once to each URL, so that a service that is down gets no load. */
final class ServiceProbe {
  /** A service's first request can be slow. */
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(5);

  /** A healthy service may fail one request in a hundred. */
  private static final int MAX_ATTEMPTS = 3;

  private final URI url;
  private final Caller client;
  private final Duration timeout;

  ServiceProbe(URI url, Caller client, Duration riderTimeout) {
    this.url = url;
    this.client = client;
    timeout = Collections.max(List.of(MIN_TIMEOUT, riderTimeout));
  }

  /** Fails with an {@link IOException} that names the request and what became of it. */
  CompletableFuture<Void> probeRequest(String name, ServiceRequest request) {
    Probe probe = new Probe(name, request);
    probe.sendAttempt();
    return probe.result;
  }

  private final class Probe implements ReplyHandler {
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final String name;
    private final ServiceRequest request;
    private int attemptCount;

    Probe(String name, ServiceRequest request) {
      this.name = name;
      this.request = request;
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
        sendAttempt();
      } else {
        failProbe("unhealthy", "status " + reply.statusCode());
      }
    }

    @Override
    public void onFailure(CallFailure failure) {
      failProbe(
          "down",
          switch (failure) {
            case TIMEOUT -> "no response within " + Durations.format(timeout);
            case NOT_SENT, NO_LOCAL_SOCKET ->
                url.getScheme().equals("https")
                    ? "no connection or no trusted certificate"
                    : "no connection";
            case CONNECTION_LOST -> "no valid response before the connection closed";
          });
    }

    private void failProbe(String state, String outcome) {
      result.completeExceptionally(
          new IOException(
              "the service at %s is %s: %s (%s) got %s. No fault was run."
                  .formatted(url, state, name, request, outcome)));
    }
  }
}
