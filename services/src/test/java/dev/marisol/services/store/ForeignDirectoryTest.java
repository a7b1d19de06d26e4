package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadBooking;
import dev.marisol.services.store.disk.Version1Files;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.tier.Metric;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas on the directory of another chain, or of a copy of their chain that ran by itself. */
class ForeignDirectoryTest {
  private static final BookSeat ALICE = new BookSeat(0, "alice", 1, 12);
  private static final BookSeat BOB = new BookSeat(0, "bob", 2, 12);
  private static final int FIRST_FOREIGN_RIDER = 600;

  @ParameterizedTest
  @CsvSource({
    "3, 5, false, false",
    "3, 120, false, false",
    "5, 5, false, false",
    "3, 5, true, false",
    "3, 120, true, false",
    "3, 5, true, true",
    "5, 120, true, true"
  })
  void refusesMinorityOfOtherChainAtStart(
      int replicaCount, int bookingCount, boolean isOtherVersion1, boolean isOwnVersion1) {
    for (int seed = 0; seed < 5; seed++) {
      List<Map<String, byte[]>> foreign =
          runChain(new SimulatedShard(100 + seed, replicaCount), bookingCount, isOtherVersion1);
      SimulatedShard shard = bookAlice(new SimulatedShard(seed, replicaCount));
      List<Map<String, byte[]>> disks = copyDisks(shard, isOwnVersion1);
      List<Integer> replaced =
          replicaCount == 3 ? List.of(seed % 3) : List.of(seed, (seed + 1) % 5);
      replaced.forEach(replica -> disks.set(replica, foreign.get(replica)));
      shard.restartAll(disks);

      assertOnlyOwnBookings(shard);
      for (int replica : replaced) {
        assertRefused(
            shard,
            replica,
            foreign,
            isOtherVersion1 ? DirectoryConflict.DIVERGED : DirectoryConflict.OTHER_CHAIN);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void refusesLiveSwapAcrossLeaderRestartUntilEmptied(int replicaCount) {
    List<Map<String, byte[]>> foreign = runChain(new SimulatedShard(2, replicaCount), 5, false);
    SimulatedShard shard = bookAlice(new SimulatedShard(1, replicaCount));
    shard.restart(1, files -> foreign.get(1));
    shard.runForMillis(500);
    shard.restart(0, files -> files);
    assertOnlyOwnBookings(shard);
    assertRefused(shard, 1, foreign, DirectoryConflict.OTHER_CHAIN);

    shard.restart(1, files -> Map.of());
    shard.waitForBookingCount(1, 1);
    shard.getNode(shard.waitForLeader()).kill();
    assertOnlyOwnBookings(shard);
  }

  @ParameterizedTest
  @CsvSource({"false, 1, false", "false, 3, false", "true, 1, false", "false, 1, true"})
  void refusesCopyThatRanByItself(boolean isCopiedLive, int copyRunCount, boolean isVersion1) {
    SimulatedShard shard = new SimulatedShard(1, 3);
    shard.bookSeats(shard.waitForLeader(), 1200, 70);
    SimulatedShard copy = createCopy(shard);
    IntStream.range(1, copyRunCount).forEach(run -> restartAndElect(copy));
    List<Map<String, byte[]>> foreign = runChain(copy, 5, isVersion1);
    if (!isCopiedLive) {
      restartAndElect(shard);
    }
    List<Map<String, byte[]>> disks = copyDisks(bookAlice(shard), isVersion1);
    disks.set(1, foreign.get(1));
    shard.restartAll(disks);
    assertOnlyOwnBookings(shard);
    assertRefused(shard, 1, foreign, DirectoryConflict.DIVERGED);
  }

  @Test
  void idleRunningShardRefusesCopyThatOnlyExtendsIt() {
    SimulatedShard shard = bookAlice(new SimulatedShard(1, 3));
    List<Map<String, byte[]>> foreign = runChain(createCopy(shard), 5, false);
    shard.restart(1, files -> foreign.get(1));
    assertOnlyOwnBookings(shard);
    assertRefused(shard, 1, foreign, DirectoryConflict.DIVERGED);
  }

  /** The same disks result from one old disk and one lagging replica. */
  @Test
  void stoppedShardAdoptsCopyThatOnlyExtendsIt() {
    SimulatedShard shard = bookAlice(new SimulatedShard(1, 3));
    List<Map<String, byte[]>> disks = copyDisks(shard, false);
    disks.set(1, runChain(createCopy(shard), 5, false).get(1));
    shard.restartAll(disks);
    shard.waitForBookingCount(0, 6);
    assertSeatIsAlices(shard);
  }

  @Test
  void runningReplicaStartsOverBeforeCopyThatExtendsItJoins() {
    SimulatedShard shard = bookAlice(new SimulatedShard(1, 3));
    List<Map<String, byte[]>> foreign = runChain(createCopy(shard), 5, false);
    shard.getNode(2).kill();
    shard.restart(1, files -> foreign.get(1));
    shard.start(2);
    shard.waitUntil("a recovered copy", 1000, () -> shard.invariants.isRecovered(1));
    assertThat(shard.invariants.isRecovered(0)).isFalse();
    shard.waitForBookingCount(0, 6);
    assertSeatIsAlices(shard);
  }

  @Test
  void stopsIfMajorityHoldsBookingWhoseCommitNoReplicaRecorded() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    shard.waitForLeader();
    List<Map<String, byte[]>> foreign = runChain(createCopy(shard), 5, false);
    shard.call(0, ALICE);
    shard.runForMillis(2);
    List<Map<String, byte[]>> disks = copyDisks(shard, false);
    disks.set(2, foreign.get(2));
    shard.restartAll(disks);
    assertNoLeader(shard);
    assertRefused(shard, 2, foreign, DirectoryConflict.UNDECIDED);

    shard.restart(2, files -> Map.of());
    assertOnlyOwnBookings(shard);
  }

  /** Replica 0 leads, replica 2 lags, and the disks are copied at the acknowledgement. */
  @ParameterizedTest
  @CsvSource({
    "0, 0, 1, false",
    "1, 0, 1, false",
    "0, 30, 1, false",
    "1, 0, 260, false",
    "0, 0, 1, true",
    "1, 0, 3, true"
  })
  void stopsIfLaterTermOfCopySkipsBookingOfOneReplica(
      int replaced, int syncMillis, int copyRunCount, boolean isVersion1) {
    SimulatedShard shard = new SimulatedShard(1, 3);
    assertThat(shard.waitForLeader()).isZero();
    SimulatedShard copy = createCopy(shard);
    IntStream.range(1, copyRunCount).forEach(run -> restartAndElect(copy));
    List<Map<String, byte[]>> foreign = runChain(copy, 0, isVersion1);
    shard.getNode(2).kill();
    IntStream.of(0, 1)
        .forEach(
            replica -> shard.getDisk(replica).setAddedLatency(MILLISECONDS.toNanos(syncMillis)));
    assertThat(shard.call(0, ALICE)).isEqualTo(new BookingResult(Status.CREATED, 12, 1));
    List<Map<String, byte[]>> disks = copyDisks(shard, isVersion1);
    disks.set(replaced, foreign.get(replaced));
    shard.restartAll(disks);
    assertNoLeader(shard);
    assertRefused(shard, replaced, disks, DirectoryConflict.UNDECIDED);
    assertRefused(shard, 1 - replaced, disks, DirectoryConflict.SKIPPED_ENTRIES);
    shard.restart(replaced, files -> Map.of());
    assertOnlyOwnBookings(shard);
  }

  /** The disks are copied at the acknowledgement, and only the leader's own is left. */
  @ParameterizedTest
  @ValueSource(ints = {0, 120})
  void stopsIfVersion1CopyBesideEmptyReplicaSkipsBooking(int foreignBookingCount) {
    SimulatedShard shard = new SimulatedShard(1, 3);
    assertThat(shard.waitForLeader()).isZero();
    List<Map<String, byte[]>> foreign = runChain(createCopy(shard), foreignBookingCount, true);
    assertThat(shard.call(0, ALICE)).isEqualTo(new BookingResult(Status.CREATED, 12, 1));
    List<Map<String, byte[]>> disks =
        List.of(copyDisks(shard, true).get(0), foreign.get(1), Map.of());
    shard.restartAll(disks);
    assertNoLeader(shard);
    assertRefused(shard, 0, disks, DirectoryConflict.SKIPPED_ENTRIES);
    assertRefused(shard, 1, disks, DirectoryConflict.UNDECIDED);
    shard.restart(1, files -> Map.of());
    assertOnlyOwnBookings(shard);
  }

  @Test
  void stopsIfTwoCopiesOfFiveSkipBookingOfOneReplica() {
    SimulatedShard shard = new SimulatedShard(1, 5);
    assertThat(shard.waitForLeader()).isZero();
    List<Map<String, byte[]>> foreign = runChain(createCopy(shard), 120, false);
    IntStream.of(3, 4).forEach(replica -> shard.getNode(replica).kill());
    assertThat(shard.call(0, ALICE)).isEqualTo(new BookingResult(Status.CREATED, 12, 1));
    List<Map<String, byte[]>> disks = copyDisks(shard, false);
    IntStream.of(0, 1).forEach(replica -> disks.set(replica, foreign.get(replica)));
    shard.restartAll(disks);
    assertNoLeader(shard);
    IntStream.of(0, 1).forEach(replica -> shard.restart(replica, files -> Map.of()));
    assertOnlyOwnBookings(shard);
  }

  /** These disks differ from those of a copy only in that the later term had no cold start. */
  @Test
  void opensWithDeposedLeaderAndOldDisk() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    assertThat(shard.waitForLeader()).isZero();
    List<Map<String, byte[]>> backups = shard.copyDisks();
    shard.isolate(0);
    shard.call(0, BOB);
    List<Map<String, byte[]>> disks = copyDisks(bookAlice(shard), false);
    disks.set(2, backups.get(2));
    shard.healLinks();
    shard.restartAll(disks);
    assertSeatIsAlices(shard);
  }

  @Test
  void copyStoppedAtItsElectionDoesNotOutrankLaterBooking() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    shard.waitForLeader();
    Map<String, byte[]> foreign = electInCopy(shard);
    shard.restart(1, files -> foreign);
    shard.waitUntil("an open gate", 1000, () -> shard.invariants.isRecovered(1));
    shard.isolate(1);
    bookAlice(shard).getNode(0).kill();
    shard.healLinks();
    assertSeatIsAlices(shard);
  }

