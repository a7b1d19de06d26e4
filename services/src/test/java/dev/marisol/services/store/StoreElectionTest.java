package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.Metric;
import dev.marisol.testing.Seeds;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are virtual, so these tests do not depend on the machine's speed. */
class StoreElectionTest {
  private static final int SEED_COUNT = 12;

  enum LeaderLoss {
    KILL(60, (shard, leader) -> shard.getNode(leader).kill()),
    FULL_DISK(
        60,
        (shard, leader) -> {
          shard.getDisk(leader).setCapacityBytes(0);
          // A full disk fails only at its next write.
          shard.send(
              leader,
              SimulatedShard.createRequest(100_001),
              SimulatedShard.CALL_TIMEOUT_NANOS,
              outcome -> {});
        }),
    PAUSE(290, (shard, leader) -> shard.getNode(leader).pause()),
    PARTITION(290, SimulatedShard::isolate),
    OUTBOUND_PARTITION(
        290, (shard, leader) -> forEachReplica(shard, other -> shard.blockLink(leader, other))),
    INBOUND_PARTITION(
        420, (shard, leader) -> forEachReplica(shard, other -> shard.blockLink(other, leader)));

    private final long limitMillis;

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas are stateless.
    private final BiConsumer<SimulatedShard, Integer> fault;

    LeaderLoss(long limitMillis, BiConsumer<SimulatedShard, Integer> fault) {
      this.limitMillis = limitMillis;
      this.fault = fault;
    }
  }

  @ParameterizedTest
  @EnumSource
  void takesBookingsSoonAfterLosingLeader(LeaderLoss loss) {
    forEachLoadedShard(
        (shard, leader) -> {
          loss.fault.accept(shard, leader);
          shard.waitUntil(
              "a successor",
              loss.limitMillis,
              () -> shard.findLeader() >= 0 && shard.findLeader() != leader);
          int successor = shard.findLeader();
          long term = shard.getTerm(successor);
          shard.bookSeats(successor, 100_000, 1);
          shard.runForMillis(1000);
          assertLeads(shard, successor, term);
        });
  }

  /**
   * The partition begins at every millisecond of the heartbeat interval while the log grows, so in
   * some runs the standbys get the last regular heartbeat, and have the longest logs.
   */
  @Test
  void firstFollowerSucceedsLeaderThatCannotReceive() {
    for (int phaseMillis = 0; phaseMillis < 50; phaseMillis++) {
      SimulatedShard shard = new SimulatedShard(1, 5);
      assertThat(shard.waitForLeader()).isZero();
      shard.runForMillis(phaseMillis);
      LeaderLoss.INBOUND_PARTITION.fault.accept(shard, 0);

      for (int rider = 0; rider < 72; rider++) {
        shard.send(
            0,
            SimulatedShard.createRequest(rider),
            SimulatedShard.CALL_TIMEOUT_NANOS,
            outcome -> {});
        shard.runForMillis(5);
      }

      assertThat(shard.findLeader()).as("leader after 360 ms, phase %d ms", phaseMillis).isOne();
    }
  }

  @Test
  void stallsCauseNoElection() {
    forEachLoadedShard(
        (shard, leader) -> {
          for (int round = 0; round < 10; round++) {
            pauseReplicas(shard, 100, replica -> replica == leader);
            pauseReplicas(shard, 100, replica -> replica != leader);
          }
          pauseReplicas(shard, 2000, replica -> true);
          assertLeads(shard, leader, 1);
        });
  }

  @Test
  void returningFollowerDoesNotDisturbLeader() {
    forEachLoadedShard(
        (shard, leader) -> {
          int follower = (leader + 1) % shard.replicaCount;
          pauseReplicas(shard, 1000, replica -> replica == follower);
          shard.isolate(follower);
          shard.runForMillis(1000);
          shard.healLinks();
          shard.blockLink(leader, follower);
          shard.runForMillis(1000);
          shard.healLinks();
          shard.restart(follower, files -> files);
          shard.runForMillis(500);
          shard.restart(follower, files -> Map.of());
          shard.runForMillis(1500);
          assertLeads(shard, leader, 1);
          assertThat(shard.getMetric(follower, Metric.STORE_BOOKINGS)).isPositive();
        });
  }

