package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.RiderRequest.ReadBooking;
import dev.marisol.services.store.disk.Version1Files;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.tier.Metric;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Opens directories that the released versions wrote: 70 bookings in two terms, with a snapshot,
 * and with replica 2 of three cut off after the first 30.
 */
class MigrationTest {
  private static final int BOOKING_COUNT = 70;
  private static final int VERSION_OFFSET = 12;
  private static final String FORK_AMBIGUITY =
      "The disks equal those of a fork beside its original, which holds an acknowledged booking";

  @ParameterizedTest
  @CsvSource({
    "0.1.0, 1",
    "0.1.0, 3",
    "0.2.0, 1",
    "0.2.0, 3",
    "0.3.0, 1",
    "0.3.0, 3",
    "0.4.0, 1",
    "0.4.0, 3"
  })
  void keepsEveryBookingAfterPowerLossAtAnyStep(String release, int replicaCount)
      throws IOException {
    List<Map<String, byte[]>> disks = readDisks(release, replicaCount);
    Set<Integer> logVersions = new HashSet<>();
    // The steps are shorter than any write, and cover the first 6 ms after the first write.
    for (int delayMicros = 0; delayMicros < 6000; delayMicros += 250) {
      SimulatedShard shard = new SimulatedShard(delayMicros, replicaCount);
      shard.restartAll(disks);
      shard.waitUntil("a write", 1000, () -> getLogVersion(shard, 0) == 4);
      shard.runForNanos(MICROSECONDS.toNanos(delayMicros));
      IntStream.range(0, replicaCount).forEach(replica -> shard.getNode(replica).kill());
      logVersions.add(getLogVersion(shard, 0));
      IntStream.range(0, replicaCount).forEach(shard::start);

      assertAllBookingsExist(shard);
      shard.bookSeats(shard.findLeader(), BOOKING_COUNT, 1);
      for (int replica = 0; replica < replicaCount; replica++) {
        shard.waitForBookingCount(replica, BOOKING_COUNT + 1);
        assertThat(getLogVersion(shard, replica)).isEqualTo(4);
      }
      assertThat(shard.getDisk(0).readFile("bookings.log"))
          .startsWith(disks.get(0).get("bookings.log"));
      shard.restartAll(shard.copyDisks());
      assertAllBookingsExist(shard);
    }
    assertThat(logVersions)
        .containsOnly(Map.of("0.3.0", 2, "0.4.0", 3).getOrDefault(release, 1), 4);
  }

