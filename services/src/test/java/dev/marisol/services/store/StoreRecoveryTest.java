package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.simulated.SimulatedDisk;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadBooking;
import dev.marisol.services.store.disk.DataDirectory;
import dev.marisol.services.store.disk.ReplicaIdentity;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.tier.Metric;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreRecoveryTest {
  private static final int BOOKING_COUNT = 120;

  @ParameterizedTest
  @ValueSource(strings = {"empty", "old", "raft.log", "bookings.log"})
  void damagedReplicaDoesNotVoteUntilRepaired(String damage) {
    SimulatedShard shard = new SimulatedShard(1, 3);
    int leader = shard.waitForLeader();
    int damaged = (leader + 1) % 3;
    int lagging = (leader + 2) % 3;
    Map<String, byte[]> oldFiles = shard.getDisk(damaged).copyFiles();
    shard.isolate(lagging);
    shard.bookSeats(leader, 0, BOOKING_COUNT);
    shard.runForMillis(100);

    shard.getNode(leader).pause();
    shard.healLinks();
    shard.restart(
        damaged,
        files ->
            switch (damage) {
              case "empty" -> Map.of();
              case "old" -> oldFiles;
              default -> flipByte(files, damage, 50);
            });
    shard.runForMillis(10_000);
    assertThat(shard.isLeader(damaged) || shard.isLeader(lagging)).isFalse();

    shard.getNode(leader).resume();
    shard.waitForBookingCount(damaged, BOOKING_COUNT);
    shard.waitForBookingCount(lagging, BOOKING_COUNT);
    shard.getNode(shard.waitForLeader()).kill();
    assertAllBookingsExist(shard);
  }

  @Test
  void replicaThatPassedGateVotesOnlyForCompleteLog() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    int leader = shard.waitForLeader();
    int wiped = (leader + 1) % 3;
    int lagging = (leader + 2) % 3;
    shard.blockLink(leader, lagging);
    shard.bookSeats(leader, 0, BOOKING_COUNT);
    shard.restart(wiped, files -> Map.of());
    shard.waitUntil("an open gate", 1000, () -> shard.getTerm(wiped) > 0);
    shard.getNode(leader).kill();
    shard.runForMillis(10_000);
    assertThat(shard.getMetric(wiped, Metric.STORE_BOOKINGS)).isZero();
    assertThat(shard.findLeader()).isEqualTo(-1);

    shard.healLinks();
    shard.start(leader);
    assertAllBookingsExist(shard);
  }

  @Test
  void preVoteForEarlierProcessDoesNotElectUnrecoveredReplica() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    assertThat(shard.waitForLeader()).isZero();
    // Only replica 0 may campaign in its first second, so it must not be the leader.
    shard.restart(0, files -> files);
    assertThat(shard.waitForLeader()).isEqualTo(1);
    Map<String, byte[]> oldFiles = shard.getDisk(0).copyFiles();
    shard.blockLink(1, 2);
    shard.getNode(2).pause();
    shard.bookSeats(1, 0, BOOKING_COUNT);
    shard.getNode(1).pause();
    shard.runForMillis(500);
    shard.getNode(0).kill();
    shard.getNode(1).resume();
    shard.restart(0, files -> oldFiles);
    shard.runForMillis(5);
    shard.getNode(2).resume();
    shard.waitUntil("an open gate", 1000, () -> shard.getTerm(0) > 0);
    shard.getNode(1).pause();
    shard.runForMillis(3000);
    assertThat(shard.isLeader(0) || shard.isLeader(2)).isFalse();

    shard.getNode(1).resume();
    shard.healLinks();
    assertAllBookingsExist(shard);
  }

  @Test
  void acknowledgementOfWipedReplicaDoesNotCompleteMajority() {
    SimulatedShard shard = new SimulatedShard(1, 5);
    assertThat(shard.waitForLeader()).isZero();
    IntStream.of(2, 3, 4).forEach(replica -> shard.blockLink(0, replica));
    List<Object> outcomes = new ArrayList<>();
    shard.send(
        0, new BookSeat(0, "alice", 1, 12), SimulatedShard.CALL_TIMEOUT_NANOS, outcomes::add);
    shard.runForMillis(10);
    shard.blockLink(0, 1);
    shard.blockLink(1, 0);
    shard.restart(1, files -> Map.of());
    shard.runForMillis(60);
    shard.blockLink(2, 1);
    shard.healLink(0, 2);
    shard.runForMillis(100);
    assertThat(outcomes).isEmpty();

    shard.restart(0, files -> Map.of());
    shard.healLink(0, 1);
    shard.healLink(1, 0);
    shard.runForMillis(3000);
    assertThat(outcomes).containsExactly(CallFailure.CONNECTION_LOST);
  }

  /**
   * Each holder of the bookings is damaged at the time of its reply, but never more than two at
   * once.
   */
  @Test
  void gateDoesNotCombineRepliesOfDifferentTimes() {
    SimulatedShard shard = new SimulatedShard(1, 5);
    assertThat(shard.waitForLeader()).isZero();
    IntStream.of(3, 4).forEach(replica -> shard.blockLink(0, replica));
    shard.bookSeats(0, 0, BOOKING_COUNT);
    IntStream.of(1, 2).forEach(replica -> shard.blockLink(0, replica));
    IntStream.of(1, 2).forEach(replica -> shard.restart(replica, files -> Map.of()));
    shard.runForMillis(200);
    shard.blockLink(2, 1);
    shard.healLink(0, 2);
    shard.waitUntil("a repaired replica", 3000, () -> shard.invariants.isRecovered(2));
    IntStream.of(3, 4).forEach(replica -> shard.blockLink(2, replica));
    shard.restart(0, files -> Map.of());
    shard.healLink(0, 1);
    shard.runForMillis(3000);
    assertThat(shard.findLeader()).isEqualTo(-1);
    assertThat(shard.getMetric(1, Metric.STORE_AWAITED_REPLICAS)).isEqualTo(1 << 2);

    shard.healLinks();
    assertAllBookingsExist(shard);
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft.log", "bookings.log"})
  void onlyReplicaRefusesMissingFileBeforeFirstSnapshot(String name) {
    SimulatedShard shard = new SimulatedShard(1, 1);
    shard.bookSeats(shard.waitForLeader(), 0, 1);
    shard.getNode(0).kill();
    Map<String, byte[]> files = shard.getDisk(0).copyFiles();
    files.remove(name);
    shard.getDisk(0).restoreFiles(files);
    assertThatThrownBy(() -> shard.start(0)).hasMessageContaining(name + " is missing");
  }

  @Test
  void reportsLedgerThatIsAheadOfEveryLog() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    shard.bookSeats(shard.waitForLeader(), 0, BOOKING_COUNT);
    shard.runForMillis(500);
    List<Map<String, byte[]>> disks = shard.copyDisks();
    disks.forEach(files -> files.remove("raft.log"));
    shard.restartAll(disks);
    shard.runForMillis(3000);
    assertThat(shard.findLeader()).isEqualTo(-1);
    assertThat(DirectoryConflict.fromCode(shard.getMetric(0, Metric.STORE_DIRECTORY_CONFLICT)))
        .isEqualTo(DirectoryConflict.LOG_LOST);
    assertThat(shard.copyDisks()).usingRecursiveComparison().isEqualTo(disks);
  }

  @Test
  void onlyReplicaSurvivesKillDuringFirstStart() {
    for (int delayMicros = 0; delayMicros < 5000; delayMicros += 100) {
      SimulatedShard shard = new SimulatedShard(1, 1);
      shard.runForNanos(1000L * delayMicros);
      shard.restart(0, files -> files);
      shard.bookSeats(shard.waitForLeader(), 0, 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void powerLossOfEveryReplicaKeepsAcknowledgedBookings(int replicaCount) {
    SimulatedShard shard = new SimulatedShard(1, replicaCount);
    shard.bookSeats(shard.waitForLeader(), 0, BOOKING_COUNT);
    IntStream.range(0, replicaCount).forEach(replica -> shard.getNode(replica).kill());
    IntStream.range(0, replicaCount).forEach(shard::start);
    assertAllBookingsExist(shard);
  }

  @Test
  void lossOfUncommittedEntryDoesNotBlockElection() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    assertThat(shard.waitForLeader()).isZero();
    shard.bookSeats(0, 0, BOOKING_COUNT);
    shard.isolate(0);
    shard.getNode(1).kill();
    shard.getNode(2).kill();
    BookSeat request = SimulatedShard.createRequest(BOOKING_COUNT);
    shard.send(0, request, SimulatedShard.CALL_TIMEOUT_NANOS, outcome -> {});
    shard.runForMillis(20);
    // A failed write keeps replica 0 in its gate, from where it reports the uncommitted entry.
    shard.getDisk(0).setCapacityBytes(0);
    shard.call(0, request);
    shard.healLinks();
    shard.start(1);
    shard.start(2);
    shard.waitUntil("open gates", 1000, () -> shard.getTerm(1) > 0 && shard.getTerm(2) > 0);
    // It would otherwise send the entry to the others.
    shard.getNode(0).kill();
    shard.runForMillis(3000);
    assertThat(shard.findLeader()).isEqualTo(-1);

    shard.restart(0, files -> Map.of());
    assertAllBookingsExist(shard);
  }

  /**
   * The other replicas have not recovered, so they send no request that would reveal their term.
   */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void electsCompleteReplicaFromEarlierTerm(int laterTerm) throws IOException {
    SimulatedShard shard = new SimulatedShard(1, 5);
    assertThat(shard.waitForLeader()).isZero();
    IntStream.of(3, 4).forEach(replica -> shard.getNode(replica).kill());
    shard.bookSeats(0, 0, BOOKING_COUNT);
    IntStream.of(0, 1).forEach(replica -> shard.restart(replica, files -> Map.of()));
    for (int replica : List.of(3, 4)) {
      // The state that failed candidacies leave: a later term, and no entry of it.
      DataDirectory directory =
          DataDirectory.load(
              shard.getDisk(replica),
              new ReplicaIdentity(0, replica, 1, 5, SimulatedShard.INVENTORY));
      directory.rewriteFiles(laterTerm, directory.getLog().getLastPosition());
      shard.start(replica);
    }

    shard.waitUntil(
        "an open gate",
        1000,
        () -> IntStream.of(0, 1, 3, 4).anyMatch(replica -> shard.getTerm(replica) == laterTerm));
    assertThat(shard.getTerm(2)).isOne();
    assertThat(shard.waitForLeader()).isEqualTo(2);
    assertAllBookingsExist(shard);
  }

  @Test
  void fifthReplicaIsNotNeededForRestart() {
    SimulatedShard shard = new SimulatedShard(1, 5);
    shard.bookSeats(shard.waitForLeader(), 0, BOOKING_COUNT);
    shard.getNode(4).kill();
    shard.restart(3, files -> Map.of());
    shard.waitForBookingCount(3, BOOKING_COUNT);
    assertThat(shard.getTerm(3)).isEqualTo(1);
    shard.getNode(0).kill();
    assertAllBookingsExist(shard);
  }

  @Test
  void damagedReplicasDoNotOpenEachOthersGates() {
    SimulatedShard shard = new SimulatedShard(1, 5);
    assertThat(shard.waitForLeader()).isZero();
    shard.isolate(3);
    shard.isolate(4);
    shard.bookSeats(0, 0, BOOKING_COUNT);
    shard.getNode(0).kill();
    shard.restart(1, files -> Map.of());
    shard.restart(2, files -> Map.of());
    shard.healLinks();
    shard.runForMillis(10_000);
    assertThat(shard.findLeader()).isEqualTo(-1);

    shard.start(0);
    assertAllBookingsExist(shard);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void fullDisksAcknowledgeNothingUntilSpaceReturns(int replicaCount) {
    SimulatedShard shard = new SimulatedShard(1, replicaCount);
    assertThat(shard.waitForLeader()).isZero();
    shard.bookSeats(0, 0, BOOKING_COUNT - 1);
    List<SimulatedDisk> majority =
        IntStream.range(replicaCount / 2, replicaCount).mapToObj(shard::getDisk).toList();
    majority.forEach(disk -> disk.setCapacityBytes(0));
    BookSeat request = SimulatedShard.createRequest(BOOKING_COUNT - 1);
    assertThat(shard.call(0, request)).isEqualTo(Refusal.OUTCOME_UNKNOWN);
    shard.runForMillis(5000);
    assertThat(shard.findLeader()).isEqualTo(-1);

    majority.forEach(disk -> disk.setCapacityBytes(Long.MAX_VALUE));
    assertThat(shard.call(shard.waitForLeader(), request)).isInstanceOf(BookingResult.class);
    assertAllBookingsExist(shard);
  }

  @Test
  void rejectedBookingsDoNotGrowDisk() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    int leader = shard.waitForLeader();
    for (int round = 0; round < 100; round++) {
      shard.callAll(leader, Collections.nCopies(30, new BookSeat(0, "id-" + round, round, 0)));
    }
    shard.runForMillis(100);
    for (int replica = 0; replica < 3; replica++) {
      assertThat(shard.getDisk(replica).getUsedBytes())
          .isLessThan(100L * SimulatedShard.SNAPSHOT_INTERVAL);
    }
  }

  /** A probe reply names only the latest 8 predecessors of an incarnation. */
  @Test
  void resumedReplicaOfFiveAcceptsMemberThatRestartedTwelveTimes() {
    SimulatedShard shard = new SimulatedShard(1, 5);
    assertThat(shard.waitForLeader()).isZero();
    shard.getNode(4).pause();
    for (int rider = 0; rider < 12; rider++) {
      shard.restart(1, files -> files);
      shard.bookSeats(0, rider, 1);
      shard.waitForBookingCount(1, rider + 1);
      shard.runForMillis(500);
    }
    shard.getNode(4).resume();
    shard.runForMillis(3000);
    IntStream.of(2, 3).forEach(replica -> shard.getNode(replica).kill());
    shard.bookSeats(shard.waitForLeader(), 12, 1);
  }

  @Test
  void slowSnapshotTransferKeepsProgressAcrossNewSnapshots() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    int leader = shard.waitForLeader();
    int wiped = (leader + 1) % 3;
    int bookingCount = 0;
    for (; bookingCount < 12_000; bookingCount += 2000) {
      shard.bookSeats(leader, bookingCount, 2000);
    }
    shard.getNode(wiped).setDelay(MILLISECONDS.toNanos(150));
    shard.restart(wiped, files -> Map.of());
    for (int round = 0; round < 30; round++, bookingCount += SimulatedShard.SNAPSHOT_INTERVAL) {
      shard.bookSeats(leader, bookingCount, SimulatedShard.SNAPSHOT_INTERVAL);
      shard.runForMillis(100);
    }
    assertThat(shard.getMetric(wiped, Metric.STORE_BOOKINGS)).isGreaterThan(12_000);
    shard.waitForBookingCount(wiped, bookingCount);
    assertThat(shard.getTerm(leader)).isEqualTo(1);
  }

  private static Map<String, byte[]> flipByte(Map<String, byte[]> files, String name, int offset) {
    files.get(name)[offset] ^= 1;
    return files;
  }

  private static void assertAllBookingsExist(SimulatedShard shard) {
    List<ReadBooking> reads =
        IntStream.range(0, BOOKING_COUNT)
            .mapToObj(rider -> new ReadBooking(0, "id-" + rider))
            .toList();
    assertThat(shard.callAll(shard.waitForLeader(), reads))
        .isEqualTo(
            IntStream.range(0, BOOKING_COUNT)
                .mapToObj(rider -> new BookingResult(Status.EXISTING, rider, rider))
                .toList());
  }
}
