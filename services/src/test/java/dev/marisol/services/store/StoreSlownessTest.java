package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.Metric;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards whose disks or links are slow, or have been. All times are virtual. */
class StoreSlownessTest {
  /** The longer fault also covers the sync of the idle log's commit index. */
  @ParameterizedTest
  @ValueSource(ints = {2000, 12_000})
  void pastSlowSyncOfFollowerDoesNotDelayElection(int faultMillis) {
    SimulatedShard shard = new SimulatedShard(1, 3);
    assertThat(shard.waitForLeader()).isZero();
    shard.getDisk(1).setAddedLatency(SECONDS.toNanos(8));
    shard.bookSeats(0, 0, 1);
    shard.runForMillis(faultMillis);
    shard.getDisk(1).setAddedLatency(0);
    shard.runForMillis(11_000);
    shard.getNode(0).pause();
    shard.waitUntil("a successor", 400, () -> shard.findLeader() > 0);
  }

  @Test
  void pastSlowSyncDoesNotKeepLeaderThatCannotReceive() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    assertThat(shard.waitForLeader()).isZero();
    setSyncMillis(shard, 800);
    shard.bookSeats(0, 0, 1);
    shard.runForMillis(10_000);
    setSyncMillis(shard, 0);
    assertThat(shard.findLeader()).isZero();
    IntStream.of(1, 2).forEach(follower -> shard.blockLink(follower, 0));
    shard.waitUntil("a successor", 700, () -> shard.findLeader() > 0);
  }

  @Test
  void slowDisksRecordCommitOfIdleLog() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    assertThat(shard.waitForLeader()).isZero();
    setSyncMillis(shard, 30);
    shard.bookSeats(0, 0, 1);
    shard.runForMillis(3000);
    shard.restartAll(shard.copyDisks());
    assertThat(shard.getMetric(1, Metric.STORE_BOOKINGS)).isOne();
  }

  /** The smaller count is sent as log entries, and most of the larger as a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {8000, 12_000})
  void catchesUpOverLinkOfOneMegabit(int bookingCount) {
    SimulatedShard shard = new SimulatedShard(1, new Topology(1, 0, 0, 1, 3), 0, 8192);
    assertThat(shard.waitForLeader()).isZero();
    for (int rider = 0; rider < bookingCount; rider += 2000) {
      shard.bookSeats(0, rider, 2000);
    }
    shard.runForMillis(500);
    shard.setLinkBytesPerSecond(125_000);
    shard.restart(1, files -> Map.of());
    shard.waitForBookingCount(1, bookingCount);
    shard.getNode(2).kill();
    shard.bookSeats(0, bookingCount, 1);
  }

  /** The smaller count is sent as log entries, and most of the larger as a snapshot. */
  @ParameterizedTest
  @CsvSource({"1, 3000, 1", "2, 3000, 2", "1, 12000, 2", "2, 12000, 4"})
  void resumedFollowerDoesNotDeposeLeaderOnSlowLink(int follower, int bookingCount, int megabits) {
    SimulatedShard shard = new SimulatedShard(1, new Topology(1, 0, 0, 1, 3), 0, 8192);
    assertThat(shard.waitForLeader()).isZero();
    shard.getNode(follower).pause();
    for (int rider = 0; rider < bookingCount; rider += 1000) {
      shard.bookSeats(0, rider, 1000);
    }
    shard.runForMillis(500);
    shard.setLinkBytesPerSecond(125_000L * megabits);
    shard.getNode(follower).resume();
    for (int rider = bookingCount; rider < bookingCount + 100; rider++) {
      shard.bookSeats(0, rider, 1);
      shard.runForMillis(20);
    }
    shard.waitForBookingCount(follower, bookingCount + 100);
    assertThat(shard.getTerm(shard.findLeader())).isOne();
  }

  /** A batch of 50 ms of this link in each round trip is less than the new bookings. */
  @Test
  void followerBehindSlowLinkWithLatencyCatchesUpUnderLoad() {
    int follower = 1;
    SimulatedShard shard = new SimulatedShard(1, new Topology(1, 0, 0, 1, 3), 0, 8192);
    assertThat(shard.waitForLeader()).isZero();
    shard.bookSeats(0, 0, 3000);
    shard.setLinkBytesPerSecond(250_000);
    shard.getNode(follower).setDelay(MILLISECONDS.toNanos(400));
    shard.restart(follower, files -> Map.of());
    for (int rider = 3000; rider < 39_000; rider++) {
      shard.send(0, SimulatedShard.createRequest(rider), SECONDS.toNanos(1), outcome -> {});
      shard.runForNanos(SECONDS.toNanos(1) / 900);
    }

    assertThat(shard.getLedger(0).countBookings()).isGreaterThan(38_800);
    assertThat(shard.getLedger(follower).countBookings()).isGreaterThan(37_000);
    assertThat(shard.getTerm(shard.findLeader())).isOne();
  }

  /** The bookings need a third of the leader's link, unless it repeats those in flight. */
  @ParameterizedTest
  @CsvSource({"400, false", "400, true", "1000, false", "1000, true"})
  void distantFollowerDoesNotFillLinkOfLeader(int delayMillis, boolean isEmptied) {
    SimulatedShard shard = new SimulatedShard(1, new Topology(1, 0, 0, 1, 3), 0, 8192);
    assertThat(shard.waitForLeader()).isZero();
    shard.bookSeats(0, 0, 3000);
    shard.runForMillis(500);
    shard.setLinkBytesPerSecond(375_000);
    shard.getNode(1).setDelay(MILLISECONDS.toNanos(delayMillis));
    if (isEmptied) {
      shard.restart(1, files -> Map.of());
    }
    List<Object> outcomes = new ArrayList<>();
    for (int rider = 3000; rider < 15_000; rider++) {
      BookSeat request =
          new BookSeat(rider / 600, "%064d".formatted(rider), rider, BookSeat.ANY_SEAT, rider);
      shard.send(0, request, SECONDS.toNanos(1), outcomes::add);
      shard.runForNanos(SECONDS.toNanos(1) / 600);
    }
    shard.runForMillis(1100);

    assertThat(outcomes.stream().filter(BookingResult.class::isInstance).count()).isEqualTo(12_000);
    assertThat(shard.getTerm(shard.findLeader())).isOne();
  }

  @Test
  void admitsShortDeadlinesAgainAfterOneSlowCommit() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    shard.enableFailover(1000);
    assertThat(shard.waitForLeader()).isZero();
    setSyncMillis(shard, 18);
    shard.bookSeats(0, 0, 1);
    setSyncMillis(shard, 0);
    List<Object> outcomes = new ArrayList<>();
    for (int rider = 1; rider <= 20; rider++) {
      shard.send(
          0,
          SimulatedShard.createRequest(rider),
          shard.createContext(15),
          SimulatedShard.CALL_TIMEOUT_NANOS,
          outcomes::add);
      shard.runForMillis(20);
    }
    assertThat(outcomes.get(0)).isEqualTo(Refusal.SHED);
    assertThat(outcomes.subList(5, 20)).hasOnlyElementsOfType(BookingResult.class);
  }

  private static void setSyncMillis(SimulatedShard shard, long millis) {
    IntStream.range(0, shard.replicaCount)
        .forEach(replica -> shard.getDisk(replica).setAddedLatency(MILLISECONDS.toNanos(millis)));
  }
}
