package dev.marisol.services.store.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The timing of a replica, which may change while it runs.
 *
 * @param suspensionDelayTicks how long a leader keeps its work after its quorum has timed out
 */
public record ReplicaTiming(int suspensionDelayTicks) {
  /** The unit of every heartbeat interval and election timeout. */
  public static final long TICK_NANOS = MILLISECONDS.toNanos(25);
}
