package dev.marisol.services.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.runtime.Environment;
import dev.marisol.services.tier.Metrics;

/** How a node detects failed peers, and how long it holds work for one that may come back. */
public interface FailoverPolicy {
  /** How often an idle connection is checked. With the hold time, it must stay under 1 s. */
  long KEEP_ALIVE_NANOS = MILLISECONDS.toNanos(280);

  /** Creates the client of a node whose latency counts {@code hopCount} times in one request. */
  Endpoint createEndpoint(int nodeIndex, int hopCount);

  /**
   * Returns how long calls wait for a silent peer or a new leader before they are refused at once.
   */
  long getHoldNanos();

  /**
   * Without {@code failover}: only a closed connection marks a peer down; calls wait out their
   * timeout.
   */
  record ConnectionOnly(Environment environment, QueueDelayLimit limit) implements FailoverPolicy {
    @Override
    public Endpoint createEndpoint(int nodeIndex, int hopCount) {
      return new Endpoint(environment, nodeIndex, limit);
    }

    @Override
    public long getHoldNanos() {
      return Long.MAX_VALUE;
    }
  }

  /** The {@code failover} control: silence marks a peer too. */
  record SilenceDetection(Environment environment, QueueDelayLimit limit, Metrics metrics)
      implements FailoverPolicy {
    private static final long MAX_HOLD_NANOS = MILLISECONDS.toNanos(650);

    @Override
    public Endpoint createEndpoint(int nodeIndex, int hopCount) {
      return new MonitoredEndpoint(
          environment,
          nodeIndex,
          limit,
          metrics,
          getHoldNanos(),
          limit.defaultTimeout().toNanos() / (hopCount + 1));
    }

    @Override
    public long getHoldNanos() {
      return Math.min(MAX_HOLD_NANOS, limit.defaultTimeout().toNanos() * 2 / 3);
    }
  }
}
