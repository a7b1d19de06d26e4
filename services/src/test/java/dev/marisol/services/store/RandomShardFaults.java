package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.simulated.SimulatedNode;
import dev.marisol.services.store.disk.History;
import dev.marisol.services.store.disk.InitialDirectory;
import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.disk.Version1Files;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.tier.Metric;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Applies overlapping random faults to a shard. Only a minority of disks is damaged at a time. */
final class RandomShardFaults {
  private final SimulatedShard shard;
  private final CheckedWorkload workload;
  private final ForeignDirectories foreign;
  private final SplittableRandom random;
  private final List<Map<String, byte[]>> backups = new ArrayList<>();

  /** For each damaged replica, when it was damaged. */
  private final Map<Integer, Long> damageTimes = new TreeMap<>();

  /** For a damaged replica, a booking count that includes a booking sent after the damage. */
  private final Map<Integer, Long> repairedCounts = new HashMap<>();

  private boolean damagesDisks = true;

  RandomShardFaults(
      SimulatedShard shard,
      CheckedWorkload workload,
      ForeignDirectories foreign,
      SplittableRandom random) {
    this.foreign = foreign;
    this.shard = shard;
    this.workload = workload;
    this.random = random;
    IntStream.range(0, shard.replicaCount).forEach(replica -> backups.add(Map.of()));
  }

  /** For a shard whose tolerated minority of damaged disks is already in use. */
  RandomShardFaults withoutDiskDamage() {
    damagesDisks = false;
    return this;
  }

  void applyFaults(int faultCount, boolean hasForeignDirectories) {
    for (int index = 0; index < faultCount; index++) {
      int replica = waitForNextTarget();
      if (hasForeignDirectories && index % 20 == 0) {
        foreign.runOtherChain();
      }
      if (hasForeignDirectories && random.nextInt(4) == 0) {
        swapDirectory(replica);
      } else {
        applyFault(replica);
      }
    }
    foreign.listInstalled().stream().sorted().forEach(this::swapDirectory);
    removeFaults();
  }

  /** Stops the shard amid faults, and starts it on the same data in format version 1. */
  void migrateAfterFaults(int faultCount) {
    IntStream.range(0, faultCount).forEach(index -> applyFault(waitForNextTarget()));
    IntStream.range(0, shard.replicaCount).forEach(replica -> shard.getNode(replica).kill());
    shard.invariants.recordConversionToVersion1();
    shard.restartAll(shard.copyDisks().stream().map(Version1Files::convertFiles).toList());
    backups.replaceAll(Version1Files::convertFiles);
    IntStream.range(0, faultCount).forEach(index -> applyFault(waitForNextTarget()));
    removeFaults();
    shard.runForMillis(2000);
    resolveSkippedEntries();
    shard.waitUntil(
        "repaired disks", 8000, () -> damageTimes.keySet().stream().allMatch(this::isRepaired));
  }

  /**
   * In format version 1, a deposed leader beside a damaged disk looks like a shard beside a foreign
   * directory. This applies the repair that the replica's message names, which must lose nothing.
   */
  private void resolveSkippedEntries() {
    // A repair can leave the later term in a minority against a third replica, which is named next.
    for (int round = 1; round < shard.replicaCount; round++) {
      if (!listConflicts(DirectoryConflict.UNDECIDED).isEmpty()) {
        assertThat(IntStream.range(0, shard.replicaCount))
            .as("an ambiguous log in a waiting shard, seed %d", shard.world.getSeed())
            .anyMatch(this::hasAmbiguousLog);
        discardSkippedLogs();
        shard.runForMillis(1000);
      }
    }
  }

  private void discardSkippedLogs() {
    shard.restartAll(shard.copyDisks());
    shard.runForMillis(1000);
    List<Integer> namedReplicas = listConflicts(DirectoryConflict.SKIPPED_ENTRIES);
    assertThat(namedReplicas)
        .as("only ambiguous logs are named, seed %d", shard.world.getSeed())
        .allMatch(this::hasAmbiguousLog);
    for (int replica : namedReplicas) {
      recordDamage(replica);
      shard.restart(replica, RandomShardFaults::discardLog);
    }
  }

  static Map<String, byte[]> discardLog(Map<String, byte[]> files) {
    files.put(InitialDirectory.DISCARDED_LOG_NAME, files.remove("raft.log"));
    return files;
  }

