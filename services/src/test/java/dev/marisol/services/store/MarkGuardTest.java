package dev.marisol.services.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.tier.Metric;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarkGuardTest {
  private static final int BOOKING_COUNT = 10;

  /** The mark of a copy of the shard that has taken further bookings by itself. */
  private static final HighWaterMark FORKED_MARK =
      new HighWaterMark(HighWaterMark.UNKNOWN_ID, 2 * BOOKING_COUNT, 7);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void syncsEachMarkBeforeItsBookingsAreAcknowledged(int replicaCount) {
    SimulatedShard shard = restartWithMarks(replicaCount, replica -> HighWaterMark.NONE);
    int leader = shard.waitForLeader();
    List<Boolean> wasMarked = new ArrayList<>();
    // The bookings fill the seats in order, and span several snapshots.
    for (int rider = BOOKING_COUNT; rider < 200; rider++) {
      shard.send(
          leader,
          SimulatedShard.createRequest(rider),
          SimulatedShard.CALL_TIMEOUT_NANOS,
          reply ->
              wasMarked.add(
                  ((BookingResult) reply).seat() < shard.getSyncedMark(leader).bookingCount()));
      shard.runForMillis(rider % 3);
    }
    shard.runForMillis(200);

    assertThat(wasMarked).hasSize(200 - BOOKING_COUNT).containsOnly(true);
    assertThat(shard.getWrittenMark(leader))
        .isEqualTo(
            new HighWaterMark(
                shard.getMember(leader).findRunningReplica().getDirectory().readShardId(),
                200,
                shard.getLedger(leader).getPrefixHash(200)));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void leaderWithForkedMarkHandsOverToTheReplicaThatHasItsOwn(int replicaCount) {
    int lastReplica = replicaCount - 1;
    SimulatedShard shard =
        restartWithMarks(
            replicaCount, replica -> replica == lastReplica ? HighWaterMark.NONE : FORKED_MARK);
    shard.waitUntil(
        "a refused leader",
        10_000,
        () -> listConflicts(shard).contains(DirectoryConflict.BEHIND_MARK));
    shard.waitUntil("a handover", 1000, () -> shard.isLeader(lastReplica));

    // The shard passes the forked mark's count, with another hash.
    shard.bookSeats(lastReplica, BOOKING_COUNT, 2 * BOOKING_COUNT);
    shard.runForMillis(3000);
    assertThat(shard.isLeader(lastReplica)).isTrue();
    assertThat(listConflicts(shard).subList(0, lastReplica))
        .containsOnly(DirectoryConflict.OTHER_MARK);
    assertThat(shard.getWrittenMark(0)).isEqualTo(HighWaterMark.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void shardThatLacksEveryMarkKeepsItsTermAndServesNothing(int replicaCount) {
    SimulatedShard shard = restartWithMarks(replicaCount, replica -> FORKED_MARK);
    shard.runForMillis(2000);
    long term = shard.getTerm(0);

    assertThat(shard.runUntil(() -> shard.findLeader() >= 0, 10_000_000_000L)).isFalse();
    assertThat(shard.getTerm(0)).isEqualTo(term);
    assertThat(listConflicts(shard))
        .containsOnlyOnce(DirectoryConflict.BEHIND_MARK)
        .doesNotContain(DirectoryConflict.OTHER_MARK);
  }

  /** The forked mark has fewer bookings than the shard, so only its hash shows the difference. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void runningLeaderServesOnlyWhileItIncludesEverySharedMark(int replicaCount) {
    SimulatedShard shard = restartWithMarks(replicaCount, replica -> HighWaterMark.NONE);
    int leader = shard.waitForLeader();
    shard.runForMillis(100);
    HighWaterMark ownMark = shard.getWrittenMark(leader);
    long term = shard.getTerm(leader);

    shard.shareMarks(List.of(ownMark, new HighWaterMark(ownMark.shardId(), 1, 7)));
    shard.runForMillis(1);
    assertThat(shard.findLeader()).isNegative();
    shard.runForMillis(3000);
    assertThat(shard.findLeader()).isNegative();
    assertThat(listConflicts(shard)).containsOnlyOnce(DirectoryConflict.CONTRADICTS_MARK);

    shard.shareMarks(List.of(ownMark));
    shard.runForMillis(1);
    shard.bookSeats(leader, BOOKING_COUNT, BOOKING_COUNT + 1);
    assertThat(shard.getTerm(leader)).isEqualTo(term);
    assertThat(listConflicts(shard)).containsOnly(DirectoryConflict.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void oneCurrentDirectoryServesBesideOldOnesThatWereRefused(int replicaCount) {
    SimulatedShard original = restartWithMarks(replicaCount, replica -> HighWaterMark.NONE);
    int leader = original.waitForLeader();
    List<Map<String, byte[]>> oldDisks = original.copyDisks();
    original.bookSeats(leader, BOOKING_COUNT, 5);
    original.runForMillis(300);
    Map<String, byte[]> currentDisk = original.getDisk(0).copyFiles();
    SimulatedShard shard = new SimulatedShard(2, replicaCount);
    shard.shareMarks(List.of(original.getWrittenMark(leader)));
    IntStream.range(0, replicaCount)
        .forEach(replica -> shard.requireMark(replica, HighWaterMark.NONE));
    shard.restartAll(oldDisks);
    shard.runForMillis(3000);
    assertThat(shard.findLeader()).isNegative();
    assertThat(listConflicts(shard)).contains(DirectoryConflict.BEHIND_MARK);

    List<Map<String, byte[]>> disks = new ArrayList<>(shard.copyDisks());
    disks.set(0, currentDisk);
    shard.restartAll(disks);

    shard.waitForBookingCount(shard.waitForLeader(), BOOKING_COUNT + 5);
    assertThat(listConflicts(shard)).containsOnly(DirectoryConflict.NONE);
  }

  private static SimulatedShard restartWithMarks(
      int replicaCount, IntFunction<HighWaterMark> markOfReplica) {
    SimulatedShard shard = new SimulatedShard(1, replicaCount);
    shard.bookSeats(shard.waitForLeader(), 0, BOOKING_COUNT);
    shard.runForMillis(300);
    for (int replica = 0; replica < replicaCount; replica++) {
      shard.requireMark(replica, markOfReplica.apply(replica));
    }
    shard.restartAll(shard.copyDisks());
    return shard;
  }

  private static List<DirectoryConflict> listConflicts(SimulatedShard shard) {
    return IntStream.range(0, shard.replicaCount)
        .mapToObj(replica -> shard.getMetric(replica, Metric.STORE_DIRECTORY_CONFLICT))
        .map(DirectoryConflict::fromCode)
        .toList();
  }
}
