package dev.marisol.services.call;

import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.routing.OutlierDetector;
import dev.marisol.runtime.Environment;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import org.jspecify.annotations.Nullable;

/**
 * Creates a node's connections to other nodes.
 *
 * @param failover null without {@code failover}: only a closed connection then marks a node down,
 *     and calls wait out their timeout
 */
public record EndpointFactory(
    Environment environment,
    QueueDelayLimit limit,
    Metrics metrics,
    @Nullable FailoverTimes failover) {
  public Endpoint createEndpoint(int nodeIndex, Endpoint.Observer observer) {
    return failover == null
        ? new Endpoint(environment, nodeIndex, limit)
        : new MonitoredEndpoint(this, failover, nodeIndex, observer);
  }

  /**
   * Returns the detector of {@link FailoverTimes#createOutlierDetector}, or null without {@code
   * failover}.
   */
  public @Nullable OutlierDetector createOutlierDetector(int nodeCount, Tier tier) {
    if (failover == null) {
      return null;
    }
    OutlierDetector outliers = failover.createOutlierDetector(nodeCount, tier, environment.loop());
    metrics.addSource(Metric.EJECTIONS, outliers::getEjectionCount);
    return outliers;
  }

  /**
   * Creates the endpoint that has {@code tierIndex} in {@code outliers}, and reports its latency
   * there.
   */
  public Endpoint createTierEndpoint(
      int nodeIndex, int tierIndex, @Nullable OutlierDetector outliers, Runnable onUnhealthy) {
    return createEndpoint(
        nodeIndex,
        new Endpoint.Observer() {
          @Override
          public void onUnhealthy() {
            onUnhealthy.run();
          }

          @Override
          public void onRoundTripMeasured(long roundTripNanos) {
            if (outliers != null) {
              outliers.recordLatency(tierIndex, roundTripNanos);
            }
          }
        });
  }
}
