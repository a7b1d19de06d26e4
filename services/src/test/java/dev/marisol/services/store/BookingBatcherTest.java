package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.store.ledger.BookingLedger;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BookingBatcherTest {
  @ParameterizedTest
  @CsvSource({
    "300, 1000, 1, 1, 1",
    "2000, 1000, 1, 14, 20",
    "50000, 1000, 1, 60, 64",
    "2000, 100, 1, 1, 1",
    "2000, 1000, 20, 1, 1"
  })
  void batchesOnlyAtHighRatesAndKeepsTheOrder(
      int rate, long timeoutMillis, long syncMillis, double minMeanSize, double maxMeanSize) {
    SimulatedWorld world = new SimulatedWorld(1, 1);
    EventLoop loop = world.getLoop();
    SplittableRandom random = new SplittableRandom(rate);
    List<Long> arrivals = new ArrayList<>();
    List<Long> departures = new ArrayList<>();
    List<Integer> sizes = new ArrayList<>();
    BookingBatcher<Long> batcher =
        new BookingBatcher<>(
            loop,
            batch -> {
              assertThat(loop.nanoTime() - batch.get(0))
                  .isLessThanOrEqualTo(BookingBatcher.INTERVAL_NANOS);
              departures.addAll(batch);
              sizes.add(batch.size());
            });
    for (int index = 0; index < rate; index++) {
      loop.schedule(
          random.nextLong(MILLISECONDS.toNanos(1000)),
          () -> {
            long nowNanos = loop.nanoTime();
            arrivals.add(nowNanos);
            batcher.addBooking(
                nowNanos,
                nowNanos,
                nowNanos + MILLISECONDS.toNanos(timeoutMillis),
                MILLISECONDS.toNanos(syncMillis));
          });
    }
    world.runUntil(() -> false, MILLISECONDS.toNanos(1100));

    assertThat(departures).hasSize(rate).isEqualTo(arrivals);
    assertThat(
            sizes.subList(sizes.size() - 50, sizes.size()).stream()
                .mapToInt(Integer::intValue)
                .average()
                .orElseThrow())
        .isBetween(minMeanSize, maxMeanSize);
  }

  /** A booking that is redirected must not be saved, and one that is saved must not be lost. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void everyBookingHasATrueResultAcrossTransfers(int replicaCount) {
    SimulatedShard shard = new SimulatedShard(replicaCount, replicaCount);
    int leader = shard.waitForLeader();
    TreeMap<Integer, Object> outcomes = new TreeMap<>();
    int requestCount = 4000;
    for (int rider = 0; rider < requestCount; rider++) {
      int index = rider;
      leader = shard.findLeader() < 0 ? leader : shard.findLeader();
      shard.send(
          leader,
          SimulatedShard.createRequest(rider),
          SimulatedShard.CALL_TIMEOUT_NANOS,
          outcome -> outcomes.put(index, outcome));
      if (rider % 900 == 899) {
        shard.transferLeadership(leader, (leader + 1) % replicaCount);
      }
      shard.runForNanos(MICROSECONDS.toNanos(400));
    }
    shard.runForMillis(500);

    assertThat(shard.getTerm(leader)).isGreaterThan(4);
    assertThat(outcomes.values())
        .hasSize(requestCount)
        .hasOnlyElementsOfTypes(BookingResult.class, NotLeader.class, Refusal.class)
        .hasAtLeastOneElementOfType(NotLeader.class);
    BookingLedger ledger = shard.getLedger(leader);
    assertThat(
            IntStream.range(0, ledger.countBookings())
                .mapToObj(index -> (int) ledger.getBooking(index).request().rider())
                .filter(rider -> outcomes.get(rider) != Refusal.OUTCOME_UNKNOWN)
                .sorted())
        .isEqualTo(
            outcomes.keySet().stream()
                .filter(rider -> outcomes.get(rider) instanceof BookingResult)
                .toList());
  }
}
