package dev.marisol.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.LatencyMetric;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PrometheusFormatTest {
  @Test
  void sumsTheLatencyHistogramsOfSeveralLoops() {
    Metrics first = new Metrics();
    Metrics second = new Metrics();
    first.add(Metric.RIDER_ANSWER_NANOS, 1_000_000);
    second.add(Metric.RIDER_ANSWER_NANOS, 2_000_000);
    second.add(Metric.RIDER_ANSWER_NANOS, 60_000_000_000L);
    LatencyMetric metric = LatencyMetric.RIDER_ANSWER_LATENCY;
    var sample = new NodeEvent.MetricsRead(0, Collections.nCopies(Metric.values().length, 0L));
    var latencies =
        Map.of(
            metric,
            first.readLatencies().get(metric).addCounts(second.readLatencies().get(metric)));

    byte[] body =
        PrometheusFormat.createResponse(new Topology(1, 1, 1, 1, 1), 0, sample, latencies).body();

    assertThat(new String(body, UTF_8))
        .contains("le=\"5.0E-4\"} 0", "le=\"0.001\"} 1", "le=\"30.0\"} 2", "le=\"+Inf\"} 3")
        .contains(
            "marisol_rider_answer_latency_seconds_sum{node=\"gateway-0\",tier=\"gateway\"} 60.003");
  }

  @Test
  void restartsACounterThatHasOverflowed() {
    var sample =
        new NodeEvent.MetricsRead(
            0, Collections.nCopies(Metric.values().length, Long.MIN_VALUE + 2_000_000_000));

    byte[] body =
        PrometheusFormat.createResponse(new Topology(1, 1, 1, 1, 1), 0, sample, Map.of()).body();

    assertThat(new String(body, UTF_8))
        .contains("marisol_rider_failure_seconds_total{node=\"gateway-0\",tier=\"gateway\"} 2.0");
  }
}
