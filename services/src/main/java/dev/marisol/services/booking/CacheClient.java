package dev.marisol.services.booking;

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
