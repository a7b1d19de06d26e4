package dev.marisol.testbed.chain;

import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A tiny scenario drawn from a seed. Unlike those of {@code random_faults}, its faults overlap on a
 * shard's majority and on whole tiers. Its busiest trains sell out while they are active.
 */
final class RandomChainScenario {
  private static final int FAULT_COUNT = 10;
  private static final int CHANGE_COUNT = 3;
  private static final int SHARD_COUNT = 2;

  private final long seed;
  private final SplittableRandom random;
  private final int replicaCount;
  private final int[] damagedDiskCounts = new int[SHARD_COUNT];

  private RandomChainScenario(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.replicaCount = pickElement(1, 3, 3, 3, 5);
  }

  static String generateYaml(long seed) {
    return new RandomChainScenario(seed).drawScenario();
  }

  /** Returns the scenario of {@link #generateYaml}, with drains and resizes among its faults. */
  static String generateYamlWithScaling(long seed) {
    RandomChainScenario scenario = new RandomChainScenario(seed);
    return scenario.drawScenario() + scenario.drawScaling();
  }

  /** Returns {@link #generateYamlWithScaling} on two cells, whose boundary cuts a shard's keys. */
  static String generateYamlWithCells(long seed) {
    return generateYamlWithScaling(seed)
        .replace("gateways: 2, booking_nodes: 2,", "gateways: 4, booking_nodes: 5, cells: 2,");
  }

  /** Continues the list of faults. A drain may name a node that is absent at its start. */
  private String drawScaling() {
    StringBuilder yaml = new StringBuilder();
    for (int count = 0; count < CHANGE_COUNT; count++) {
      yaml.append(
          "  - {at: %dms, type: drain, target: %s-%d, duration: %dms}\n"
              .formatted(
                  random.nextInt(2000, 7000),
                  drawScalableTier(),
                  random.nextInt(2),
                  random.nextInt(10, 3500)));
    }
    yaml.append("actions:\n");
    for (int count = 0; count < CHANGE_COUNT; count++) {
      yaml.append(
          "  - {at: %dms, type: scale, target: %s, count: %d}\n"
              .formatted(random.nextInt(1000, 7000), drawScalableTier(), random.nextInt(1, 6)));
    }
    return yaml.toString();
  }

  private String drawScalableTier() {
    return pickElement("gateway", "booking", "cache");
  }

  private String drawScenario() {
    return """
        seed: %d
        duration: 12s
        recovery_window: 1s
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: %d, replicas: %d}
        inventory: {trains: 6, days: 2, seats: %d}
        workload: {riders: 1000, rate: 150, booking_share: %s}
        rider: {cooperative: %b}
        booking: {max_concurrency: 32, queue_timeout: 1s}
        cache: {ttl: %s, max_staleness: %s, change_feed: %b, max_entries: %d}
        store: {capacity: 400, queue_timeout: 1s}
        faults:
        %s
        """
        .formatted(
            seed,
            SHARD_COUNT,
            replicaCount,
            pickElement(20, 100),
            pickElement("0.2", "0.5"),
            random.nextInt(4) > 0,
            pickElement("1s", "4s", "30s"),
            pickElement("500ms", "2s", "2s"),
            random.nextInt(5) > 0,
            pickElement(4, 100),
            Stream.generate(this::drawFault).limit(FAULT_COUNT).collect(Collectors.joining("\n")));
  }

  private String drawFault() {
    String duration = "duration: " + random.nextInt(10, pickElement(400, 3500)) + "ms";
    int shard = random.nextInt(SHARD_COUNT);
    String keys =
        switch (random.nextInt(10)) {
          case 0 -> "type: restart, target: %s, %s".formatted(drawTarget(), duration);
          case 1, 2 ->
              "type: restart, target: %s, disk: %s, %s"
                  .formatted(drawReplica(shard), drawDisk(shard), duration);
          case 3, 4 -> "type: pause, target: %s, %s".formatted(drawTarget(), duration);
          case 5, 6 -> "type: partition, %s, %s".formatted(drawPartition(), duration);
          case 7 ->
              "type: delay, target: %s, latency: %dms, %s"
                  .formatted(drawTarget(), random.nextInt(1, pickElement(50, 1500)), duration);
          case 8 -> "type: slowdown, target: store-%d, factor: 8, %s".formatted(shard, duration);
          default ->
              random.nextBoolean()
                  ? "type: flush, target: cache-" + random.nextInt(2)
                  : "type: surge, factor: 3, train: 5, share: 0.5, " + duration;
        };
    return "  - {at: %dms, %s}".formatted(random.nextInt(2000, 7000), keys);
  }

  private String drawPartition() {
    String target = drawTarget();
    String otherTier = pickElement("gateway", "booking", "cache", "store");
    return "target: %s, direction: %s%s"
        .formatted(
            target,
            pickElement("both", "inbound", "outbound"),
            target.startsWith(otherTier) || random.nextBoolean() ? "" : ", from: " + otherTier);
  }

  private String drawTarget() {
    int shard = random.nextInt(SHARD_COUNT);
    return switch (random.nextInt(8)) {
      case 0 -> pickElement("gateway", "booking", "cache", "store-" + shard);
      case 1, 2, 3 -> pickElement("gateway-", "booking-", "cache-") + random.nextInt(2);
      default -> drawReplica(shard);
    };
  }

  private String drawReplica(int shard) {
    return "store-%d-%s"
        .formatted(shard, random.nextBoolean() ? "leader" : random.nextInt(replicaCount));
  }

  /** Damages at most a minority of a shard's disks in the whole run. */
  private String drawDisk(int shard) {
    if (damagedDiskCounts[shard] < replicaCount / 2 && random.nextInt(4) > 0) {
      damagedDiskCounts[shard]++;
      return pickElement("empty", "old");
    }
    return "power_loss";
  }

  @SafeVarargs
  private <T> T pickElement(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