  @Test
  void returningLeaderDoesNotDisturbSuccessor() {
    forEachLoadedShard(
        (shard, leader) -> {
          shard.isolate(leader);
          shard.runForMillis(2000);
          int successor = shard.findLeader();
          long term = shard.getTerm(successor);
          shard.healLinks();
          shard.runForMillis(500);
          shard.restart(leader, files -> files);
          shard.runForMillis(1000);
          assertLeads(shard, successor, term);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 200, 250, 300, 400, 1000})
  void holdsNoElectionWhenEveryLinkBecomesSlow(int latencyMillis) {
    forEachLoadedShard(
        (shard, firstLeader) -> {
          forEachReplica(
              shard, replica -> shard.getNode(replica).setDelay(latencyMillis * 1_000_000L));
          shard.runForMillis(10L * latencyMillis);
          int leader = shard.waitForLeader();
          shard.runForMillis(2000);
          assertLeads(shard, leader, 1);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 300})
  void keepsLeaderWhenEveryLinkIsSlow(int latencyMillis) {
    forEachLoadedShard(
        (shard, firstLeader) -> {
          forEachReplica(
              shard, replica -> shard.getNode(replica).setDelay(latencyMillis * 1_000_000L));
          shard.runForMillis(20L * latencyMillis);
          int leader = shard.waitForLeader();
          long term = shard.getTerm(leader);
          shard.runForMillis(3000);
          assertLeads(shard, leader, term);
        });
  }

  @Test
  void recoversWhenEveryMajorityNeedsSuspendedLeader() {
    forEachLoadedShard(
        (shard, leader) -> {
          for (int offset = 1; offset <= shard.replicaCount / 2; offset++) {
            shard.getNode((leader + offset) % shard.replicaCount).kill();
          }
          shard.isolate(leader);
          shard.runForMillis(400);
          assertThat(shard.findLeader()).isEqualTo(-1);
          shard.healLinks();
          shard.waitUntil("a leader", 500, () -> shard.findLeader() >= 0);
          shard.bookSeats(shard.findLeader(), 100_000, 1);
        });
  }

  @Test
  void suspendedLeaderVotesForSuccessorThatNeedsIt() {
    SimulatedShard shard = new SimulatedShard(1, 5);
    assertThat(shard.waitForLeader()).isZero();
    shard.getNode(3).kill();
    shard.getNode(4).kill();
    shard.blockLink(0, 2);
    shard.blockLink(2, 0);
    shard.waitUntil("a successor", 700, () -> shard.findLeader() == 1);
    shard.bookSeats(1, 0, 1);
  }

  @Test
  void spreadsInitialLeaders() {
    for (int shardIndex = 0; shardIndex < 5; shardIndex++) {
      SimulatedShard shard =
          new SimulatedShard(shardIndex, new Topology(1, 0, 0, 5, 3), shardIndex, 50);
      assertThat(shard.waitForLeader()).isEqualTo(shardIndex % 3);
    }
  }

  private static void forEachLoadedShard(BiConsumer<SimulatedShard, Integer> test) {
    for (long seed : Seeds.streamSeeds(SEED_COUNT).toArray()) {
      SimulatedShard shard = new SimulatedShard(seed, seed % 3 == 0 ? 5 : 3);
      SplittableRandom random = new SplittableRandom(seed);
      new CheckedWorkload(shard, random.split());
      int leader = shard.waitForLeader();
      shard.runForNanos(random.nextLong(MILLISECONDS.toNanos(100)));
      test.accept(shard, leader);
    }
  }

  private static void pauseReplicas(SimulatedShard shard, long millis, IntPredicate selection) {
    IntStream.range(0, shard.replicaCount)
        .filter(selection)
        .forEach(replica -> shard.getNode(replica).pause());
    shard.runForMillis(millis);
    forEachReplica(shard, replica -> shard.getNode(replica).resume());
    shard.runForMillis(37);
  }

  private static void forEachReplica(SimulatedShard shard, IntConsumer action) {
    IntStream.range(0, shard.replicaCount).forEach(action);
  }

  private static void assertLeads(SimulatedShard shard, int leader, long term) {
    assertThat(shard.findLeader()).as("leader, seed %d", shard.world.getSeed()).isEqualTo(leader);
    assertThat(shard.getTerm(leader)).as("term, seed %d", shard.world.getSeed()).isEqualTo(term);
  }
}
