package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.simulated.SimulatedNode;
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
  private final SplittableRandom random;
  private final List<Map<String, byte[]>> backups = new ArrayList<>();

  /** For each damaged replica, when it was damaged. */
  private final Map<Integer, Long> damageTimes = new TreeMap<>();

  /** For a damaged replica, a booking count that includes a booking sent after the damage. */
  private final Map<Integer, Long> repairedCounts = new HashMap<>();

  RandomShardFaults(SimulatedShard shard, CheckedWorkload workload, SplittableRandom random) {
    this.shard = shard;
    this.workload = workload;
    this.random = random;
    IntStream.range(0, shard.replicaCount).forEach(replica -> backups.add(Map.of()));
  }

  void applyFaults(int faultCount) {
    for (int index = 0; index < faultCount; index++) {
      long maxDelayMillis = random.nextBoolean() ? 20 : 800;
      shard.runForNanos(random.nextLong(MILLISECONDS.toNanos(maxDelayMillis)));
      int leader = shard.findLeader();
      applyFault(leader >= 0 && random.nextBoolean() ? leader : random.nextInt(shard.replicaCount));
    }
    removeFaults();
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
      case 7 -> backups.set(replica, node.getDisk().copyFiles());
      case 8 -> shard.restart(replica, files -> files);
      case 9 -> damageDisk(replica, files -> Map.of());
      case 10 -> damageDisk(replica, files -> backups.get(replica));
      case 11 -> damageDisk(replica, this::corruptFile);
      case 12 -> removeFaults(replica);
      default -> removeFaults();
    }
  }

  private void damageDisk(int replica, UnaryOperator<Map<String, byte[]>> damage) {
    damageTimes.keySet().removeIf(this::isRepaired);
    if (damageTimes.size() < shard.replicaCount / 2) {
      damageTimes.put(replica, shard.world.nanoTime());
      repairedCounts.remove(replica);
      shard.restart(replica, damage);
    }
  }

  private boolean isRepaired(int replica) {
    if (workload.getLastCreationSentNanos() <= damageTimes.get(replica)) {
      return false;
    }
    long maxCount =
        IntStream.range(0, shard.replicaCount).mapToLong(this::countBookings).max().orElseThrow();
    return countBookings(replica) >= repairedCounts.computeIfAbsent(replica, unused -> maxCount);
  }

  private long countBookings(int replica) {
    return shard.getMetric(replica, Metric.STORE_BOOKINGS);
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
