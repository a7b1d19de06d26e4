package dev.marisol.services.store;

import java.util.SplittableRandom;

/** The kinds of seeded fault schedule for one shard. */
enum FaultSchedule {
  /** See {@link RandomShardFaults}. */
  MIXED,
  /** See {@link RecoveryFaults}. */
  RECOVERY;

  /** Runs {@code seed} under a checked workload, and returns the number of simulated events. */
  long runSeed(long seed, int replicaCount) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedShard shard = new SimulatedShard(seed, replicaCount);
    CheckedWorkload workload = new CheckedWorkload(shard, random.split());
    try {
      switch (this) {
        case MIXED -> new RandomShardFaults(shard, workload, random.split()).applyFaults(80);
        case RECOVERY -> new RecoveryFaults(shard, random.split()).applyBursts(20);
      }
      workload.verifyFinalState();
    } catch (RuntimeException | AssertionError failure) {
      throw new AssertionError(
          "%s seed %d with %d replicas: %s".formatted(this, seed, replicaCount, failure), failure);
    }
    return shard.world.getEventCount();
  }
}
