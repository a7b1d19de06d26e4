package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.tier.Metric;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Gives replicas the directories of another chain, or of a copy of their shard that ran by itself.
 * One that holds a booking of that chain must never run Raft, and its files must not change.
 */
final class ForeignDirectories {
  /** After this many consecutive bookings, a majority has recorded a commit that a copy lacks. */
  private static final int DIVERGENCE_BOOKING_COUNT = 3;

  private static final int FIRST_FOREIGN_RIDER = 1_000_000;

  private record Image(Map<String, byte[]> files, boolean hasForeignBooking) {}

  private final SimulatedShard shard;
  private final CheckedWorkload workload;
  private final SplittableRandom random;
  private final Map<Integer, Image> installedImages = new TreeMap<>();
  private List<Image> images = List.of();
  private int laterBookingCount;
  private long lastProgressNanos;

  ForeignDirectories(SimulatedShard shard, CheckedWorkload workload, SplittableRandom random) {
    this.shard = shard;
    this.workload = workload;
    this.random = random;
    countLaterBookings();
  }

  boolean isInstalled(int replica) {
    return installedImages.containsKey(replica);
  }

  Set<Integer> listInstalled() {
    return Set.copyOf(installedImages.keySet());
  }

  /** Returns whether there are directories, and the shard has gone on since they were copied. */
  boolean isReady() {
    return !images.isEmpty() && laterBookingCount >= DIVERGENCE_BOOKING_COUNT;
  }

  /** Runs another chain, which is new or a copy of the running shard, and keeps its directories. */
  void runOtherChain() {
    SimulatedShard other = new SimulatedShard(random.nextLong(), shard.replicaCount);
    if (installedImages.isEmpty() && random.nextInt(4) > 0) {
      other.copyGenerations(shard);
      other.restartAll(shard.copyDisks());
      // A copy from the middle of a replacement has the retired machine, and lacks the new one.
      if (shard.listMachines().size() > shard.replicaCount && !tryRecover(other)) {
        other = new SimulatedShard(random.nextLong(), shard.replicaCount);
      }
    }
    runChain(other);
  }

  private static boolean tryRecover(SimulatedShard copy) {
    return copy.runUntil(
        () ->
            copy.findLeader() >= 0
                && IntStream.range(0, copy.replicaCount)
                    .allMatch(replica -> copy.getMetric(replica, Metric.STORE_RECOVERING) == 0),
        SECONDS.toNanos(3));
  }

  private void runChain(SimulatedShard other) {
    boolean hasBookings = random.nextInt(4) > 0;
    for (int run = random.nextInt(3); run >= 0; run--) {
      other.restartAll(other.copyDisks());
      other.waitUntil("a leader of the other chain", 10_000, () -> other.findLeader() >= 0);
      if (hasBookings) {
        other.bookSeats(
            other.waitForLeader(), FIRST_FOREIGN_RIDER + 100 * run, random.nextInt(1, 80));
        other.runForMillis(200);
      }
      other.runForMillis(random.nextInt(150));
    }
    images = other.copyDisks().stream().map(files -> new Image(files, hasBookings)).toList();
    laterBookingCount = 0;
    lastProgressNanos = shard.world.nanoTime();
  }

  void installDirectory(int replica) {
    verifyRefusal(replica);
    installedImages.put(replica, images.get(replica));
    shard.restart(replica, files -> images.get(replica).files());
  }

  /** Returns a directory of {@code replica} with another chain's booking, if there is one. */
  Optional<Map<String, byte[]>> findFiles(int replica) {
    return isReady() && images.get(replica).hasForeignBooking()
        ? Optional.of(images.get(replica).files())
        : Optional.empty();
  }

  /** Checks the directory of {@code replica}, if it is foreign, before the caller replaces it. */
  void verifyRefusal(int replica) {
    Image image = installedImages.remove(replica);
    if (image != null && image.hasForeignBooking()) {
      assertThat(shard.getDisk(replica).copyFiles())
          .as("the foreign files of replica %d", replica)
          .containsOnlyKeys(image.files().keySet())
          .allSatisfy((name, bytes) -> assertThat(bytes).isEqualTo(image.files().get(name)));
    }
  }

  private void countLaterBookings() {
    shard.world.getLoop().schedule(MILLISECONDS.toNanos(10), this::countLaterBookings);
    if (workload.getLastCreationSentNanos() > lastProgressNanos) {
      lastProgressNanos = shard.world.nanoTime();
      laterBookingCount++;
    }
  }
}