  /**
   * Returns whether a term of version 1 skipped, or hid in a snapshot, the uncommitted last entry
   * of {@code replica}, and only a minority has a later term, as after an unfinished election or
   * with a damaged disk.
   */
  private boolean hasAmbiguousLog(int replica) {
    LogPosition position = shard.readHistory(replica).position();
    List<History> laterHistories =
        IntStream.range(0, shard.replicaCount)
            .mapToObj(shard::readHistory)
            .filter(history -> history.position().term() > position.term())
            .toList();
    return !shard.invariants.isCommitted(position)
        && laterHistories.size() <= shard.replicaCount / 2
        && laterHistories.stream()
            .filter(
                history ->
                    history.skipsEntry(position)
                        || history.termStarts().get(0).term() > position.term())
            .flatMap(history -> history.termStarts().stream())
            .anyMatch(start -> start.term() > position.term() && start.id() == 0);
  }

  private List<Integer> listConflicts(DirectoryConflict conflict) {
    return IntStream.range(0, shard.replicaCount)
        .filter(
            replica ->
                shard.getMetric(replica, Metric.STORE_DIRECTORY_CONFLICT) == conflict.getCode())
        .boxed()
        .toList();
  }

  private int waitForNextTarget() {
    long maxDelayMillis = random.nextBoolean() ? 20 : 800;
    shard.runForNanos(random.nextLong(MILLISECONDS.toNanos(maxDelayMillis)));
    int leader = shard.findLeader();
    return leader >= 0 && random.nextBoolean() ? leader : random.nextInt(shard.replicaCount);
  }

  /** Empties a foreign directory, or installs one. */
  private void swapDirectory(int replica) {
    if (foreign.isInstalled(replica)) {
      recordDamage(replica);
      foreign.verifyRefusal(replica);
      shard.restart(replica, files -> Map.of());
    } else if (foreign.isReady() && mayDamageDisk()) {
      recordDamage(replica);
      foreign.installDirectory(replica);
    }
  }

  private void applyFault(int replica) {
    SimulatedNode node = shard.getNode(replica);
    switch (random.nextInt(16)) {
      case 0 -> node.kill();
      case 1 -> node.pause();
      case 2 -> shard.isolate(replica);
      case 3 -> shard.blockLink(replica, random.nextInt(shard.replicaCount));
      case 4 -> shard.blockLink(random.nextInt(shard.replicaCount), replica);
      case 5 -> node.setDelay(random.nextLong(MILLISECONDS.toNanos(300)));
      case 6 -> node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + 200);
      case 7 ->
          backups.set(
              replica, foreign.isInstalled(replica) ? Map.of() : node.getDisk().copyFiles());
      case 8 -> shard.restart(replica, files -> files);
      case 9 -> damageDisk(replica, files -> Map.of());
      case 10 -> damageDisk(replica, files -> backups.get(replica));
      case 11 -> damageDisk(replica, this::corruptFile);
      case 12 -> removeFaults(replica);
      default -> removeFaults();
    }
  }

  private void damageDisk(int replica, UnaryOperator<Map<String, byte[]>> damage) {
    if (foreign.isInstalled(replica)) {
      swapDirectory(replica);
    } else if (mayDamageDisk()) {
      recordDamage(replica);
      shard.restart(replica, damage);
    }
  }

  private boolean mayDamageDisk() {
    damageTimes.keySet().removeIf(this::isRepaired);
    return damagesDisks && damageTimes.size() < shard.replicaCount / 2;
  }

  private void recordDamage(int replica) {
    damageTimes.put(replica, shard.world.nanoTime());
    repairedCounts.remove(replica);
  }

  private boolean isRepaired(int replica) {
    if (foreign.isInstalled(replica)
        || workload.getLastCreationSentNanos() <= damageTimes.get(replica)) {
      return false;
    }
    long maxCount =
        IntStream.range(0, shard.replicaCount).mapToLong(this::countBookings).max().orElseThrow();
    return countBookings(replica) >= repairedCounts.computeIfAbsent(replica, unused -> maxCount);
  }

  private long countBookings(int replica) {
    return foreign.isInstalled(replica) ? 0 : shard.getMetric(replica, Metric.STORE_BOOKINGS);
  }

  private Map<String, byte[]> corruptFile(Map<String, byte[]> files) {
    if (!files.isEmpty()) {
      String name = List.copyOf(files.keySet()).get(random.nextInt(files.size()));
      byte[] bytes = files.get(name);
      int offset = random.nextInt(bytes.length);
      switch (random.nextInt(3)) {
        case 0 -> bytes[offset] ^= (byte) (1 << random.nextInt(8));
        case 1 -> files.put(name, Arrays.copyOf(bytes, offset + 1));
        default -> files.remove(name);
      }
    }
    return files;
  }

  private void removeFaults() {
    shard.healLinks();
    IntStream.range(0, shard.replicaCount).forEach(this::removeFaults);
  }

  private void removeFaults(int replica) {
    SimulatedNode node = shard.getNode(replica);
    node.resume();
    node.setDelay(0);
    node.getDisk().setCapacityBytes(Long.MAX_VALUE);
    if (!node.isRunning()) {
      shard.start(replica);
    }
  }
}
