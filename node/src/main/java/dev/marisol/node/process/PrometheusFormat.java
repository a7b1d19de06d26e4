package dev.marisol.node.process;

import dev.marisol.node.http.Response;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.LatencyMetric;
import dev.marisol.services.tier.Metric;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Renders a node's sample in the Prometheus text format, with times in seconds. */
final class PrometheusFormat {
  private static final double NANOS_PER_SECOND = 1e9;

  private PrometheusFormat() {}

  static Response createResponse(
      Topology topology,
      int nodeIndex,
      NodeEvent.MetricsRead sample,
      Map<LatencyMetric, LatencyMetric.Counts> latencies) {
    Labels labels =
        Labels.of(
            "node", topology.getNodeName(nodeIndex), "tier", topology.getTier(nodeIndex).getName());
    MetricSnapshots snapshots =
        new MetricSnapshots(
            Stream.concat(
                    Arrays.stream(Metric.values())
                        .map(metric -> createSnapshot(metric, sample.getValue(metric), labels)),
                    latencies.entrySet().stream()
                        .map(entry -> createHistogram(entry.getKey(), entry.getValue(), labels)))
                .toList());
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(body, snapshots);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return new Response(
        HttpResponseStatus.OK,
        Map.of(HttpHeaderNames.CONTENT_TYPE, PrometheusTextFormatWriter.CONTENT_TYPE),
        body.toByteArray());
  }

  private static MetricSnapshot createHistogram(
      LatencyMetric metric, LatencyMetric.Counts counts, Labels labels) {
    return HistogramSnapshot.builder()
        .name("marisol_" + metric.name().toLowerCase(Locale.ROOT) + "_seconds")
        .help(metric.getDescription())
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(
                    ClassicHistogramBuckets.of(
                        LatencyMetric.listBoundsSeconds(), counts.bucketCounts()))
                .sum((counts.sumNanos() & Long.MAX_VALUE) / NANOS_PER_SECOND)
                .build())
        .build();
  }

  private static MetricSnapshot createSnapshot(Metric metric, long rawValue, Labels labels) {
    String name = "marisol_" + metric.name().replace("_NANOS", "_SECONDS").toLowerCase(Locale.ROOT);
    // A counter that overflows restarts from 0, which Prometheus treats as a reset.
    long count = metric.getKind() == Metric.Kind.COUNTER ? rawValue & Long.MAX_VALUE : rawValue;
    double value = metric.name().endsWith("_NANOS") ? count / NANOS_PER_SECOND : (double) count;
    return switch (metric.getKind()) {
      case COUNTER ->
          CounterSnapshot.builder()
              .name(name)
              .help(metric.getDescription())
              .dataPoint(CounterDataPointSnapshot.builder().labels(labels).value(value).build())
              .build();
      case GAUGE ->
          GaugeSnapshot.builder()
              .name(name)
              .help(metric.getDescription())
              .dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build())
              .build();
    };
  }
}
