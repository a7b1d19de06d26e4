package dev.marisol.services.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.simulated.SimulatedDisk;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadBooking;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.disk.Version1Files;
import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.tier.Metric;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards that are short of disk space or memory. */
class StoreSpaceTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void restartsWithoutSpaceForCopyOfLedger(int replicaCount) {
    SimulatedShard shard = new SimulatedShard(1, replicaCount);
    shard.bookSeats(shard.waitForLeader(), 0, 2000);
    shard.runForMillis(500);
    for (int replica = 0; replica < replicaCount; replica++) {
      SimulatedDisk disk = shard.getDisk(replica);
      disk.setCapacityBytes(disk.getUsedBytes() * 5 / 4);
    }
    shard.restartAll(shard.copyDisks());
    shard.bookSeats(shard.waitForLeader(), 2000, 100);
    shard.waitForBookingCount(replicaCount - 1, 2100);
  }

  /** The disk fills at a different write for each amount of free space. */
  @Test
  void keepsOneLedgerAcrossFailedWrite() {
    for (int freeBytes = 0; freeBytes < 4000; freeBytes += 100) {
      SimulatedShard shard = new SimulatedShard(1, 1);
      shard.bookSeats(shard.waitForLeader(), 0, 100);
      BookingLedger ledger = shard.getLedger(0);
      shard.getDisk(0).setCapacityBytes(shard.getDisk(0).getUsedBytes() + freeBytes);
      int rider = 100;
      while (shard.call(0, SimulatedShard.createRequest(rider)) instanceof BookingResult) {
        rider++;
      }
      shard.runForMillis(2500);
      shard.getDisk(0).setCapacityBytes(Long.MAX_VALUE);
      shard.call(shard.waitForLeader(), SimulatedShard.createRequest(rider));
      shard.bookSeats(0, rider + 1, 100);
      assertThat(shard.getLedger(0)).isSameAs(ledger);
      shard.restart(0, files -> files);
      shard.waitForBookingCount(0, rider + 101);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void restartsWhenLongestLogIsOnFullDisk(int replicaCount) {
    SimulatedShard shard = new SimulatedShard(1, replicaCount);
    assertThat(shard.waitForLeader()).isZero();
    shard.bookSeats(0, 0, 120);
    shard.runForMillis(200);
    shard.isolate(0);
    shard.send(
        0, SimulatedShard.createRequest(120), SimulatedShard.CALL_TIMEOUT_NANOS, outcome -> {});
    shard.runForMillis(20);
    shard.getDisk(0).setCapacityBytes(0);
    shard.restartAll(shard.copyDisks());
    shard.healLinks();
    shard.bookSeats(shard.waitForLeader(), 121, 1);
    shard.getDisk(0).setCapacityBytes(Long.MAX_VALUE);
    shard.waitForBookingCount(0, 122);
  }

  /**
   * A version 1 snapshot lists no earlier term, so the sender's history cannot show the divergence.
   */
  @Test
  void fullDiskSendsNoEntriesToDivergedLog() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    assertThat(shard.waitForLeader()).isZero();
    shard.bookSeats(0, 0, 30);
    shard.isolate(0);
    shard.callAll(0, IntStream.range(100, 130).mapToObj(SimulatedShard::createRequest).toList());
    shard.bookSeats(shard.waitForLeader(), 30, 40);
    shard.runForMillis(200);
    shard.invariants.recordConversionToVersion1();
    shard.restartAll(shard.copyDisks().stream().map(Version1Files::convertFiles).toList());
    IntStream.of(1, 2).forEach(replica -> shard.getDisk(replica).setCapacityBytes(0));
    shard.healLinks();
    shard.runForMillis(3000);
    IntStream.of(1, 2).forEach(replica -> shard.getDisk(replica).setCapacityBytes(Long.MAX_VALUE));
    shard.waitForLeader();
    shard.waitForBookingCount(1, 70);
    assertThat(shard.getLedger(0).getHash(Long.MAX_VALUE))
        .isEqualTo(shard.getLedger(1).getHash(Long.MAX_VALUE));
  }

  @Test
  void reportsUnwritableDirectoryUntilSpaceReturns() {
    SimulatedShard shard = new SimulatedShard(1, 1);
    shard.waitForLeader();
    shard.getDisk(0).setCapacityBytes(0);
    shard.restart(0, files -> files);
    shard.runForMillis(3000);
    assertThat(getConflict(shard).describeConflict(new Topology(0, 0, 0, 1, 1), 0))
        .contains("store-0-0", "cannot be written", "4 MiB");
    shard.getDisk(0).setCapacityBytes(Long.MAX_VALUE);
    shard.waitForLeader();
    assertThat(getConflict(shard)).isEqualTo(DirectoryConflict.NONE);
  }

  @Test
  void fullLedgerRefusesOnlyNewBookings() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    shard.setMaxLedgerBytes(60_000);
    shard.restartAll(shard.copyDisks());
    int leader = shard.waitForLeader();
    int rider = 0;
    while (rider < 2000
        && shard.call(leader, SimulatedShard.createRequest(rider)) != Refusal.SHED) {
      rider++;
    }
    assertThat(rider).isBetween(500, 1100);
    shard.restartAll(shard.copyDisks());
    leader = shard.waitForLeader();
    assertThat(shard.call(leader, SimulatedShard.createRequest(rider))).isEqualTo(Refusal.SHED);
    BookingResult existing = new BookingResult(Status.EXISTING, 7, 7);
    assertThat(shard.call(leader, SimulatedShard.createRequest(7))).isEqualTo(existing);
    assertThat(shard.call(leader, new ReadBooking(0, "id-7"))).isEqualTo(existing);
    assertThat(shard.call(leader, new BookSeat(0, "late", 1, 7)))
        .isEqualTo(BookingResult.withoutBooking(Status.SEAT_TAKEN));
    shard.waitForBookingCount(2, rider);
  }

  private static DirectoryConflict getConflict(SimulatedShard shard) {
    return DirectoryConflict.fromCode(shard.getMetric(0, Metric.STORE_DIRECTORY_CONFLICT));
  }
}