  @ParameterizedTest
  @CsvSource({"0.3.0, 1", "0.3.0, 3"})
  void opensReleasedFormatVersion2(String release, int replicaCount) throws IOException {
    SimulatedShard shard = new SimulatedShard(1, replicaCount);
    shard.restartAll(readDisks(release, replicaCount));
    assertAllBookingsExist(shard);
    shard.waitForBookingCount(replicaCount - 1, BOOKING_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
  void replacesEveryMachineOfReleasedShard(String release) throws IOException {
    SimulatedShard shard = new SimulatedShard(1, 3);
    shard.restartAll(readDisks(release, 3));
    IntStream.range(0, 3).forEach(shard::replaceMachine);
    shard.restartAll(shard.copyDisks());
    assertAllBookingsExist(shard);
  }

  @Test
  void migratedShardAcceptsItsOwnOldBackup() throws IOException {
    List<Map<String, byte[]>> disks = readDisks("0.2.0", 3);
    SimulatedShard shard = new SimulatedShard(1, 3);
    shard.restartAll(disks);
    shard.bookSeats(shard.waitForLeader(), BOOKING_COUNT, 200);
    for (int replica : List.of(0, 1, 2)) {
      shard.restart(replica, files -> disks.get(replica));
      shard.waitForBookingCount(replica, BOOKING_COUNT + 200);
      shard.waitUntil(
          "recovery", 1000, () -> shard.getMetric(replica, Metric.STORE_RECOVERING) == 0);
    }
    assertAllBookingsExist(shard);
  }

  /** Replica 2 lags in the released directories, so its disk alone would lack bookings. */
  @ParameterizedTest
  @CsvSource({
    "0.1.0, 0",
    "0.1.0, 1",
    "0.1.0, 2",
    "0.2.0, 0",
    "0.2.0, 1",
    "0.2.0, 2",
    "0.3.0, 0",
    "0.3.0, 1",
    "0.3.0, 2",
    "0.4.0, 0",
    "0.4.0, 1",
    "0.4.0, 2"
  })
  void opensReleasedShardWithLostDisk(String release, int lostReplica) throws IOException {
    List<Map<String, byte[]>> disks = readDisks(release, 3);
    disks.set(lostReplica, Map.of());
    SimulatedShard shard = new SimulatedShard(1, 3);
    shard.restartAll(disks);
    assertAllBookingsExist(shard);
  }

  @Test
  @ExpectedToFail(value = FORK_AMBIGUITY, withExceptions = AssertionError.class)
  void opensVersion1ShardWithDeposedLeaderAndLostDisk() {
    assertOpensAsVersion1(createDisksWithDeposedLeaderAndLostDisk());
  }

  /**
   * With replica 1's disk lost, no rule can open the deposed leader's shard without erasing an
   * acknowledged booking of the original. A snapshot erases the vote records of replica 2.
   */
  @Test
  void version1DisksWithDeposedLeaderEqualThoseWithForeignDirectory() {
    SimulatedShard deposed = new SimulatedShard(1, 3);
    deposed.bookSeats(deposed.waitForLeader(), 0, 30);
    deposeLeader(deposed);

    SimulatedShard original = new SimulatedShard(1, 3);
    original.bookSeats(original.waitForLeader(), 0, 30);
    original.runForMillis(200);
    List<Map<String, byte[]>> backup = original.copyDisks();
    original.bookSeats(0, BOOKING_COUNT, 1);

    SimulatedShard copy = new SimulatedShard(1, 3);
    copy.restartAll(backup);
    copy.waitUntil("open gates", 1000, () -> IntStream.range(0, 3).allMatch(copy::hasOpenGate));
    copy.getNode(0).kill();

    for (SimulatedShard shard : List.of(deposed, copy)) {
      shard.bookSeats(shard.waitForLeader(), 30, BOOKING_COUNT - 30);
      shard.runForMillis(200);
    }
    assertSameVersion1Files(deposed, original, 0);
    assertSameVersion1Files(deposed, copy, 2);
  }

  @Test
  void repairOpensVersion1ShardWithDeposedLeaderAndLostDisk() {
    SimulatedShard upgraded = new SimulatedShard(2, 3);
    upgraded.restartAll(
        createDisksWithDeposedLeaderAndLostDisk().stream()
            .map(Version1Files::convertFiles)
            .toList());
    upgraded.runForMillis(2000);
    upgraded.restart(0, RandomShardFaults::discardLog);
    assertAllBookingsExist(upgraded);
  }

  @Test
  @ExpectedToFail(value = FORK_AMBIGUITY, withExceptions = AssertionError.class)
  void opensVersion1ShardWithDeposedLeaderAndOldDisk() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    shard.bookSeats(shard.waitForLeader(), 0, 30);
    Map<String, byte[]> backup = shard.getDisk(1).copyFiles();
    deposeLeader(shard);
    shard.bookSeats(shard.waitForLeader(), 30, BOOKING_COUNT - 30);
    List<Map<String, byte[]>> disks = new ArrayList<>(shard.copyDisks());
    disks.set(1, backup);
    assertOpensAsVersion1(disks);
  }

  /** Only the new leader has written the first entry of its term. */
  @Test
  @ExpectedToFail(value = FORK_AMBIGUITY, withExceptions = AssertionError.class)
  void opensVersion1ShardThatWasStoppedDuringElection() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    shard.bookSeats(shard.waitForLeader(), 0, 30);
    long term = shard.getTerm(0);
    shard.isolate(0);
    shard.send(
        0, SimulatedShard.createRequest(30), SimulatedShard.CALL_TIMEOUT_NANOS, outcome -> {});
    shard.waitUntil("a vote of replica 2", 5000, () -> shard.getTerm(2) > term);
    shard.blockLink(1, 2);
    shard.waitUntil(
        "a new term's entry", 5000, () -> shard.readHistory(1).position().term() > term);
    long usedBytes = shard.getDisk(1).getUsedBytes();
    shard.waitUntil("its sync", 1000, () -> shard.getDisk(1).getUsedBytes() > usedBytes);
    assertOpensAsVersion1(shard.copyDisks());
  }

  /**
   * An old disk looks like a lagging replica, so these disks equal a fork's beside its original.
   */
  @Test
  void repairOfVersion1ShardKeepsVoteOfDeposedLeader() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    shard.bookSeats(shard.waitForLeader(), 0, 30);
    Map<String, byte[]> backup = shard.getDisk(1).copyFiles();
    shard.isolate(0);
    shard.call(0, SimulatedShard.createRequest(BOOKING_COUNT));
    assertThat(shard.waitForLeader()).isOne();
    shard.bookSeats(1, 30, BOOKING_COUNT - 30);
    shard.getNode(0).kill();
    shard.healLinks();
    shard.restart(1, files -> files);
    shard.start(0);
    shard.waitUntil("an open gate", 1000, () -> shard.getTerm(1) > 0);
    shard.isolate(2);
    shard.waitUntil("a vote of replica 0", 5000, () -> shard.getTerm(0) > shard.getTerm(2));
    long votedTerm = shard.getTerm(0);
    List<Map<String, byte[]>> disks = new ArrayList<>(shard.copyDisks());
    disks.set(1, backup);
    disks.replaceAll(Version1Files::convertFiles);

