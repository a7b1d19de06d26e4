package dev.marisol.services.booking;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.client.Call;
import dev.marisol.controls.client.ReplyListener;
import dev.marisol.controls.routing.Health;
import dev.marisol.runtime.Message;
import dev.marisol.services.call.CallStacks;
import dev.marisol.services.call.Destination;
import dev.marisol.services.call.Endpoint;
import dev.marisol.services.call.FailoverTimes;

/** Calls one cache node. Calls made while it is suspect wait until it recovers or is down. */
final class CacheClient implements Destination {
  /** Shorter round trips are ordinary on a busy host. */
  private static final long SLOW_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(30);

  private final Endpoint endpoint;
  private final Destination filtered;
  private final long maxRoundTripNanos;

  CacheClient(int nodeIndex, CallStacks calls) {
    FailoverTimes failover = calls.getEndpoints().failover();
    this.endpoint = calls.getEndpoints().createEndpoint(nodeIndex, new Endpoint.Observer() {});
    this.filtered = calls.wrapCache(endpoint);
    this.maxRoundTripNanos = failover == null ? Long.MAX_VALUE : failover.getHoldTime().toNanos();
    // An idle connection must not count as healthy throughout a partition.
    endpoint.keepAlive();
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  /** Returns whether the node is silent, or so slow that an idle store would answer sooner. */
  boolean isSlow() {
    return endpoint.getHealth() != Health.HEALTHY
        || endpoint.getRoundTripNanos() > SLOW_ROUND_TRIP_NANOS;
  }

  /** A node whose every reply takes longer than a silent one is waited for counts as down. */
  @Override
  public Health getHealth() {
    return endpoint.getRoundTripNanos() > maxRoundTripNanos ? Health.DOWN : endpoint.getHealth();
  }

  @Override
  public void sendCall(Call<Message> call, ReplyListener<Message> listener) {
    filtered.sendCall(call, listener);
  }
}
