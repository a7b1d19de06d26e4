package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.RiderRequest.ReadBooking;
import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.protocol.StoreMessage;
import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.protocol.StoreMessage.LeaderStatus;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.protocol.StoreMessage.ReadLeader;
import dev.marisol.services.protocol.StoreMessage.RelayedComplaint;
import dev.marisol.services.protocol.StoreMessage.Sale;
import dev.marisol.services.store.replication.Leader;
import dev.marisol.services.tier.Metric;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoreServiceTest {
  private final SimulatedShard shard = new SimulatedShard(1, 3);
  private final int leader = shard.waitForLeader();
  private final int follower = (leader + 1) % 3;

  @Test
  void ignoresMessagesThatNameNoOtherReplica() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    shard.enableFailover(1000);
    assertThat(shard.waitForLeader()).isZero();
    for (int replica : List.of(9, 0, -2)) {
      shard.callAll(
          0, List.of(new RelayedComplaint(replica, 1, 1), new LeaderStatus(replica, 2, 0)));
    }
    shard.bookSeats(0, 0, 1);
  }

  @Test
  void answersEveryKindOfRequest() {
    assertThat(shard.call(leader, new BookSeat(4, "a", 42, 9)))
        .isEqualTo(new BookingResult(Status.CREATED, 9, 42));
    assertThat(shard.call(leader, new ReadBooking(4, "a")))
        .isEqualTo(new BookingResult(Status.EXISTING, 9, 42));
    assertThat((SeatSnapshot) shard.call(leader, new ReadAvailability(4)))
        .returns(SeatMap.createEmpty(600).withSold(9), SeatSnapshot::sold)
        .returns(1L, SeatSnapshot::version);
    assertThat(shard.call(leader, new PollChanges(0)))
        .isEqualTo(new Changes(0, List.of(new Sale(4, 9)), new Sale(4, 9).getHash()));
    assertThat(shard.call(leader, new ReadLeader())).isEqualTo(new LeaderStatus(leader, 1, 0));
    assertThat(shard.getMetric(leader, Metric.STORE_DISK_BYTES))
        .isEqualTo(shard.getDisk(leader).getUsedBytes());
  }

  @Test
  void followerRedirectsQueries() {
    List<Message> requests =
        List.of(new ReadAvailability(0), SimulatedShard.createRequest(0), new PollChanges(0));
    assertThat(shard.callAll(follower, requests)).containsOnly(new NotLeader(leader));
  }

  @Test
  void refusesInvalidRequests() {
    List<Message> requests =
        List.of(
            new ReadAvailability(-1),
            new ReadAvailability(2 * SimulatedShard.INVENTORY.countKeys()),
            new BookSeat(0, "a", 1, 600),
            new BookSeat(0, "a", 1, -2),
            new BookSeat(0, "a".repeat(65), 1, 0),
            Refusal.SHED);
    assertThat(shard.callAll(leader, requests)).containsOnly(Refusal.UNAVAILABLE);
  }

  @Test
  void readInStageSharesRoundOfEarlierRead() {
    shard.call(leader, new ReadLeader());
    shard.getNode(follower).setDelay(MILLISECONDS.toNanos(10));
    shard.getNode((leader + 2) % 3).setDelay(MILLISECONDS.toNanos(10));
    shard.setServiceTimeMillis(20);
    shard.send(leader, new ReadAvailability(0), SECONDS.toNanos(1), outcome -> {});
    shard.runForMillis(15);
    long startNanos = shard.world.nanoTime();
    assertThat(shard.call(leader, new ReadAvailability(0))).isInstanceOf(SeatSnapshot.class);
    assertThat(shard.world.nanoTime() - startNanos).isLessThan(MILLISECONDS.toNanos(21));
  }

  /** Another leader may have acknowledged bookings while the followers' replies were in transit. */
  @Test
  void datesReadNoLaterThanTheStartOfItsRound() {
    shard.call(leader, new ReadLeader());
    shard.getNode(follower).setDelay(MILLISECONDS.toNanos(80));
    shard.getNode((leader + 2) % 3).setDelay(MILLISECONDS.toNanos(80));

    assertThat(measureReadAgeMillis()).isBetween(80L, 85L);
  }

  @Test
  void readStartsANewRoundIfTheSharedOneAgedDuringItsService() {
    shard.call(leader, new ReadLeader());
    shard.setServiceTimeMillis(400);
    shard.send(leader, new ReadAvailability(0), SECONDS.toNanos(1), outcome -> {});
    shard.runForMillis(350);

    assertThat(measureReadAgeMillis()).isBetween(0L, 5L);
  }

  @Test
  void readThatSharesARoundHasTheAgeOfThatRound() {
    shard.call(leader, new ReadLeader());
    shard.setServiceTimeMillis(400);
    shard.send(leader, new ReadAvailability(0), SECONDS.toNanos(1), outcome -> {});
    shard.runForMillis(60);

    assertThat(measureReadAgeMillis()).isBetween(59L, 65L);
  }

  private long measureReadAgeMillis() {
    SeatSnapshot snapshot = (SeatSnapshot) shard.call(leader, new ReadAvailability(0));
    return NANOSECONDS.toMillis(shard.getClientNanos() - snapshot.currentAtNanos());
  }

  @Test
  void standbyTakesOverFromStalledFollower() {
    shard.bookSeats(leader, 0, 1);
    shard.getNode(follower).pause();
    long startNanos = shard.world.nanoTime();
    for (int rider = 1; rider <= 50; rider++) {
      shard.bookSeats(leader, rider, 1);
    }
    // A standby alone would commit once per 50 ms heartbeat.
    assertThat(shard.world.nanoTime() - startNanos).isLessThan(MILLISECONDS.toNanos(200));
  }

  @Test
  void answersAllWorkOnLosingLeadership() {
    shard.isolate(leader);
    List<Object> outcomes = new ArrayList<>();
    long timeoutNanos = MILLISECONDS.toNanos(450);
    shard.send(leader, SimulatedShard.createRequest(0), timeoutNanos, outcomes::add);
    shard.send(leader, new ReadAvailability(0), timeoutNanos, outcomes::add);
    shard.send(leader, new PollChanges(0), timeoutNanos, outcomes::add);
    shard.runForMillis(10);
    shard.setServiceTimeMillis(10_000);
    shard.send(leader, SimulatedShard.createRequest(1), timeoutNanos, outcomes::add);
    shard.runForMillis(500);
    NotLeader redirect = new NotLeader(StoreMessage.NO_LEADER);
    assertThat(outcomes).containsExactly(Refusal.OUTCOME_UNKNOWN, redirect, redirect, redirect);
  }

  @Test
  void isolatedLeaderThatIsBlockedInSyncShedsNewQueries() {
    shard.enableFailover(1000);
    shard.isolate(leader);
    shard.getDisk(leader).setAddedLatency(SECONDS.toNanos(5));
    List<Message> requests = List.of(SimulatedShard.createRequest(0), new ReadAvailability(0));
    shard.callAll(leader, requests);
    shard.runForMillis(100);
    assertThat(shard.callAll(leader, requests)).containsOnly(Refusal.SHED);
  }

  @Test
  void refusalRenewsCommitEstimateForCallerWithShortTimeout() {
    shard.enableFailover(10_000);
    shard.getDisk(leader).setAddedLatency(MILLISECONDS.toNanos(150));
    shard.bookSeats(leader, 0, 1);
    shard.getDisk(leader).setAddedLatency(0);
    List<Object> outcomes = new ArrayList<>();
    for (int attempt = 0; attempt < 2; attempt++) {
      shard.send(leader, SimulatedShard.createRequest(1), MILLISECONDS.toNanos(100), outcomes::add);
      shard.runForMillis(50);
    }
    assertThat(outcomes)
        .containsExactly(Refusal.SHED, new BookingResult(BookingResult.Status.CREATED, 1, 1));
  }

  @Test
  void boundsPendingBookings() {
    shard.isolate(leader);
    int excessCount = 10;
    List<BookSeat> requests =
        IntStream.range(0, Leader.MAX_PENDING_BOOKINGS + excessCount)
            .mapToObj(SimulatedShard::createRequest)
            .toList();
    assertThat(shard.callAll(leader, requests))
        .filteredOn(outcome -> outcome != Refusal.OUTCOME_UNKNOWN)
        .isEqualTo(Collections.nCopies(excessCount, Refusal.UNAVAILABLE));
  }

  @Test
  void readWaitsForOneRoundTripWhileEarlierRoundsArePending() {
    IntStream.range(0, 3)
        .forEach(replica -> shard.getNode(replica).setDelay(MILLISECONDS.toNanos(100)));
    List<Object> outcomes = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      // One round trip, the reply and the interval between rounds take 325 ms.
      shard.send(leader, new ReadAvailability(0), MILLISECONDS.toNanos(350), outcomes::add);
      shard.runForMillis(10);
    }
    shard.runForMillis(350);
    assertThat(outcomes).hasSize(100).hasOnlyElementsOfType(SeatSnapshot.class);
  }

  @Test
  void repeatsRoundWhoseMessagesWereLost() {
    shard.isolate(leader);
    shard.world.getLoop().schedule(MILLISECONDS.toNanos(50), shard::healLinks);
    assertThat(shard.call(leader, new ReadAvailability(0))).isInstanceOf(SeatSnapshot.class);
  }

  @Test
  void resentBookingSurvivesLeaderChange() {
    BookSeat request = new BookSeat(0, "a", 42, 9);
    shard.call(leader, request);
    shard.getNode(leader).kill();
    int successor = shard.waitForLeader();
    assertThat(shard.call(successor, request)).isEqualTo(new BookingResult(Status.EXISTING, 9, 42));
    assertThat(shard.call(successor, new BookSeat(0, "a", 42, 10)))
        .isEqualTo(BookingResult.withoutBooking(Status.BOOKING_ID_REUSED));
  }

  @Test
  void resumedLeaderServesNoOldState() {
    shard.bookSeats(leader, 0, 1);
    // The responses to this read's round wait for the paused leader.
    shard.getNode(follower).setDelay(MILLISECONDS.toNanos(5));
    shard.getNode((leader + 2) % 3).setDelay(MILLISECONDS.toNanos(5));
    shard.send(leader, new ReadAvailability(0), SECONDS.toNanos(1), outcome -> {});
    shard.runForMillis(2);
    shard.getNode(leader).pause();
    shard.runForMillis(5000);
    shard.isolate(leader);
    assertThat(shard.call(shard.findLeader(), new BookSeat(0, "new", 1, 9)))
        .isEqualTo(new BookingResult(Status.CREATED, 9, 1));

    shard.world.getLoop().schedule(MILLISECONDS.toNanos(1), shard.getNode(leader)::resume);
    List<Message> requests =
        List.of(new ReadAvailability(0), new PollChanges(0), new BookSeat(0, "old", 2, 9));
    assertThat(shard.callAll(leader, requests))
        .allMatch(outcome -> outcome instanceof NotLeader || outcome == Refusal.OUTCOME_UNKNOWN);
  }
}
