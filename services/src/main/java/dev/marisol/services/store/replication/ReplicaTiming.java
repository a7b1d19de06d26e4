package dev.marisol.services.store.replication;

/**
 * The timing of a replica, which may change while it runs.
 *
 * @param tickNanos the unit of every heartbeat interval and election timeout
 * @param suspensionDelayTicks how long a leader keeps its work after its quorum has timed out
 */
public record ReplicaTiming(long tickNanos, int suspensionDelayTicks) {}
