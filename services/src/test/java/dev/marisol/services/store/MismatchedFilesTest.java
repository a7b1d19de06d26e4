package dev.marisol.services.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.marisol.runtime.simulated.SimulatedDisk;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.store.disk.DataDirectory;
import dev.marisol.services.store.disk.ReplicaIdentity;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.tier.Metric;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Directories whose two files were copied at different times, or of which one was not restored. */
class MismatchedFilesTest {
  private static final int EARLY_COUNT = 200;
  private static final int LATE_COUNT = 500;

  @Test
  void shardWithoutAnyLedgerKeepsItsLogsAndDoesNotServe() {
    List<Map<String, byte[]>> disks = copyRunningShard(3, "raft.log");
    disks.forEach(files -> files.remove("bookings.log"));
    SimulatedShard shard = new SimulatedShard(2, 3);
    shard.restartAll(disks);
    shard.runForMillis(3000);

    assertThat(shard.findLeader()).isEqualTo(-1);
    assertThat(DirectoryConflict.fromCode(shard.getMetric(0, Metric.STORE_DIRECTORY_CONFLICT)))
        .isEqualTo(DirectoryConflict.LOG_LOST);
    assertThat(shard.copyDisks()).usingRecursiveComparison().isEqualTo(disks);
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft.log", "bookings.log"})
  void newReplicasDoNotStartEmptyBesideMismatchedFiles(String earlyName) {
    Map<String, byte[]> files = copyRunningShard(3, earlyName).get(0);
    SimulatedShard shard = new SimulatedShard(2, 3);
    shard.restartAll(List.of(files, Map.of(), Map.of()));
    shard.runForMillis(3000);

    assertThat(shard.findLeader()).isEqualTo(-1);
    assertThat(DirectoryConflict.fromCode(shard.getMetric(0, Metric.STORE_DIRECTORY_CONFLICT)))
        .isEqualTo(DirectoryConflict.LOG_LOST);
  }

  /** The second replica is new, or a copy from before the bookings that only the first proves. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newReplicaDoesNotStartBesideLogWithoutLedger(boolean hasOldReplica) {
    SimulatedShard original = new SimulatedShard(1, 3);
    original.bookSeats(original.waitForLeader(), 0, EARLY_COUNT);
    Map<String, byte[]> second = hasOldReplica ? original.copyDisks().get(1) : Map.of();
    original.bookSeats(original.findLeader(), EARLY_COUNT, LATE_COUNT - EARLY_COUNT);
    original.runForMillis(500);
    Map<String, byte[]> files = original.copyDisks().get(0);
    Map<String, byte[]> log = Map.of("raft.log", files.get("raft.log"));
    SimulatedShard shard = new SimulatedShard(2, 3);
    shard.restartAll(List.of(log, second, Map.of()));
    shard.runForMillis(3000);

    assertThat(shard.findLeader()).isEqualTo(-1);
    assertThat(DirectoryConflict.fromCode(shard.getMetric(0, Metric.STORE_DIRECTORY_CONFLICT)))
        .isEqualTo(DirectoryConflict.LOG_LOST);
    assertThat(shard.copyDisks().get(0)).usingRecursiveComparison().isEqualTo(log);

    shard.restart(0, unused -> files);
    for (int replica = 0; replica < 3; replica++) {
      shard.waitForBookingCount(replica, LATE_COUNT);
    }
  }

  /** The power fails at each step of the first start. */
  @ParameterizedTest
  @CsvSource({"1, raft.log", "1, bookings.log", "3, raft.log", "3, bookings.log"})
  void startsFromTheLedgerOnceTheOperatorAcceptsThat(int replicaCount, String earlyName) {
    Map<String, byte[]> files = copyRunningShard(replicaCount, earlyName).get(0);
    String refusal = catchThrowable(() -> startDirectory(files, replicaCount)).toString();
    int count = Integer.parseInt(refusal.replaceAll(".*only the (\\d+) bookings.*", "$1"));
    assertThat(count).isGreaterThan((earlyName.equals("raft.log") ? LATE_COUNT : EARLY_COUNT) - 10);
    files.put(refusal.replaceAll(".*(accept-loss-\\S+).*", "$1"), new byte[0]);
    List<Map<String, byte[]>> disks = new ArrayList<>(Collections.nCopies(replicaCount, Map.of()));
    disks.set(0, files);

    for (int delayMicros = 0; delayMicros < 5000; delayMicros += 250) {
      SimulatedShard shard = new SimulatedShard(2, replicaCount);
      shard.restartAll(disks);
      int logSize = files.get("raft.log").length;
      shard.waitUntil(
          "a write", 1000, () -> shard.copyDisks().get(0).get("raft.log").length != logSize);
      shard.runForNanos(1000L * delayMicros);
      IntStream.range(0, replicaCount).forEach(replica -> shard.getNode(replica).kill());
      IntStream.range(0, replicaCount).forEach(shard::start);
      shard.bookSeats(shard.waitForLeader(), count, 100);
      shard.restartAll(shard.copyDisks());

      shard.waitForBookingCount(replicaCount - 1, count + 100);
      assertThat(shard.call(shard.waitForLeader(), SimulatedShard.createRequest(count - 1)))
          .isEqualTo(new BookingResult(Status.EXISTING, count - 1, count - 1));
    }
  }

  @Test
  @ExpectedToFail(
      value = "The files equal those of a replica whose ledger has lost acknowledged bookings",
      withExceptions = AssertionError.class)
  void copyOfRunningReplicaStartsWithoutTheOperator() {
    Map<String, byte[]> files = copyRunningShard(1, "bookings.log").get(0);
    assertThatCode(() -> startDirectory(files, 1)).doesNotThrowAnyException();
  }

  /** Copies the files named {@code earlyName} several snapshots before the others. */
  private static List<Map<String, byte[]>> copyRunningShard(int replicaCount, String earlyName) {
    SimulatedShard shard = new SimulatedShard(1, replicaCount);
    shard.bookSeats(shard.waitForLeader(), 0, EARLY_COUNT);
    shard.runForMillis(500);
    List<Map<String, byte[]>> early = shard.copyDisks();
    shard.bookSeats(shard.findLeader(), EARLY_COUNT, LATE_COUNT - EARLY_COUNT);
    shard.runForMillis(500);
    List<Map<String, byte[]>> disks = shard.copyDisks();
    for (int replica = 0; replica < replicaCount; replica++) {
      disks.get(replica).put(earlyName, early.get(replica).get(earlyName));
    }
    return disks;
  }

  /** Starts as if no other replica had a longer log. */
  private static void startDirectory(Map<String, byte[]> files, int replicaCount) throws Exception {
    SimulatedDisk disk = new SimulatedWorld(1, 1).getNode(0).getDisk();
    disk.restoreFiles(files);
    DataDirectory directory =
        DataDirectory.load(
            disk, new ReplicaIdentity(0, 0, 1, replicaCount, SimulatedShard.INVENTORY));
    directory.rewriteFiles(directory.getLog().getTerm(), directory.getLog().getLastPosition());
  }
}
