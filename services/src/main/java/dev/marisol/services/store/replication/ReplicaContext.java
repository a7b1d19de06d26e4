package dev.marisol.services.store.replication;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.store.disk.ReplicaIdentity;
import java.util.function.Supplier;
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
    SilenceDetector silences,
    RandomGenerator random,
    int snapshotInterval,
    Supplier<ReplicaTiming> timing) {
  /** Returns a nonzero id. Every process repeats its seeded random numbers, but not its clock. */
  long createUniqueId() {
    return (random.nextLong() + loop.nanoTime()) | Long.MIN_VALUE;
  }

  /** Returns the id of a new incarnation of this machine. */
  long createIncarnation() {
    return Incarnation.createId(members.getMembership().getOwnGeneration(), createUniqueId());
  }

  int countTicks(long durationNanos) {
    return (int) (durationNanos / ReplicaTiming.TICK_NANOS);
  }
}
