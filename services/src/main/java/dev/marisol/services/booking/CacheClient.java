package dev.marisol.services.booking;

import dev.marisol.controls.NanoClock;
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
  private final NanoClock clock;
  private final Endpoint endpoint;
  private final Destination filtered;
  private final long slowDelayNanos;
  private final long hedgeDelayNanos;
  private final long holdNanos;
  private final OpenLookups openLookups = new OpenLookups();
  private boolean wasSlow;
  private long slowSinceNanos;

  CacheClient(int nodeIndex, CallStacks calls) {
    FailoverTimes failover = calls.getEndpoints().failover();
    this.clock = calls.getEndpoints().environment().loop();
    this.endpoint = calls.getEndpoints().createEndpoint(nodeIndex, new Endpoint.Observer() {});
    this.filtered = calls.wrapCache(endpoint);
    this.slowDelayNanos = failover == null ? Long.MAX_VALUE : FailoverTimes.MIN_DELAY_NANOS;
    this.hedgeDelayNanos = failover == null ? Long.MAX_VALUE : failover.getHedgeDelay().toNanos();
    this.holdNanos = failover == null ? Long.MAX_VALUE : failover.getHoldTime().toNanos();
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  boolean isSlow() {
    return isSlowerThan(0);
  }

  /**
   * Returns whether a lookup takes clearly longer than {@code roundTripNanos}. A node that keeps
   * replying is pinged rarely, so a growing queue on its link shows first in the age of the oldest
   * open lookup.
   */
  boolean isSlowerThan(long roundTripNanos) {
    return estimateLookupNanos() - roundTripNanos > slowDelayNanos;
  }

  /**
   * Returns how much longer a lookup waits for this node before the store is asked too, or 0.
   * Stalls below the hedge delay are ordinary on a busy host, and a query for each lookup in them
   * would take the store's spare capacity. See journal/store-load-with-stalls.md.
   */
  long getRemainingHedgeDelayNanos() {
    return Math.max(0, hedgeDelayNanos - estimateLookupNanos());
  }

  private long estimateLookupNanos() {
    return Math.max(endpoint.getRoundTripNanos(), openLookups.getMaxAgeNanos(clock.nanoTime()));
  }

  /**
   * Returns whether every call of this method for longer than the hold time found the node slow or
   * silent. Anything shorter may be a pause, which costs less to wait for than to bypass.
   */
  boolean checkSlowForHoldTime() {
    boolean isSlow = isSlow() || endpoint.getHealth() == Health.SUSPECT;
    if (isSlow && !wasSlow) {
      slowSinceNanos = clock.nanoTime();
    }
    wasSlow = isSlow;
    return isSlow && clock.nanoTime() - slowSinceNanos > holdNanos && getHealth() != Health.DOWN;
  }

  /** A node whose every reply takes longer than a silent one is waited for counts as down. */
  @Override
  public Health getHealth() {
    return endpoint.getRoundTripNanos() > holdNanos ? Health.DOWN : endpoint.getHealth();
  }

  @Override
  public void sendCall(Call<Message> call, ReplyListener<Message> listener) {
    long sendNanos = clock.nanoTime();
    openLookups.addLookup(sendNanos);
    filtered.sendCall(
        call,
        listener.interceptReply(
            reply -> {
              openLookups.removeLookupsThrough(sendNanos);
              listener.onReply(reply);
            }));
  }
}
