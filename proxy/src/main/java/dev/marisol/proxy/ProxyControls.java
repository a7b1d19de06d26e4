package dev.marisol.proxy;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.admission.WorkerGate;
import dev.marisol.controls.fairness.ClientGate;
import dev.marisol.controls.fairness.ClientRanker;
import dev.marisol.controls.fairness.WaitingRoom;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.controls.routing.EndpointSelector;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;

/** The library's controls, which all event loops share. Thread-safe. */
final class ProxyControls {
  private static final double RETRY_RATIO = 0.1;

  /** A waiting request holds no thread here, so only its deadline should bound the queue. */
  private static final int MAX_WAITING_COUNT = 10_000;

  /** Most incidents end within this time, and the waiting requests are then answered. */
  private static final Duration LONG_QUEUE_DURATION = Duration.ofSeconds(15);

  final ProxySettings settings;
  final ProxyMetrics metrics = new ProxyMetrics();
  final WorkerGate gate;
  final ClientGate clientGate;
  final RetryBudget retryBudget = new RetryBudget(RETRY_RATIO);
  final ReadCoalescer coalescer;
  final ContextHeaders contextHeaders;
  final RouteTable routes;
  final List<Upstream> upstreams;
  final EndpointSelector selector;

  ProxyControls(ProxySettings settings, List<Upstream> upstreams) {
    this.settings = settings;
    this.upstreams = upstreams;
    gate =
        WorkerGate.builder()
            .maxWaitingCount(MAX_WAITING_COUNT)
            .healthyTimeoutShare(settings.healthyTimeoutShare())
            .longQueueDuration(LONG_QUEUE_DURATION)
            .build();
    ProxySettings.Clients clients = settings.clients();
    clientGate =
        new ClientGate(
            clients.hasFairness()
                ? new ClientRanker(clients.burstCount(), NanoClock.SYSTEM, InstantSource.system())
                : null,
            clients.ticketKey() == null ? null : new WaitingRoom(clients.ticketKey().getEncoded()));
    coalescer = new ReadCoalescer(settings);
    contextHeaders = new ContextHeaders(settings.timeout());
    routes = new RouteTable(settings.routes(), metrics::createRoute);
    // Each loop takes the upstreams in turn as the home of a request.
    selector = new EndpointSelector(upstreams, EndpointSelector.Balancing.AFFINITY);
    selector.mergeCells();
    gate.setMode(settings.mode());
    metrics.registerGate(gate);
    metrics.registerRetryBudget(retryBudget);
    metrics.registerUpstreams(upstreams);
  }
}
