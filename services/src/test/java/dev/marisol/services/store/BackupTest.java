package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.runtime.simulated.SimulatedDisk;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.store.disk.DataDirectoryException;
import dev.marisol.services.store.disk.LedgerBackup;
import dev.marisol.services.store.disk.ReplicaIdentity;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.services.store.ledger.LedgerDigest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies the ledger of a running shard, and restores it. */
class BackupTest {
  /** More than two pages. */
  private static final int BOOKING_COUNT = 4500;

  private final SimulatedDisk backupDisk = createDisk();

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 4500", "3, 0", "3, 4500", "5, 100"})
  void restoredShardHasEveryBookingAndTakesNewOnes(int replicaCount, int bookingCount)
      throws IOException {
    SimulatedShard shard = createShard(1, replicaCount, bookingCount);
    LedgerDigest digest = finishDownload(shard, startDownload(shard));
    assertThat(digest.bookingCount()).isEqualTo(bookingCount);

    SimulatedShard restored = new SimulatedShard(2, replicaCount);
    restored.restartAll(restoreDisks(replicaCount, digest));
    restored.bookSeats(restored.waitForLeader(), bookingCount, 100);
    restored.restartAll(restored.copyDisks());

    restored.waitForBookingCount(replicaCount - 1, bookingCount + 100);
    for (int index = 0; index < bookingCount; index++) {
      assertThat(restored.getLedger(0).getBooking(index))
          .isEqualTo(shard.getLedger(0).getBooking(index));
    }
  }

  @Test
  void deposedLeaderDoesNotShortenTheBackup() throws IOException {
    SimulatedShard shard = createShard(1, 3, 100);
    int deposed = shard.findLeader();
    shard.isolate(deposed);
    shard.waitUntil("a successor", 5000, () -> !List.of(-1, deposed).contains(shard.findLeader()));
    shard.bookSeats(shard.findLeader(), 100, 50);

    assertThat(finishDownload(shard, startDownload(shard)).bookingCount()).isEqualTo(150);
  }

  @Test
  void leaderWithoutMajorityCannotFinishABackup() throws IOException {
    SimulatedShard shard = createShard(1, 3, 100);
    shard.isolate(shard.findLeader());
    shard.isolate((shard.findLeader() + 1) % 3);

    assertThat(runAttempt(shard, startDownload(shard)).join()).isFalse();
  }

  /** One replica lags, and another dies or is cut off at a random instant of the copy. */
  @Property(seed = "1", tries = 20)
  void holdsEveryEarlierBookingWhateverFailsMeanwhile(@ForAll long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedShard shard = createShard(seed, 5, 100);
    int leader = shard.findLeader();
    shard.isolate((leader + 1 + random.nextInt(4)) % 5);
    bookSeats(shard, 100, BOOKING_COUNT);
    shard.send(
        leader, SimulatedShard.createRequest(BOOKING_COUNT), Long.MAX_VALUE / 4, reply -> {});
    LedgerDownload download = startDownload(shard);
    CompletableFuture<Boolean> attempt = download.tryFinish(shard.getClients());
    shard.runForNanos(random.nextLong(MILLISECONDS.toNanos(3)));
    int failedReplica = random.nextBoolean() ? leader : random.nextInt(5);
    if (random.nextBoolean()) {
      shard.getNode(failedReplica).kill();
    } else {
      shard.isolate(failedReplica);
    }
    shard.waitUntil("the end of the attempt", 30_000, attempt::isDone);
    LedgerDigest digest = attempt.join() ? download.getDigest() : finishDownload(shard, download);

    assertThat(digest.bookingCount()).isBetween(BOOKING_COUNT, BOOKING_COUNT + 1);
    SimulatedShard restored = new SimulatedShard(seed, 5);
    restored.restartAll(restoreDisks(5, digest));
    assertThat(
            restored.call(
                restored.waitForLeader(), SimulatedShard.createRequest(BOOKING_COUNT - 1)))
        .isInstanceOfSatisfying(
            BookingResult.class, result -> assertThat(result.status()).isEqualTo(Status.EXISTING));
  }

