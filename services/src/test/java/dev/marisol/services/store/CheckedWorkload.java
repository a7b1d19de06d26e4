package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.RiderRequest.ReadBooking;
import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.protocol.StoreMessage.Sale;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Sends random bookings and reads to a shard, and checks that the replies are linearizable. */
final class CheckedWorkload {
  private static final int KEY_COUNT = 8;
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** About 1,500 bookings/s, of which the leader gets two thirds. No key sells out. */
  private static final long BUSY_INTERVAL_NANOS = MAX_INTERVAL_NANOS / 15;

  private static final int BUSY_KEY_COUNT = 200;

  private final SimulatedShard shard;
  private final boolean isBusy;
  private final SplittableRandom random;
  private final List<BookSeat> requests = new ArrayList<>();
  private final Map<BookSeat, Integer> acknowledgedSeats = new HashMap<>();
  private final Set<BookSeat> possiblySaved = new HashSet<>();
  private final Set<BookSeat> rejected = new HashSet<>();
  private final SeatMap[] knownSold = new SeatMap[BUSY_KEY_COUNT];
  private final List<Sale> feed = new ArrayList<>();
  private final Map<Long, Integer> leadersByTerm = new HashMap<>();
  private long knownVersion;
  private long lastCreationSentNanos;
  private int presumedLeader;
  private boolean stopped;

  CheckedWorkload(SimulatedShard shard, SplittableRandom random) {
    this(shard, random, false);
  }

  /** A busy workload makes the leader batch its commits, and repeats pending attempts. */
  CheckedWorkload(SimulatedShard shard, SplittableRandom random, boolean isBusy) {
    this.isBusy = isBusy;
    this.shard = shard;
    this.random = random;
    Arrays.fill(knownSold, SeatMap.createEmpty(SimulatedShard.INVENTORY.seats()));
    sendNextRequest();
  }

  /** Returns when the latest booking to be answered with {@code CREATED} was sent. */
  long getLastCreationSentNanos() {
    return lastCreationSentNanos;
  }

  /** Stops sending, and checks the state of the shard, which must be free of faults by now. */
  void verifyFinalState() {
    long healedAtNanos = shard.world.nanoTime();
    shard.waitUntil("a new booking", 10_000, () -> lastCreationSentNanos > healedAtNanos);
    stopped = true;
    shard.runForMillis(2000);
    int leader = shard.waitForLeader();
    List<Object> replies =
        shard.callAll(
            leader,
            requests.stream()
                .map(request -> new ReadBooking(request.key(), request.bookingId()))
                .toList());
    Set<Sale> sales = new HashSet<>();
    for (int index = 0; index < requests.size(); index++) {
      BookSeat request = requests.get(index);
      BookingResult result = (BookingResult) replies.get(index);
      if (result.status() == Status.EXISTING) {
        requireCondition(possiblySaved.contains(request), "refused, but saved", request);
        requireCondition(!rejected.contains(request), "rejected, but saved", request);
        requireCondition(
            sales.add(new Sale(request.key(), result.seat())), "seat sold twice", request);
      }
      requireCondition(
          acknowledgedSeats.getOrDefault(request, result.seat()) == result.seat(),
          "acknowledged, but lost",
          request);
    }
    for (BookSeat request : rejected) {
      requireCondition(
          sales.contains(new Sale(request.key(), request.seat())), "seat not taken", request);
    }
    List<Sale> allSales = ((Changes) shard.call(leader, new PollChanges(0))).sales();
    assertThat(new HashSet<>(allSales)).isEqualTo(sales);
    assertThat(allSales.subList(0, feed.size())).isEqualTo(feed);
    for (int replica = 0; replica < shard.replicaCount; replica++) {
      shard.waitForBookingCount(replica, sales.size());
    }
  }

  private void sendNextRequest() {
    if (stopped) {
      return;
    }
    shard
        .world
        .getLoop()
        .schedule(
            random.nextLong(isBusy ? BUSY_INTERVAL_NANOS : MAX_INTERVAL_NANOS),
            this::sendNextRequest);
    verifyOneLeaderPerTerm();
    // Random targets reach deposed leaders.
    int replica = random.nextBoolean() ? presumedLeader : random.nextInt(shard.replicaCount);
    int key = random.nextInt(isBusy ? BUSY_KEY_COUNT : KEY_COUNT);
    switch (random.nextInt(8)) {
      case 0, 1, 2 -> readAvailability(replica, key);
      case 3 -> pollChanges(replica);
      case 4 -> bookSeat(replica, requests.isEmpty() ? createRequest(key) : drawRecentRequest());
      default -> bookSeat(replica, createRequest(key));
    }
  }