  @Test
  void stopsIfLaterTermOfCopySkipsCommitOfOneReplica() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    shard.waitForLeader();
    Map<String, byte[]> foreign = electInCopy(shard);
    shard.isolate(2);
    List<Map<String, byte[]>> disks = copyDisks(bookAlice(shard), false);
    disks.set(1, foreign);
    shard.healLinks();
    shard.restartAll(disks);
    assertNoLeader(shard);
    assertRefused(shard, 1, disks, DirectoryConflict.UNDECIDED);

    shard.restart(1, files -> Map.of());
    assertSeatIsAlices(shard);
  }

  @Test
  void stopsIfEmptyReplicaCannotDecideBetweenTwoHistories() {
    List<Map<String, byte[]>> foreign = runChain(new SimulatedShard(2, 3), 5, false);
    SimulatedShard shard = bookAlice(new SimulatedShard(1, 3));
    List<Map<String, byte[]>> disks = List.of(shard.copyDisks().get(0), foreign.get(1), Map.of());
    shard.restartAll(disks);
    assertNoLeader(shard);
    assertRefused(shard, 0, disks, DirectoryConflict.UNDECIDED);
    assertRefused(shard, 1, disks, DirectoryConflict.UNDECIDED);

    shard.restart(1, files -> Map.of());
    assertOnlyOwnBookings(shard);
  }

  @Test
  void foreignMajorityDoesNotOutvoteRunningReplica() {
    List<Map<String, byte[]>> foreign = runChain(new SimulatedShard(2, 3), 5, false);
    SimulatedShard shard = bookAlice(new SimulatedShard(1, 3));
    IntStream.of(1, 2).forEach(replica -> shard.restart(replica, files -> foreign.get(replica)));
    assertNoLeader(shard);
    assertRefused(shard, 1, foreign, DirectoryConflict.OTHER_CHAIN);
    assertRefused(shard, 2, foreign, DirectoryConflict.OTHER_CHAIN);
  }

  @Test
  void foreignMajorityAtStartLeavesFilesOfOutvotedReplica() {
    List<Map<String, byte[]>> disks = runChain(new SimulatedShard(2, 3), 5, false);
    disks.set(0, bookAlice(new SimulatedShard(1, 3)).copyDisks().get(0));
    SimulatedShard shard = new SimulatedShard(3, 3);
    shard.restartAll(disks);
    shard.waitForLeader();
    assertRefused(shard, 0, disks, DirectoryConflict.OTHER_CHAIN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesForeignLedgerAlone(boolean hasOwnLog) {
    List<Map<String, byte[]>> foreign = runChain(new SimulatedShard(2, 3), 120, false);
    SimulatedShard shard = bookAlice(new SimulatedShard(1, 3));
    List<Map<String, byte[]>> disks = shard.copyDisks();
    if (!hasOwnLog) {
      disks.get(1).clear();
    }
    disks.get(1).put("bookings.log", foreign.get(1).get("bookings.log"));
    shard.restartAll(disks);
    assertOnlyOwnBookings(shard);
    assertRefused(shard, 1, disks, DirectoryConflict.DIVERGED);
  }

  private static SimulatedShard createCopy(SimulatedShard shard) {
    SimulatedShard copy = new SimulatedShard(2, shard.replicaCount);
    copy.restartAll(shard.copyDisks());
    return copy;
  }

  /** Returns the files of replica 1 of a copy, with a new term whose commit it has not seen. */
  private static Map<String, byte[]> electInCopy(SimulatedShard shard) {
    SimulatedShard copy = createCopy(shard);
    copy.waitUntil("a leader", 10_000, () -> copy.findLeader() >= 0);
    return copy.getDisk(1).copyFiles();
  }

  private static void restartAndElect(SimulatedShard shard) {
    shard.waitForLeader();
    shard.restartAll(shard.copyDisks());
  }

  private static List<Map<String, byte[]>> runChain(
      SimulatedShard chain, int bookingCount, boolean isVersion1) {
    chain.bookSeats(chain.waitForLeader(), FIRST_FOREIGN_RIDER, bookingCount);
    chain.runForMillis(200);
    return copyDisks(chain, isVersion1);
  }

  private static List<Map<String, byte[]>> copyDisks(SimulatedShard shard, boolean isVersion1) {
    List<Map<String, byte[]>> disks = new ArrayList<>(shard.copyDisks());
    if (isVersion1) {
      shard.invariants.recordConversionToVersion1();
      disks.replaceAll(Version1Files::convertFiles);
    }
    return disks;
  }

  private static SimulatedShard bookAlice(SimulatedShard shard) {
    assertThat(shard.call(shard.waitForLeader(), ALICE))
        .isEqualTo(new BookingResult(Status.CREATED, 12, 1));
    shard.runForMillis(200);
    return shard;
  }

  private static void assertNoLeader(SimulatedShard shard) {
    shard.runForMillis(5000);
    assertThat(shard.findLeader()).isEqualTo(-1);
  }

  private static void assertSeatIsAlices(SimulatedShard shard) {
    int leader = shard.waitForLeader();
    assertThat(shard.call(leader, BOB)).isEqualTo(BookingResult.withoutBooking(Status.SEAT_TAKEN));
    assertThat(shard.call(leader, new ReadBooking(0, "alice")))
        .isEqualTo(new BookingResult(Status.EXISTING, 12, 1));
  }

  private static void assertOnlyOwnBookings(SimulatedShard shard) {
    assertSeatIsAlices(shard);
    BookSeat foreign = SimulatedShard.createRequest(FIRST_FOREIGN_RIDER);
    assertThat(shard.call(shard.findLeader(), new ReadBooking(foreign.key(), foreign.bookingId())))
        .isEqualTo(BookingResult.withoutBooking(Status.NOT_FOUND));
  }

  private static void assertRefused(
      SimulatedShard shard,
      int replica,
      List<Map<String, byte[]>> disks,
      DirectoryConflict expected) {
    assertThat(
            DirectoryConflict.fromCode(shard.getMetric(replica, Metric.STORE_DIRECTORY_CONFLICT)))
        .isEqualTo(expected);
    assertThat(shard.getDisk(replica).copyFiles())
        .usingRecursiveComparison()
        .isEqualTo(disks.get(replica));
  }
}