    SimulatedShard upgraded = new SimulatedShard(2, 3);
    upgraded.restartAll(disks);
    upgraded.runForMillis(2000);
    assertThat(upgraded.getMetric(0, Metric.STORE_DIRECTORY_CONFLICT))
        .isEqualTo(DirectoryConflict.SKIPPED_ENTRIES.getCode());
    upgraded.restart(0, RandomShardFaults::discardLog);
    assertAllBookingsExist(upgraded);
    assertThat(upgraded.getTerm(upgraded.findLeader())).isGreaterThan(votedTerm);
  }

  /** The random fault tests rely on the conversion. */
  @Test
  void conversionToVersion1RestoresReleasedBytes() throws IOException {
    List<Map<String, byte[]>> disks = readDisks("0.2.0", 1);
    SimulatedShard shard = new SimulatedShard(1, 1);
    shard.restartAll(disks);
    shard.waitForLeader();
    byte[] released = disks.get(0).get("raft.log");
    byte[] converted = Version1Files.convertFiles(shard.copyDisks().get(0)).get("raft.log");
    // The term record, which ends at byte 62, differs, and the new term has added records.
    assertThat(ByteBuffer.wrap(converted, 62, released.length - 62))
        .isEqualTo(ByteBuffer.wrap(released, 62, released.length - 62));
  }

  private static List<Map<String, byte[]>> createDisksWithDeposedLeaderAndLostDisk() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    shard.bookSeats(shard.waitForLeader(), 0, 30);
    deposeLeader(shard);
    int successor = shard.waitForLeader();
    shard.bookSeats(successor, 30, BOOKING_COUNT - 30);
    List<Map<String, byte[]>> disks = new ArrayList<>(shard.copyDisks());
    disks.set(successor, Map.of());
    return disks;
  }

  /** Kills replica 0, the leader, with an entry that no other replica has. */
  private static void deposeLeader(SimulatedShard shard) {
    shard.isolate(0);
    shard.call(0, SimulatedShard.createRequest(BOOKING_COUNT));
    shard.getNode(0).kill();
  }

  private static void assertOpensAsVersion1(List<Map<String, byte[]>> disks) {
    SimulatedShard upgraded = new SimulatedShard(2, 3);
    upgraded.restartAll(disks.stream().map(Version1Files::convertFiles).toList());
    upgraded.runForMillis(2000);
    assertThat(DirectoryConflict.fromCode(upgraded.getMetric(0, Metric.STORE_DIRECTORY_CONFLICT)))
        .isEqualTo(DirectoryConflict.NONE);
    upgraded.waitForLeader();
  }

  private static void assertSameVersion1Files(
      SimulatedShard first, SimulatedShard second, int replica) {
    assertThat(Version1Files.convertFiles(first.getDisk(replica).copyFiles()))
        .containsKeys("bookings.log", "raft.log")
        .usingRecursiveComparison()
        .isEqualTo(Version1Files.convertFiles(second.getDisk(replica).copyFiles()));
  }

  private static int getLogVersion(SimulatedShard shard, int replica) {
    return ByteBuffer.wrap(shard.getDisk(replica).copyFiles().get("raft.log"))
        .getInt(VERSION_OFFSET);
  }

  private static List<Map<String, byte[]>> readDisks(String release, int replicaCount)
      throws IOException {
    List<Map<String, byte[]>> disks = new ArrayList<>();
    for (int replica = 0; replica < replicaCount; replica++) {
      Map<String, byte[]> files = new TreeMap<>();
      for (String name : List.of("bookings.log", "raft.log")) {
        String resource = "%s/%d-of-%d-%s.bin".formatted(release, replica, replicaCount, name);
        try (InputStream input = MigrationTest.class.getResourceAsStream(resource)) {
          files.put(name, input.readAllBytes());
        }
      }
      disks.add(files);
    }
    return disks;
  }

  private static void assertAllBookingsExist(SimulatedShard shard) {
    List<ReadBooking> reads =
        IntStream.range(0, BOOKING_COUNT).mapToObj(id -> new ReadBooking(0, "id-" + id)).toList();
    assertThat(shard.callAll(shard.waitForLeader(), reads))
        .isEqualTo(
            IntStream.range(0, BOOKING_COUNT)
                .mapToObj(rider -> new BookingResult(Status.EXISTING, rider, rider))
                .toList());
  }
}
