package dev.marisol.testbed.load;

import static dev.marisol.testbed.load.ScriptedGateways.failWith;
import static dev.marisol.testbed.load.ScriptedGateways.replyWith;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Placement;
import dev.marisol.testbed.load.ScriptedGateways.Call;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class LoadGeneratorTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;
  private static final String BOOKINGS = "workload: {rate: 1000, booking_share: 1}";
  private static final String READS = "workload: {rate: 1000, booking_share: 0}";
  private static final BookingResult SOLD_OUT =
      BookingResult.withoutBooking(BookingResult.Status.SOLD_OUT);

  /** A generator in a world of its own, in front of scripted gateways. */
  private static final class Fixture {
    final SimulatedWorld world = new SimulatedWorld(1, 0);
    final ScriptedGateways gateways = new ScriptedGateways();
    final Scenario scenario;
    final LoadGenerator generator;

    Fixture(String yaml, String controls, KeyPartition partition) throws IOException {
      scenario = ScenarioDocument.parse(yaml, "test").resolve();
      generator =
          new LoadGenerator(
              world.getLoop(),
              gateways.createCallers(world.getLoop(), scenario.topology().gateways()),
              scenario,
              ControlSet.parse(controls),
              partition,
              new RiderHistoryWriter(OutputStream.nullOutputStream()));
    }

    Fixture(String yaml, String controls) throws IOException {
      this(yaml, controls, KeyPartition.ALL_KEYS);
    }

    void runStep(Consumer<Runnable> step) {
      AtomicBoolean finished = new AtomicBoolean();
      step.accept(() -> finished.set(true));
      assertThat(world.runUntil(finished::get, 60 * SECOND)).isTrue();
    }

    LoadCounts measureOneSecond() {
      generator.startMeasuring(world.nanoTime());
      runStep(onFinished -> generator.stopAt(world.nanoTime() + SECOND, onFinished));
      assertThat(generator.getCounts().requestCount()).isPositive();
      return generator.getCounts();
    }

    /** Groups the attempts of a booking workload, in which no two requests are equal. */
    Collection<List<Call>> measureAttemptsByRequest() {
      measureOneSecond();
      return gateways.calls.stream().collect(groupingBy(Call::request)).values();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "off, true, SHED, 4, false",
    "on, true, SHED, 1, false",
    "on-without-failover, true, STALE, 1, false",
    "netflix, true, UNAVAILABLE, 1, false",
    "on-without-failover, true, OUTCOME_UNKNOWN, 4, true",
    "on, false, SHED, 4, false",
    "on, false, OUTCOME_UNKNOWN, 4, false"
  })
  void retriesRefusedRequestToTheSameGatewayAsItsPolicySays(
      String controls, boolean cooperative, Refusal refusal, int attemptCount, boolean marked)
      throws IOException {
    Fixture fixture =
        new Fixture(BOOKINGS + "\nrider: {cooperative: " + cooperative + "}", controls);
    fixture.gateways.script = replyWith(refusal);
    for (List<Call> attempts : fixture.measureAttemptsByRequest()) {
      assertThat(attempts).hasSize(attemptCount);
      assertThat(attempts).extracting(Call::gateway).containsOnly(attempts.get(0).gateway());
      assertThat(attempts.get(0).retry()).isFalse();
      assertThat(attempts.subList(1, attemptCount)).allMatch(call -> call.retry() == marked);
    }
  }

  @ParameterizedTest
  @CsvSource({"TIMEOUT, true", "CONNECTION_LOST, true", "NOT_SENT, false"})
  void triesEveryGatewayAfterFailuresWithBackoff(CallFailure failure, boolean marked)
      throws IOException {
    Fixture fixture = new Fixture(BOOKINGS + "\nrider: {backoff: 20ms}", "on-without-failover");
    fixture.gateways.script = failWith(failure);
    for (List<Call> attempts : fixture.measureAttemptsByRequest()) {
      assertThat(attempts).extracting(Call::gateway).containsExactlyInAnyOrder(0, 1, 2, 3);
      assertThat(attempts).extracting(Call::retry).containsExactly(false, marked, marked, marked);
      assertThat(attempts.get(1).timeNanos() - attempts.get(0).timeNanos())
          .isEqualTo(21 * MILLISECOND);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "NOT_FORWARDED, false",
    "UNAVAILABLE, true",
    "OUTCOME_UNKNOWN, true",
    "LOCAL_SHED, true"
  })
  void retriesEveryRequestOfARefusingGatewayAtAnother(Refusal refusal, boolean marked)
      throws IOException {
    Fixture fixture = new Fixture(BOOKINGS, "on");
    fixture.gateways.script =
        (call, handler) -> handler.onReply(call.gateway() == 0 ? refusal : SOLD_OUT);

    assertThat(fixture.measureAttemptsByRequest())
        .filteredOn(attempts -> attempts.size() > 1)
        .hasSizeBetween(200, 300)
        .allMatch(attempts -> attempts.size() == 2 && attempts.get(1).retry() == marked);
    assertThat(fixture.generator.getCounts().lostCount()).isZero();
  }

  @Test
  void stoppedGatewaysCostNoRetry() throws IOException {
    Fixture fixture = new Fixture(BOOKINGS + "\nrider: {retries: 0}", "on");
    fixture.gateways.script =
        (call, handler) ->
            (call.gateway() == 2 ? replyWith(SOLD_OUT) : failWith(CallFailure.NOT_SENT))
                .accept(call, handler);

    assertThat(fixture.measureOneSecond().lostCount()).isZero();
    assertThat(fixture.gateways.calls).noneMatch(Call::retry);
  }

  @Test
  void retriesAShedOnlyAfterItsRetryAfter() throws IOException {
    Fixture fixture = new Fixture(BOOKINGS + "\nrider: {timeout: 3s}", "on");
    fixture.gateways.script = replyWith(Refusal.SHED);

    for (List<Call> attempts : fixture.measureAttemptsByRequest()) {
      assertThat(attempts).extracting(Call::retry).containsExactly(false, true, true);
      assertThat(attempts.get(1).timeNanos() - attempts.get(0).timeNanos()).isGreaterThan(SECOND);
      assertThat(attempts.get(2).timeNanos() - attempts.get(1).timeNanos()).isGreaterThan(SECOND);
    }
  }

  @ParameterizedTest
  @CsvSource({"on, 3", "on-without-failover, 1"})
  void retriesOnlyTwoLocalShedsBeforeTheirRetryAfter(String controls, int attemptCount)
      throws IOException {
    Fixture fixture = new Fixture(BOOKINGS, controls);
    fixture.gateways.script = replyWith(Refusal.LOCAL_SHED);

    assertThat(fixture.measureAttemptsByRequest())
        .isNotEmpty()
        .allMatch(attempts -> attempts.size() == attemptCount);
  }

  /** Removing any two thirds of the riders must not change what the others send, or when. */
  @ParameterizedTest
  @CsvSource({"on, 1", "on, 2", "on, 3", "on-without-failover, 4", "off, 5"})
  void ridersShareNoState(String controls, int seed) throws IOException {
    String yaml = BOOKINGS + "\nrider: {timeout: 2s, backoff: {initial: 10ms}}\nseed: " + seed;
    List<List<Call>> callsByRun = new ArrayList<>();
    for (int index = -1; index < 3; index++) {
      KeyPartition partition = index < 0 ? KeyPartition.ALL_KEYS : new KeyPartition(index, 3);
      Fixture fixture = new Fixture(yaml, controls, partition);
      List<BiConsumer<Call, ReplyHandler>> scripts = new ArrayList<>(List.of(replyWith(SOLD_OUT)));
      Stream.of(Refusal.values()).map(ScriptedGateways::replyWith).forEach(scripts::add);
      scripts.add(failWith(CallFailure.NOT_SENT));
      scripts.add(
          (call, handler) ->
              fixture
                  .world
                  .getLoop()
                  .schedule(2 * SECOND, () -> handler.onFailure(CallFailure.TIMEOUT)));
      fixture.gateways.script =
          (call, handler) ->
              scripts
                  .get(new SplittableRandom(call.timeNanos()).nextInt(scripts.size()))
                  .accept(call, handler);
      fixture.measureOneSecond();
      callsByRun.add(fixture.gateways.calls);
    }
    assertThat(callsByRun.subList(1, 4).stream().flatMap(List::stream))
        .hasSizeGreaterThan(500)
        .containsExactlyInAnyOrderElementsOf(callsByRun.get(0));
  }

  @ParameterizedTest
  @CsvSource({"STALE,", "OUTCOME_UNKNOWN,", ", TIMEOUT", ", CONNECTION_LOST"})
  void triesEveryGatewayOnceWithinTheTimeoutWithFailover(Refusal refusal, CallFailure failure)
      throws IOException {
    Fixture fixture = new Fixture(BOOKINGS + "\nrider: {backoff: 20ms}", "on");
    List<Call> calls = fixture.gateways.calls;
    Predicate<Call> isFailing =
        call -> !calls.isEmpty() && call.request().equals(calls.get(0).request());
    BiConsumer<Call, ReplyHandler> failingScript =
        refusal == null ? failWith(failure) : replyWith(refusal);
    fixture.gateways.script =
        (call, handler) ->
            (isFailing.test(call) ? failingScript : replyWith(SOLD_OUT)).accept(call, handler);

    assertThat(fixture.measureOneSecond().lostCount()).isOne();

    List<Call> attempts = calls.stream().filter(isFailing).toList();
    assertThat(attempts).extracting(Call::gateway).containsExactlyInAnyOrder(0, 1, 2, 3);
    assertThat(attempts).extracting(Call::retry).containsExactly(false, true, true, true);
    assertThat(attempts.get(1).timeNanos() - attempts.get(0).timeNanos())
        .isEqualTo(21 * MILLISECOND);
    assertThat(attempts.get(3).timeNanos() - attempts.get(0).timeNanos()).isLessThan(SECOND);
  }

  @ParameterizedTest
  @EnumSource(names = {"STALE", "OUTCOME_UNKNOWN"})
  void marksEveryRetryWhenEveryRequestFailsWithFailover(Refusal refusal) throws IOException {
    Fixture fixture = new Fixture(BOOKINGS, "on");
    fixture.gateways.script = replyWith(refusal);

    for (List<Call> attempts : fixture.measureAttemptsByRequest()) {
      assertThat(attempts).extracting(Call::retry).containsExactly(false, true, true, true);
    }
  }

  @Test
  void hedgesRequestsThatAGatewayHolds() throws IOException {
    Fixture fixture = new Fixture(BOOKINGS, "on");
    fixture.gateways.script =
        (call, handler) -> {
          if (call.gateway() == 0) {
            fixture.world.getLoop().schedule(SECOND, () -> handler.onFailure(CallFailure.TIMEOUT));
          } else {
            handler.onReply(SOLD_OUT);
          }
        };

    LoadCounts counts = fixture.measureOneSecond();

    assertThat(counts.answeredCount()).isEqualTo(counts.requestCount());
  }

  @Test
  void keepsARetryUntilAnOutageOfAllGatewaysHasEnded() throws IOException {
    Fixture fixture = new Fixture(BOOKINGS, "on");
    long outageEndNanos = fixture.world.nanoTime() + 750 * MILLISECOND;
    fixture.gateways.script =
        (call, handler) ->
            handler.onReply(call.timeNanos() < outageEndNanos ? Refusal.NOT_FORWARDED : SOLD_OUT);

    LoadCounts counts = fixture.measureOneSecond();

    assertThat(counts.answeredCount()).isEqualTo(counts.requestCount());
  }

  @Test
  void conflictIsAnAnswer() throws IOException {
    Fixture fixture = new Fixture(BOOKINGS, "off");
    fixture.gateways.script = replyWith(SOLD_OUT);
    long requestCount = fixture.measureOneSecond().requestCount();
    assertThat(fixture.generator.getCounts())
        .isEqualTo(new LoadCounts(requestCount, requestCount, 0, 0, 0));
    assertThat(fixture.gateways.calls).hasSize((int) requestCount);
  }

  @ParameterizedTest
  @CsvSource({"1999000000, 600, true", "1999000001, 600, false", "0, 8, false"})
  void acceptsReadOnlyIfAgePlusRoundTripIsWithinTheBoundAndTheBitmapFits(
      long ageNanos, int seatCount, boolean accepted) throws IOException {
    Fixture fixture = new Fixture(READS, "on");
    fixture.gateways.script = replyWith(new Availability(SeatMap.createEmpty(seatCount), ageNanos));
    LoadCounts counts = fixture.measureOneSecond();
    assertThat(accepted ? counts.answeredCount() : counts.lostCount())
        .isEqualTo(counts.requestCount());
  }

  @Test
  void generatorsSplitTheSameArrivalsByKey() throws IOException {
    Fixture whole = new Fixture(BOOKINGS, "off");
    whole.gateways.script = replyWith(SOLD_OUT);
    whole.measureOneSecond();
    List<Call> calls = new ArrayList<>();
    Set<Integer> keysOfOthers = new HashSet<>();
    for (int index = 0; index < 3; index++) {
      Fixture part = new Fixture(BOOKINGS, "on", new KeyPartition(index, 3));
      part.gateways.script = replyWith(Refusal.SHED);
      part.measureOneSecond();
      List<Integer> keys = part.gateways.calls.stream().map(call -> call.request().key()).toList();
      assertThat(keys).noneMatch(keysOfOthers::contains);
      keysOfOthers.addAll(keys);
      calls.addAll(part.gateways.calls);
    }
    assertThat(calls).containsExactlyInAnyOrderElementsOf(whole.gateways.calls);
  }

  @Test
  void warmUpUsesShadowTrainsAndIsNotCounted() throws IOException {
    Fixture fixture = new Fixture(BOOKINGS, "off");
    fixture.gateways.script = replyWith(SOLD_OUT);
    fixture.runStep(onFinished -> fixture.generator.warmUp(new WarmUpLoad(2, SECOND), onFinished));
    int keyCount = fixture.scenario.inventory().countKeys();
    assertThat(fixture.gateways.calls)
        .hasSizeBetween(1800, 2200)
        .allMatch(call -> call.request().key() / keyCount == 1);
    assertThat(fixture.generator.getCounts()).isEqualTo(LoadCounts.NONE);
  }

  @Test
  void boundedWarmUpSkipsArrivalsWhileManyRequestsAreOpen() throws IOException {
    Fixture fixture = new Fixture(BOOKINGS, "off");
    fixture.gateways.script =
        (call, handler) ->
            fixture.world.getLoop().schedule(SECOND, () -> handler.onReply(SOLD_OUT));
    WarmUpLoad load = new WarmUpLoad(2, SECOND / 2, WarmUpLoad.Riders.BOUNDED);

    fixture.runStep(onFinished -> fixture.generator.warmUp(load, onFinished));

    assertThat(fixture.gateways.calls).hasSize(64 + 200);
    assertThat(fixture.generator.getSkippedCount()).isBetween(650L, 850L);
  }

  @ParameterizedTest
  @CsvSource({"5000, 60, 64", "100000, 60, 112", "1000000, 60, 512", "5000, 40, 512"})
  void readBackKeepsMoreReadsOpenOnALargerOrFasterStore(
      int capacity, int latencyMillis, int expectedOpenCount) throws IOException {
    String yaml =
        "{workload: {rate: 3000, booking_share: 1}, topology: {store_shards: 1},"
            + " store: {capacity: %d}}";
    Fixture fixture = new Fixture(yaml.formatted(capacity), "on");
    fixture.gateways.script = replyWith(SOLD_OUT);
    fixture.measureOneSecond();
    fixture.gateways.maxOpenCount = 0;
    fixture.gateways.latencyNanos = latencyMillis * MILLISECOND;
    fixture.gateways.script =
        (call, handler) ->
            handler.onReply(
                call.request() instanceof RiderRequest.ReadBooking
                    ? BookingResult.withoutBooking(BookingResult.Status.NOT_FOUND)
                    : new Availability(SeatMap.createEmpty(600), 0));

    fixture.runStep(fixture.generator::readBack);

    assertThat(fixture.gateways.maxOpenCount).isEqualTo(expectedOpenCount);
  }

  @Test
  void readBackPassesSilentGatewaysQuicklyAndStaysInTheShardsCell() throws IOException {
    Fixture fixture =
        new Fixture(
            """
            workload: {rate: 100, booking_share: 1}
            topology: {gateways: 8, booking_nodes: 4, cache_nodes: 4, store_shards: 2, cells: 2}
            """,
            "on");
    fixture.gateways.script = replyWith(SOLD_OUT);
    fixture.measureOneSecond();
    Map<Integer, Set<Integer>> gatewaysByShard = new HashMap<>();
    fixture.gateways.script =
        (call, handler) -> {
          int shard = Placement.getShard(call.request().key(), fixture.scenario.topology());
          gatewaysByShard.computeIfAbsent(shard, unused -> new HashSet<>()).add(call.gateway());
          if (gatewaysByShard.get(shard).size() < 4) {
            fixture
                .world
                .getLoop()
                .schedule(call.timeoutNanos(), () -> handler.onFailure(CallFailure.TIMEOUT));
          } else if (call.request() instanceof RiderRequest.ReadBooking) {
            handler.onReply(BookingResult.withoutBooking(BookingResult.Status.NOT_FOUND));
          } else {
            handler.onReply(new Availability(SeatMap.createEmpty(600), 0));
          }
        };
    long startNanos = fixture.world.getLoop().nanoTime();
    long[] endNanos = {0};

    fixture.runStep(
        onFinished ->
            fixture.generator.readBack(
                () -> {
                  endNanos[0] = fixture.world.getLoop().nanoTime();
                  onFinished.run();
                }));

    assertThat(endNanos[0] - startNanos).isLessThan(2 * SECOND);
    assertThat(gatewaysByShard.get(0)).doesNotContainAnyElementsOf(gatewaysByShard.get(1));
  }

  @Test
  void readBackResolvesEveryBookingOfLiveShardsPastADeadGateway() throws IOException {
    Fixture fixture = new Fixture(BOOKINGS, "on");
    fixture.gateways.script = replyWith(Refusal.SHED);
    fixture.measureOneSecond();
    List<RiderRequest> expected = new ArrayList<>();
    for (Call call : fixture.gateways.calls) {
      if (call.request() instanceof RiderRequest.BookSeat booking
          && Placement.getShard(booking.key(), fixture.scenario.topology()) != 1) {
        expected.add(new RiderRequest.ReadBooking(booking.key(), booking.bookingId()));
      }
    }
    List<Integer> finalReadKeys = new ArrayList<>();
    List<RiderRequest> resolved = new ArrayList<>();
    fixture.gateways.script =
        (call, handler) -> {
          if (call.gateway() == 0) {
            handler.onFailure(CallFailure.NOT_SENT);
          } else if (Placement.getShard(call.request().key(), fixture.scenario.topology()) == 1) {
            handler.onReply(Refusal.UNAVAILABLE);
          } else if (call.request() instanceof RiderRequest.ReadAvailability) {
            finalReadKeys.add(call.request().key());
            handler.onReply(new Availability(SeatMap.createEmpty(600), 0));
          } else {
            resolved.add(call.request());
            handler.onReply(BookingResult.withoutBooking(BookingResult.Status.NOT_FOUND));
          }
        };
    fixture.runStep(fixture.generator::readBack);
    assertThat(resolved).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(finalReadKeys).hasSizeBetween(60, 100).doesNotHaveDuplicates();
    assertThat(fixture.gateways.maxOpenCount).isLessThan(5 * 64);
  }
}
