package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.services.tier.Metric;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Applies bursts of faults that favour messages which outlive a process, and faults during
 * recovery. A burst begins on a healthy shard, so that replicas hold each other's promises. It
 * restarts up to three replicas and changes links meanwhile. A step often ends at the event that
 * changes a replica's state. Only a minority of disks is damaged at a time.
 */
final class RecoveryFaults {
  private final SimulatedShard shard;
  private final ForeignDirectories foreign;
  private final SplittableRandom random;
  private final List<Map<String, byte[]>> backups = new ArrayList<>();
  private final Set<Integer> damagedReplicas = new TreeSet<>();
  private int leader;
  private int target;

  RecoveryFaults(SimulatedShard shard, ForeignDirectories foreign, SplittableRandom random) {
    this.foreign = foreign;
    this.shard = shard;
    this.random = random;
    IntStream.range(0, shard.replicaCount).forEach(replica -> backups.add(Map.of()));
  }

  void applyBursts(int burstCount, boolean hasForeignDirectories) {
    for (int burst = 0; burst < burstCount; burst++) {
      shard.waitUntil("a recovered shard", 10_000, this::isHealthy);
      if (hasForeignDirectories && burst % 5 == 0) {
        foreign.runOtherChain();
      }
      shard.runForMillis(random.nextInt(150));
      beginBurst();
      for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
        applyRestart();
      }
      endBurst();
      foreign.listInstalled().stream().sorted().forEach(this::emptyForeignDirectory);
    }
  }

  private boolean isHealthy() {
    return shard.findLeader() >= 0
        && IntStream.range(0, shard.replicaCount).allMatch(shard.invariants::isRecovered);
  }

  /** Leaves the leader a bare majority or one replica less, so that each promise is needed. */
  private void beginBurst() {
    leader = Math.max(0, shard.findLeader());
    int saved = drawReplica();
    backups.set(saved, shard.getDisk(saved).copyFiles());
    List<Integer> followers = shuffleReplicas().stream().filter(other -> other != leader).toList();
    followers.stream()
        .limit(shard.replicaCount / 2 + random.nextLong(2))
        .forEach(lagging -> cutLink(leader, lagging));
    target = random.nextInt(4) == 0 ? drawReplica() : followers.get(followers.size() - 1);
    waitForNextStep();
  }

  private void applyRestart() {
    if (random.nextBoolean()) {
      holdLastMessages();
    }
    if (random.nextBoolean()) {
      shard.blockLink(target, random.nextInt(4) == 0 ? drawReplica() : leader);
    }
    restartReplica(target);
    waitForTransition(MILLISECONDS.toNanos(random.nextInt(100)));
    for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
      changeLinks();
      waitForNextStep();
    }
    target = random.nextBoolean() ? leader : drawReplica();
  }

  /** Holds what the target sends before it dies, which includes a campaign if it has no leader. */
  private void holdLastMessages() {
    shuffleReplicas().forEach(other -> shard.holdLink(target, other));
    if (random.nextBoolean()) {
      shuffleReplicas().forEach(other -> shard.holdLink(leader, other));
      shard.runForMillis(random.nextInt(500));
    }
    waitForNextStep();
  }

  private void restartReplica(int replica) {
    damagedReplicas.removeIf(
        damaged ->
            !foreign.isInstalled(damaged)
                && shard.getMetric(damaged, Metric.STORE_RECOVERING) == 0);
    boolean isDamaged =
        (damagedReplicas.contains(replica) || damagedReplicas.size() < shard.replicaCount / 2)
            && random.nextInt(8) > 0;
    if (isDamaged) {
      damagedReplicas.add(replica);
    }
    Map<String, byte[]> damagedFiles = random.nextBoolean() ? Map.of() : backups.get(replica);
    if (isDamaged && foreign.isReady() && random.nextBoolean()) {
      foreign.installDirectory(replica);
    } else if (isDamaged) {
      foreign.verifyRefusal(replica);
      shard.restart(replica, files -> damagedFiles);
    } else {
      shard.restart(replica, files -> files);
    }
  }

  private void emptyForeignDirectory(int replica) {
    waitForNextStep();
    foreign.verifyRefusal(replica);
    shard.restart(replica, files -> Map.of());
  }

  private void changeLinks() {
    if (random.nextBoolean()) {
      shuffleReplicas().stream()
          .filter(other -> other != leader)
          .forEach(other -> shard.healLink(target, other));
    }
    // What this replica has told the target becomes outdated.
    int advancing = drawReplica();
    shard.healLink(random.nextInt(4) == 0 ? drawReplica() : leader, advancing);
    if (random.nextInt(4) > 0) {
      cutLink(advancing, target);
    }
    switch (random.nextInt(12)) {
      case 0 -> shard.getNode(drawReplica()).pause();
      case 1 -> shard.getNode(drawReplica()).resume();
      case 2, 3 -> cutLink(drawReplica(), drawReplica());
      default -> {}
    }
  }

  /** Heals one sender at a time, so that recoveries finish on partial information. */
  private void endBurst() {
    for (int sender : shuffleReplicas()) {
      shard.getNode(sender).resume();
      shuffleReplicas().forEach(receiver -> shard.healLink(sender, receiver));
      waitForNextStep();
    }
  }

  private void cutLink(int sender, int receiver) {
    if (random.nextInt(4) == 0) {
      shard.blockLink(sender, receiver);
    } else {
      shard.holdLink(sender, receiver);
    }
  }

  private void waitForNextStep() {
    long delayNanos = random.nextLong(MILLISECONDS.toNanos(random.nextInt(6) == 0 ? 600 : 80));
    if (random.nextBoolean()) {
      waitForTransition(delayNanos);
    } else {
      shard.runForNanos(delayNanos);
    }
  }

  private void waitForTransition(long timeoutNanos) {
    int transitionCount = shard.invariants.countTransitions();
    shard.runUntil(() -> shard.invariants.countTransitions() > transitionCount, timeoutNanos);
  }

  private List<Integer> shuffleReplicas() {
    return random.ints(0, shard.replicaCount).distinct().limit(shard.replicaCount).boxed().toList();
  }

  private int drawReplica() {
    return random.nextInt(shard.replicaCount);
  }
}
