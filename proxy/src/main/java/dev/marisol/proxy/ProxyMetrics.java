package dev.marisol.proxy;

import dev.marisol.controls.Mode;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.WorkerGate;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.controls.routing.Health;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.function.Consumer;

/** The proxy's Prometheus metrics. Thread-safe. */
final class ProxyMetrics {
  private static final String PREFIX = "marisol_proxy_";
  private static final double[] LATENCY_BOUNDS_SECONDS = {
    0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30
  };

  final PrometheusRegistry registry = new PrometheusRegistry();
  final Counter coalescedRequests =
      createCounter("coalesced", "Requests that got the response of an identical request.");
  final Counter followers =
      createCounter("followers", "Requests that waited for an identical request.");
  final Counter malformedRequests =
      createCounter("malformed", "Requests that were refused as malformed or too large.");
  private final Counter responses =
      createCounter("responses", "Responses, the proxy's own included.", "route", "code");
  private final Histogram latencies =
      Histogram.builder()
          .name(PREFIX + "latency_seconds")
          .help("The time from a request's head to the head of the upstream's response.")
          .labelNames("route")
          .classicOnly()
          .classicUpperBounds(LATENCY_BOUNDS_SECONDS)
          .withoutExemplars()
          .register(registry);

  RouteMetrics createRoute(String name) {
    return new RouteMetrics(name, responses, latencies);
  }

  void registerGate(WorkerGate gate) {
    registerCounter(
        "admitted",
        "Requests that the gate admitted.",
        out -> out.call((double) gate.getAdmittedCount()));
    registerCounter(
        "shed",
        "Requests that the gate shed, or in observe-only mode would have shed.",
        out -> {
          for (ShedReason reason : ShedReason.values()) {
            out.call((double) gate.getShedCount(reason), reason.getName());
          }
        },
        "reason");
    registerGauge(
        "limit",
        "The sum of the limited routes' concurrency limits, or 10000 if no route is limited.",
        out -> out.call(gate.getLimit()));
    registerGauge("running", "Admitted requests.", out -> out.call(gate.getRunningCount()));
    registerGauge("waiting", "Queued requests.", out -> out.call(gate.getWaitingCount()));
    registerGauge(
        "enforced",
        "1 in the mode enforce, otherwise 0.",
        out -> out.call(gate.getMode() == Mode.ENFORCE ? 1 : 0));
  }

  void registerRetryBudget(RetryBudget budget) {
    registerCounter(
        "retries",
        "Retries that the budget granted or denied.",
        out -> {
          out.call((double) budget.getGrantedCount(), "granted");
          out.call((double) budget.getDeniedCount(), "denied");
        },
        "result");
  }

  void registerUpstreams(List<Upstream> upstreams) {
    registerGauge(
        "upstream_up",
        "0 while the upstream accepts no connection, otherwise 1.",
        out ->
            upstreams.forEach(
                upstream ->
                    out.call(
                        upstream.getHealth() == Health.HEALTHY ? 1 : 0,
                        upstream.address.toString())),
        "upstream");
  }

  void registerGauge(
      String name, String help, Consumer<GaugeWithCallback.Callback> reader, String... labelNames) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames(labelNames)
        .callback(reader)
        .register(registry);
  }

  private void registerCounter(
      String name,
      String help,
      Consumer<CounterWithCallback.Callback> reader,
      String... labelNames) {
    CounterWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames(labelNames)
        .callback(reader)
        .register(registry);
  }

  private Counter createCounter(String name, String help, String... labelNames) {
    return Counter.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames(labelNames)
        .withoutExemplars()
        .register(registry);
  }
}