  private BookSeat createRequest(int key) {
    int seat = random.nextBoolean() ? BookSeat.ANY_SEAT : random.nextInt(200);
    requests.add(new BookSeat(key, "id-" + requests.size(), requests.size(), seat));
    return requests.get(requests.size() - 1);
  }

  private BookSeat drawRecentRequest() {
    return requests.get(random.nextInt(Math.max(0, requests.size() - 50), requests.size()));
  }

  private void bookSeat(int replica, BookSeat request) {
    long sentNanos = shard.world.nanoTime();
    boolean wasAcknowledged = acknowledgedSeats.containsKey(request);
    sendRequest(
        replica,
        isBusy && !wasAcknowledged ? request.withRequestId(request.rider() + 1) : request,
        outcome -> {
          if (outcome instanceof BookingResult result) {
            requireCondition(
                !wasAcknowledged || result.status() == Status.EXISTING, "lost", request);
            recordResult(request, result, sentNanos);
          } else if (outcome == Refusal.OUTCOME_UNKNOWN
              || outcome == CallFailure.TIMEOUT
              || outcome == CallFailure.CONNECTION_LOST) {
            possiblySaved.add(request);
          }
        });
  }

  private void recordResult(BookSeat request, BookingResult result, long sentNanos) {
    if (result.status() == Status.SEAT_TAKEN) {
      rejected.add(request);
      return;
    }
    requireCondition(result.rider() == request.rider(), "unexpected result", result);
    Integer earlierSeat = acknowledgedSeats.put(request, result.seat());
    requireCondition(earlierSeat == null || earlierSeat == result.seat(), "two seats", request);
    possiblySaved.add(request);
    knownSold[request.key()] = knownSold[request.key()].withSold(result.seat());
    knownVersion = Math.max(knownVersion, acknowledgedSeats.size());
    if (result.status() == Status.CREATED) {
      lastCreationSentNanos = Math.max(lastCreationSentNanos, sentNanos);
    }
  }

  private void readAvailability(int replica, int key) {
    BitSet missingSeats = BitSet.valueOf(knownSold[key].getBytes());
    long minVersion = knownVersion;
    sendRequest(
        replica,
        new ReadAvailability(key),
        outcome -> {
          if (outcome instanceof SeatSnapshot availability) {
            missingSeats.andNot(BitSet.valueOf(availability.sold().getBytes()));
            requireCondition(missingSeats.isEmpty(), "stale seats", missingSeats);
            recordVersion(availability.version(), minVersion);
          }
        });
  }

  private void pollChanges(int replica) {
    int version = feed.size();
    long minVersion = knownVersion;
    sendRequest(
        replica,
        new PollChanges(version),
        outcome -> {
          if (outcome instanceof Changes changes) {
            requireCondition(changes.fromVersion() == version, "gap in the feed", changes);
            recordVersion(version + (long) changes.sales().size(), minVersion);
            changes.sales().stream().skip(feed.size() - version).forEach(feed::add);
          }
        });
  }

  private void recordVersion(long version, long minVersion) {
    requireCondition(version >= minVersion, "version below " + minVersion, version);
    knownVersion = Math.max(knownVersion, version);
  }

  private void sendRequest(int replica, Message request, Consumer<Object> onOutcome) {
    shard.send(
        replica,
        request,
        SimulatedShard.CALL_TIMEOUT_NANOS,
        outcome -> {
          if (outcome instanceof NotLeader redirect && redirect.leaderReplica() >= 0) {
            presumedLeader = redirect.leaderReplica();
          }
          onOutcome.accept(outcome);
        });
  }

  private void verifyOneLeaderPerTerm() {
    for (int replica = 0; replica < shard.replicaCount; replica++) {
      if (shard.isLeader(replica)) {
        Integer earlierLeader = leadersByTerm.put(shard.getTerm(replica), replica);
        requireCondition(
            earlierLeader == null || earlierLeader == replica, "two leaders", leadersByTerm);
      }
    }
  }

  private void requireCondition(boolean condition, String violation, Object subject) {
    if (!condition) {
      throw new AssertionError(violation + ": " + subject + ", seed " + shard.world.getSeed());
    }
  }
}
