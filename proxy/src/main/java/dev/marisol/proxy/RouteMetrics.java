package dev.marisol.proxy;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The name of one route, and its Prometheus series, each created on first use. Thread-safe. */
final class RouteMetrics {
  private static final int STATUS_CODE_COUNT = 1000;
  private static final double NANOS_PER_SECOND = 1e9;

  private final String name;
  private final Counter responses;
  private final Histogram latencies;

  // Threads that race to fill these get the same series from the registry.
  private final AtomicReferenceArray<@Nullable CounterDataPoint> responsesByStatus =
      new AtomicReferenceArray<>(STATUS_CODE_COUNT);
  private volatile @Nullable DistributionDataPoint latency;

  RouteMetrics(String name, Counter responses, Histogram latencies) {
    this.name = name;
    this.responses = responses;
    this.latencies = latencies;
  }

  String getName() {
    return name;
  }

  void recordResponse(int statusCode) {
    CounterDataPoint counter = responsesByStatus.get(statusCode);
    if (counter == null) {
      counter = responses.labelValues(name, Integer.toString(statusCode));
      responsesByStatus.set(statusCode, counter);
    }
    counter.inc();
  }

  void recordLatency(long latencyNanos) {
    DistributionDataPoint histogram = latency;
    if (histogram == null) {
      histogram = latencies.labelValues(name);
      latency = histogram;
    }
    histogram.observe(latencyNanos / NANOS_PER_SECOND);
  }
}
