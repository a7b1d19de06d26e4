package dev.marisol.services.store.replication;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.store.disk.ReplicaIdentity;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * What the successive {@link RaftSession}s of one process share.
 *
 * @param snapshotInterval the number of log entries between snapshots
 */
record ReplicaContext(
    ReplicaIdentity identity,
    EventLoop loop,
    Members members,
    RandomGenerator random,
    int snapshotInterval,
    LongSupplier tickNanos) {
  int countTicks(long durationNanos) {
    return (int) (durationNanos / tickNanos.getAsLong());
  }
}
