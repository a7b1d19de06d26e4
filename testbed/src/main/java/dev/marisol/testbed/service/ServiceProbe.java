package dev.marisol.testbed.service;

import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.load.JourneyScript.Continuation;
import dev.marisol.testbed.load.RequestTemplate;
import dev.marisol.testbed.load.ServiceReply;
import dev.marisol.testbed.load.ServiceSession;
import dev.marisol.testbed.load.ServiceStep;
import dev.marisol.testbed.load.StepCaller;
import dev.marisol.testbed.scenario.Durations;
import dev.marisol.testbed.scenario.Journey;
import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ServiceSpec;
import io.netty.handler.codec.http.HttpStatusClass;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.lang3.ObjectUtils;
import org.jspecify.annotations.Nullable;

/**
 * Sends each kind of request and each journey of the welcome riders to each URL, so that a service
 * that is down gets no load. Its futures fail with an {@link UnhealthyServiceException} that names
 * a request and what became of it.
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
  private final List<Sequence> sequences = new ArrayList<>();
  private final ServiceSession.Context sessionContext;
  private final List<Caller> clients;

  /** Counts down, since the generators count up from a later time. */
  private long nextId = RequestTemplate.createFirstId();

  /**
   * Requests that are sent one after the other.
   *
   * @param population whose first client sends them; null in a scenario without populations
   * @param riderTimeout that of {@code population}, or else the scenario's
   */
  private record Sequence(
      @Nullable Population population, Duration riderTimeout, List<RequestTemplate> templates) {}

  ServiceProbe(EventLoop loop, Scenario scenario, List<Caller> clients) {
    this.loop = loop;
    service = Objects.requireNonNull(scenario.service());
    this.clients = StepCaller.wrapClients(loop, clients);
    List<RequestTemplate> templates = RequestTemplate.createAll(service);
    sessionContext =
        ServiceSession.Context.create(service, templates, () -> nextId--, loop::nanoTime);
    List<Population> populations = scenario.workload().populations();
    if (populations.isEmpty()) {
      addSingleRequests(null, scenario.rider().calls().timeout(), templates);
    }
    // A healthy service may refuse its unwelcome riders.
    for (Population population : populations.stream().filter(each -> !each.unwelcome()).toList()) {
      Duration riderTimeout = population.rider().calls().timeout();
      Journey journey = population.journey();
      if (journey == null) {
        addSingleRequests(population, riderTimeout, templates);
      } else {
        sequences.add(
            new Sequence(
                population,
                riderTimeout,
                journey.steps().stream()
                    .map(step -> templates.get(service.findRequestIndex(step.request())))
                    .toList()));
      }
    }
  }

  private void addSingleRequests(
      @Nullable Population population, Duration riderTimeout, List<RequestTemplate> templates) {
    templates.stream()
        .filter(template -> template.getSpec().share() > 0)
        .forEach(
            template -> sequences.add(new Sequence(population, riderTimeout, List.of(template))));
  }

  /** Returns a bound on the time that {@link #checkAnswers} or {@link #waitUntilHealthy} takes. */
  Duration getMaxDuration() {
    long attemptCount =
        (HEALTHY_ROUND_COUNT + 1L)
            * MAX_ATTEMPTS
            * service.urls().size()
            * sequences.stream().mapToInt(sequence -> sequence.templates().size()).sum();
    return FIRST_REQUEST_TIMEOUT
        .plus(
            sequences.stream().map(Sequence::riderTimeout).reduce(Duration.ZERO, ObjectUtils::max))
        .plus(ROUND_INTERVAL)
        .multipliedBy(attemptCount)
        .plus(HEALTH_TIMEOUT);
  }

  CompletableFuture<Void> checkAnswers() {
    return probeAll(FIRST_REQUEST_TIMEOUT);
  }

  /** Completes after consecutive rounds of probes that were all answered in a rider's timeout. */
  CompletableFuture<Void> waitUntilHealthy() {
    return probeUntil(loop.nanoTime() + HEALTH_TIMEOUT.toNanos(), HEALTHY_ROUND_COUNT);
  }

  private CompletableFuture<Void> probeUntil(long endNanos, int remainingRoundCount) {
    return probeAll(Duration.ZERO)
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
  private CompletableFuture<Void> probeAll(Duration minTimeout) {
    CompletableFuture<Void> probes = Futures.getCompleted();
    for (int index = 0; index < clients.size(); index++) {
      for (Sequence sequence : sequences) {
        Duration timeout = ObjectUtils.max(minTimeout, sequence.riderTimeout());
        Probe probe = new Probe(service.urls().get(index), clients.get(index), sequence, timeout);
        probes = probes.thenCompose(done -> probe.start());
      }
    }
    return probes;
  }

  private final class Probe implements ReplyHandler {
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final URI url;
    private final Caller client;
    private final Sequence sequence;
    private final Duration timeout;
    private ServiceSession session = new ServiceSession(sessionContext);
    private int keyRank;
    private int stepIndex;
    private Message request;
    private int attemptCount;

    Probe(URI url, Caller client, Sequence sequence, Duration timeout) {
      this.url = url;
      this.client = client;
      this.sequence = sequence;
      this.timeout = timeout;
      request = createRequest();
    }

    CompletableFuture<Void> start() {
      sendAttempt();
      return result;
    }

    private Message createRequest() {
      RequestTemplate template = sequence.templates().get(stepIndex);
      Population population = sequence.population();
      return population == null
          ? template.createRequest(0, nextId--)
          : new ServiceStep.Attempt(
              session.startStep(template, keyRank), population.getClientId(0), null);
    }

    private void sendAttempt() {
      attemptCount++;
      client.call(request, RequestContext.DEFAULT, timeout.toNanos(), this);
    }

    @Override
    public void onReply(Message message) {
      ServiceReply reply = (ServiceReply) message;
      if (reply.isAnswer()) {
        continueSequence(reply);
      } else if (attemptCount < MAX_ATTEMPTS) {
        loop.schedule(ROUND_INTERVAL.toNanos(), this::sendAttempt);
      } else {
        failProbe(
            "unhealthy",
            ServiceResponse.describeLabel(reply.getLabel())
                + (reply.bodyProblem().isEmpty() ? "" : ": " + reply.bodyProblem())
                + describeKey(reply)
                + describeRedirect(reply));
      }
    }

    private void continueSequence(ServiceReply answer) {
      boolean isSoldOut =
          sequence.population() != null && session.finishStep(answer) == Continuation.STOP;
      int lastRank = service.keys().count() - 1;
      if (isSoldOut && keyRank < lastRank) {
        // The busiest key may be sold out, which would leave the later steps untried.
        keyRank = lastRank;
        stepIndex = 0;
        session = new ServiceSession(sessionContext);
      } else if (isSoldOut || ++stepIndex == sequence.templates().size()) {
        result.complete(null);
        return;
      }
      request = createRequest();
      attemptCount = 0;
      sendAttempt();
    }

    private ServiceSpec.RequestSpec getKind() {
      return sequence.templates().get(stepIndex).getSpec();
    }

    private String describeRedirect(ServiceReply reply) {
      if (sequence.population() == null
          || !HttpStatusClass.REDIRECTION.contains(reply.response().statusCode())) {
        return "";
      }
      return reply.response().defect() == ServiceResponse.Defect.UNAUTHENTICATED
          ? " (if this redirect to the login page is an answer, list its status in expect.status; if that is another page, set service.login_page)"
          : " (a redirect is followed 10 times, and only to service.url or service.redirect_origins)";
    }

    private String describeKey(ServiceReply reply) {
      return reply.response().statusCode() == HttpURLConnection.HTTP_NOT_FOUND
              && getKind().path().contains("{key}")
          ? " for the key %s (see service.keys.first and service.keys.file)"
              .formatted(service.keys().getValue(keyRank))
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
      return ServiceSpec.usesTls(url)
          ? "no connection, no trusted certificate or no support for rider.protocol"
          : "no connection";
    }

    private void failProbe(String state, String outcome) {
      result.completeExceptionally(
          new UnhealthyServiceException(
              "the service at %s is %s: %s got %s. No fault was run."
                  .formatted(url, state, getKind().getLabel(), outcome),
              false));
    }
  }
}
