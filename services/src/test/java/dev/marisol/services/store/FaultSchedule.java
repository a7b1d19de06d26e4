package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.EventLoop;
import java.util.EnumSet;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The kinds of seeded fault schedule for one shard. */
enum FaultSchedule {
  /** See {@link RandomShardFaults}. */
  MIXED,
  /** See {@link RecoveryFaults}. */
  RECOVERY,
  /** One of the others, with {@code failover}, slow disks and a transfer about every 150 ms. */
  TRANSFER,
  /** {@code MIXED} or {@code RECOVERY}, with {@link ForeignDirectories} and a migration. */
  FOREIGN,
  /** {@code MIXED}, while firewalls refuse connections to running replicas. */
  FIREWALL,
  /** See {@link DuplicateFaults}. */
  DUPLICATE,
  /** See {@link DuplicateFaults#applySplitAddresses}. */
  SPLIT_ADDRESS,
  /** {@code MIXED} or {@code RECOVERY}, with {@link ReplacementFaults}. */
  REPLACEMENT,
  /** {@code REPLACEMENT}, with {@link ForeignDirectories} on members and learners. */
  FOREIGN_REPLACEMENT,
  /** {@code REPLACEMENT}, with {@link ReplacementFaults#addTwins} in place of damaged disks. */
  DUPLICATE_REPLACEMENT,
  /** A short {@code REPLACEMENT}, under so many bookings that the leader commits in batches. */
  BUSY;

  /** Runs {@code seed} under a checked workload, and returns the number of simulated events. */
  long runSeed(long seed, int replicaCount) {
    try {
      return switch (this) {
        case DUPLICATE -> new DuplicateFaults(seed, replicaCount).applyFaults();
        case SPLIT_ADDRESS -> new DuplicateFaults(seed, replicaCount).applySplitAddresses();
        default -> runShard(seed, replicaCount);
      };
    } catch (RuntimeException | AssertionError failure) {
      throw new AssertionError(
          "%s seed %d with %d replicas: %s".formatted(this, seed, replicaCount, failure), failure);
    }
  }

  private long runShard(long seed, int replicaCount) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedShard shard = new SimulatedShard(seed, replicaCount);
    AtomicBoolean haveFaultsEnded = new AtomicBoolean();
    if (this == TRANSFER) {
      shard.enableFailover(random.nextInt(100, 1500));
      requestTransfers(shard, random.split(), haveFaultsEnded::get);
    }
    if (this == FIREWALL) {
      refuseConnections(shard, random.split(), haveFaultsEnded::get);
    }
    ReplacementFaults replacements = new ReplacementFaults(shard, new SplittableRandom(seed + 1));
    if (EnumSet.range(REPLACEMENT, BUSY).contains(this)) {
      replacements.startFaults();
    }
    CheckedWorkload workload = new CheckedWorkload(shard, random.split(), this == BUSY);
    ForeignDirectories foreign =
        new ForeignDirectories(shard, workload, new SplittableRandom(~seed));
    if (this == FOREIGN && random.nextInt(3) == 0) {
      new RandomShardFaults(shard, workload, foreign, random.split()).migrateAfterFaults(20);
    }
    boolean hasForeignDirectories = this == FOREIGN || this == FOREIGN_REPLACEMENT;
    if (this == FOREIGN_REPLACEMENT) {
      replacements.addForeignDirectories(foreign);
    }
    if (this == DUPLICATE_REPLACEMENT) {
      replacements.addTwins();
      new RandomShardFaults(shard, workload, foreign, random.split())
          .withoutDiskDamage()
          .applyFaults(80, false);
    } else if (this == BUSY) {
      shard.enableCoalescing();
      new RandomShardFaults(shard, workload, foreign, random.split()).applyFaults(20, false);
    } else if (this == MIXED || this == FIREWALL || (this != RECOVERY && random.nextBoolean())) {
      new RandomShardFaults(shard, workload, foreign, random.split())
          .applyFaults(80, hasForeignDirectories);
    } else {
      new RecoveryFaults(shard, foreign, random.split()).applyBursts(20, hasForeignDirectories);
    }
    haveFaultsEnded.set(true);
    replacements.endFaults();
    workload.verifyFinalState();
    return shard.world.getEventCount();
  }

  /** Refuses the others' connections to one replica for up to 1.5 s, about half of the time. */
  private static void refuseConnections(
      SimulatedShard shard, SplittableRandom random, BooleanSupplier isStopped) {
    if (isStopped.getAsBoolean()) {
      return;
    }
    int replica = random.nextInt(shard.replicaCount);
    long durationNanos = random.nextLong(MILLISECONDS.toNanos(1500));
    shard.setConnectionsRefused(replica, true);
    EventLoop loop = shard.world.getLoop();
    loop.schedule(durationNanos, () -> shard.setConnectionsRefused(replica, false));
    loop.schedule(2 * durationNanos, () -> refuseConnections(shard, random, isStopped));
  }

  private static void requestTransfers(
      SimulatedShard shard, SplittableRandom random, BooleanSupplier isStopped) {
    if (isStopped.getAsBoolean()) {
      IntStream.range(0, shard.replicaCount)
          .forEach(replica -> shard.getDisk(replica).setAddedLatency(0));
      return;
    }
    for (int replica = 0; replica < shard.replicaCount; replica++) {
      shard.transferLeadership(
          replica, (replica + random.nextInt(1, shard.replicaCount)) % shard.replicaCount);
    }
    long syncMillis = random.nextInt(8) == 0 ? random.nextInt(300) : 0;
    shard
        .getDisk(random.nextInt(shard.replicaCount))
        .setAddedLatency(MILLISECONDS.toNanos(syncMillis));
    shard
        .world
        .getLoop()
        .schedule(
            random.nextLong(MILLISECONDS.toNanos(300)),
            () -> requestTransfers(shard, random, isStopped));
  }
}
