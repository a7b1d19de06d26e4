package dev.marisol.services.call;

import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.runtime.Environment;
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
    @Nullable FailoverTimes failover,
    RecentReplies replies) {
  public Endpoint createEndpoint(int nodeIndex, Endpoint.Observer observer) {
    return failover == null
        ? new Endpoint(environment, nodeIndex, limit, replies)
        : new MonitoredEndpoint(this, failover, nodeIndex, observer);
  }
}