  @Test
  void failsIfTheShardGetsOtherBookingsMeanwhile() throws IOException {
    SimulatedShard shard = createShard(1, 1, BOOKING_COUNT);
    SimulatedShard other = createShard(2, 1, 0);
    bookSeats(other, 1, BOOKING_COUNT + 1);
    LedgerDownload download = startDownload(shard);
    CompletableFuture<Boolean> attempt = download.tryFinish(shard.getClients());
    shard.waitUntil("a page", 1000, () -> download.getDigest().bookingCount() > 0);
    shard.getNode(0).kill();
    shard.getDisk(0).restoreFiles(other.copyDisks().get(0));
    shard.start(0);
    // The invariants would report the other history.
    shard.world.runUntil(() -> false, MILLISECONDS.toNanos(5000));
    assertThat(attempt.join()).isFalse();

    CompletableFuture<Boolean> next = download.tryFinish(shard.getClients());
    shard.world.runUntil(next::isDone, MILLISECONDS.toNanos(5000));
    assertThatThrownBy(next::join).hasMessageContaining("replaced during the backup");
  }

  @Test
  void refusesToRestoreAFileThatIsCutShort() throws IOException {
    SimulatedShard shard = createShard(1, 1, 100);
    LedgerDigest digest = finishDownload(shard, startDownload(shard));
    byte[] file = backupDisk.readFile("store-0.log");
    backupDisk.replaceFile("store-0.log", Arrays.copyOf(file, file.length - 1));

    assertThatThrownBy(() -> restoreDisks(1, digest))
        .isInstanceOf(DataDirectoryException.class)
        .hasMessageContaining("99 valid bookings, expected 100");
  }

  private static SimulatedShard createShard(long seed, int replicaCount, int bookingCount) {
    SimulatedShard shard = new SimulatedShard(seed, replicaCount);
    shard.waitForLeader();
    bookSeats(shard, 0, bookingCount);
    return shard;
  }

  private static void bookSeats(SimulatedShard shard, int firstRider, int endRider) {
    for (int rider = firstRider; rider < endRider; rider += 500) {
      shard.bookSeats(shard.findLeader(), rider, Math.min(500, endRider - rider));
    }
  }

  private LedgerDownload startDownload(SimulatedShard shard) throws IOException {
    return new LedgerDownload(new LedgerBackup(backupDisk, createIdentity(0, shard.replicaCount)));
  }

  private static CompletableFuture<Boolean> runAttempt(
      SimulatedShard shard, LedgerDownload download) {
    CompletableFuture<Boolean> attempt = download.tryFinish(shard.getClients());
    shard.waitUntil("the end of the attempt", 30_000, attempt::isDone);
    return attempt;
  }

  private static LedgerDigest finishDownload(SimulatedShard shard, LedgerDownload download) {
    assertThat(
            IntStream.range(0, 100)
                .anyMatch(
                    attempt -> {
                      shard.runForMillis(attempt == 0 ? 0 : 100);
                      return runAttempt(shard, download).join();
                    }))
        .isTrue();
    return download.getDigest();
  }

  private List<Map<String, byte[]>> restoreDisks(int replicaCount, LedgerDigest digest)
      throws IOException {
    HighWaterMark mark =
        new HighWaterMark(LedgerBackup.createShardId(7), digest.bookingCount(), digest.hash());
    List<Map<String, byte[]>> disks = new ArrayList<>();
    for (int replica = 0; replica < replicaCount; replica++) {
      ReplicaIdentity identity = createIdentity(replica, replicaCount);
      SimulatedDisk disk = createDisk();
      LedgerBackup.restoreReplica(backupDisk::openFile, disk, identity, mark);
      disks.add(disk.copyFiles());
    }
    return disks;
  }

  private static ReplicaIdentity createIdentity(int replica, int replicaCount) {
    return new ReplicaIdentity(0, replica, 1, replicaCount, SimulatedShard.INVENTORY);
  }

  private static SimulatedDisk createDisk() {
    return new SimulatedWorld(1, 1).getNode(0).getDisk();
  }
}
