package dev.marisol.testbed.load;

import static dev.marisol.testbed.load.ScriptedGateways.LATENCY_NANOS;
import static dev.marisol.testbed.load.ScriptedGateways.replyWith;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.Queued;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.load.ScriptedGateways.Call;
import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs populations against scripted gateways. A client id stands for one journey. */
class JourneyEngineTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;
  private static final String BUY =
      "[{request: availability, repeat: 3, think_time: 500ms}, {request: booking}]";

  /** The calls of a run, with times from its origin. */
  private record Run(List<Call> calls, LoadCounts counts) {
    /** Returns the calls of each journey whose first call lies in the given seconds. */
    List<List<Call>> listJourneys(int startSecond, int endSecond) {
      List<List<Call>> journeys =
          calls.stream().collect(groupingBy(Call::clientId)).values().stream()
              .filter(journey -> isWithin(journey.get(0), startSecond, endSecond))
              .toList();
      assertThat(journeys).hasSizeGreaterThan(50);
      return journeys;
    }

    long countCalls(int startSecond, int endSecond, Predicate<Call> predicate) {
      return calls.stream()
          .filter(call -> isWithin(call, startSecond, endSecond) && predicate.test(call))
          .count();
    }

    private static boolean isWithin(Call call, int startSecond, int endSecond) {
      return call.timeNanos() >= startSecond * SECOND && call.timeNanos() < endSecond * SECOND;
    }
  }

  private static String formatPeople(String keys, String steps) {
    return """
        workload: {rate: 1000}
        rider: {retries: 0}
        populations: [{name: people, share: 1, journey: buy, client_count: 2000000000, %s}]
        journeys: {buy: %s}
        """
        .formatted(keys, steps);
  }

  private static Message createAnswer(Call call) {
    return call.request() instanceof BookSeat booking
        ? new BookingResult(BookingResult.Status.CREATED, 0, booking.rider())
        : new Availability(SeatMap.createEmpty(600), 0);
  }

  private static void answerCall(Call call, ReplyHandler handler) {
    handler.onReply(createAnswer(call));
  }

  private static Run runLoad(String yaml, int seconds, BiConsumer<Call, ReplyHandler> script)
      throws IOException {
    return runLoad(
        yaml, seconds, script, ControlSet.ON, KeyPartition.ALL_KEYS, new LoopShare(0, 1));
  }

  private static Run runLoad(
      String yaml,
      int seconds,
      BiConsumer<Call, ReplyHandler> script,
      ControlSet controls,
      KeyPartition partition,
      LoopShare share)
      throws IOException {
    SimulatedWorld world = new SimulatedWorld(1, 0);
    Scenario scenario = ScenarioDocument.parse(yaml, "test").resolve();
    ScriptedGateways gateways = new ScriptedGateways();
    gateways.script = script;
    gateways.originNanos = world.nanoTime();
    LoadGenerator generator =
        new LoadGenerator(
            world.getLoop(),
            gateways.createCallers(world.getLoop(), scenario.topology().gateways()),
            scenario,
            controls,
            partition,
            share,
            new RiderHistoryWriter(OutputStream.nullOutputStream()));
    AtomicBoolean finished = new AtomicBoolean();
    generator.startMeasuring(world.nanoTime());
    generator.stopAt(world.nanoTime() + seconds * SECOND, () -> finished.set(true));
    assertThat(world.runUntil(finished::get, (seconds + 30) * SECOND)).isTrue();
    return new Run(gateways.calls, generator.getCounts());
  }

  private static List<Long> listGaps(List<Call> journey) {
    return IntStream.range(1, journey.size())
        .mapToObj(index -> journey.get(index).timeNanos() - journey.get(index - 1).timeNanos())
        .toList();
  }

  private static boolean isBooking(Call call) {
    return call.request() instanceof BookSeat;
  }

  private static Predicate<Call> isFromPopulation(int index) {
    return call -> (call.clientId() - 1) % Population.MAX_COUNT == index;
  }

  @Test
  void sendsTheStepsInOrderWithOneKeyAndOneGateway() throws IOException {
    Run run = runLoad(formatPeople("", BUY), 6, JourneyEngineTest::answerCall);

    for (List<Call> journey : run.listJourneys(1, 4)) {
      assertThat(journey)
          .map(JourneyEngineTest::isBooking)
          .containsExactly(false, false, false, true);
      assertThat(listGaps(journey)).containsOnly(500 * MILLISECOND + LATENCY_NANOS);
      assertThat(journey).map(Call::gateway).containsOnly(journey.get(0).gateway());
      assertThat(journey)
          .map(call -> call.request().key())
          .containsOnly(journey.get(0).request().key());
    }
    assertThat(run.countCalls(6, 100, call -> true)).isZero();
    assertThat(run.counts().answeredCount()).isEqualTo(run.calls().size());
  }

  @Test
  void startsWithEveryStepAtItsSteadyRate() throws IOException {
    String steps =
        "[{request: availability, repeat: 3, think_time: {min: 1s, max: 9s}}, {request: booking}]";
    Run run = runLoad(formatPeople("", steps), 32, JourneyEngineTest::answerCall);

    for (int second = 0; second < 32; second += 4) {
      assertThat(run.countCalls(second, second + 4, call -> true))
          .isCloseTo(4000, withinPercentage(6));
      assertThat(run.countCalls(second, second + 4, JourneyEngineTest::isBooking))
          .isCloseTo(1000, withinPercentage(12));
    }
  }

  @Test
  void sendsTheSameCallsFromAnyNumberOfGeneratorsAndLoops() throws IOException {
    String yaml = formatPeople("", BUY.replace("500ms", "{min: 0s, max: 2s}"));
    List<Call> divided = new ArrayList<>();
    Set<Integer> earlierKeys = new HashSet<>();
    for (int generator = 0; generator < 3; generator++) {
      Set<Integer> keys = new HashSet<>();
      for (int loop = 0; loop < 2; loop++) {
        List<Call> calls =
            runLoad(
                    yaml,
                    3,
                    JourneyEngineTest::answerCall,
                    ControlSet.ON,
                    new KeyPartition(generator, 3),
                    new LoopShare(loop, 2))
                .calls();
        divided.addAll(calls);
        calls.forEach(call -> keys.add(call.request().key()));
      }
      assertThat(keys).isNotEmpty().noneMatch(earlierKeys::contains);
      earlierKeys.addAll(keys);
    }

    List<Call> whole = runLoad(yaml, 3, JourneyEngineTest::answerCall).calls();
    assertThat(divided).hasSameSizeAs(whole);
    assertThat(new HashSet<>(divided)).isEqualTo(new HashSet<>(whole));
  }

  @Test
  void startsTheSameJourneysWhateverTheControlsAndTheReplies() throws IOException {
    String yaml = formatPeople("", BUY);
    Run healthy = runLoad(yaml, 4, JourneyEngineTest::answerCall);
    Run failing =
        runLoad(
            yaml,
            4,
            replyWith(Refusal.SHED),
            ControlSet.OFF,
            KeyPartition.ALL_KEYS,
            new LoopShare(0, 1));

    assertThat(failing.listJourneys(0, 4))
        .allMatch(journey -> journey.size() == 1)
        .map(journey -> journey.get(0))
        .containsExactlyInAnyOrderElementsOf(
            healthy.listJourneys(0, 4).stream().map(journey -> journey.get(0)).toList());
  }

  @Test
  void refreshesAFailedStepAndThenGivesUp() throws IOException {
    Run run =
        runLoad(
            formatPeople("refreshes: 2, refresh_delay: 1s", BUY),
            9,
            (call, handler) ->
                handler.onReply(isBooking(call) ? Refusal.SHED : createAnswer(call)));

    for (List<Call> journey : run.listJourneys(1, 3)) {
      assertThat(journey).hasSize(6);
      List<Call> bookings = journey.subList(3, 6);
      assertThat(bookings).allMatch(JourneyEngineTest::isBooking).noneMatch(Call::retry);
      assertThat(listGaps(bookings))
          .allSatisfy(gap -> assertThat(gap - LATENCY_NANOS).isBetween(SECOND / 2, 3 * SECOND / 2));
    }
  }

  @Test
  void endsAJourneyWhoseTrainIsSoldOut() throws IOException {
    Run run =
        runLoad(
            formatPeople("", "[{request: booking, repeat: 2}]"),
            2,
            replyWith(BookingResult.withoutBooking(BookingResult.Status.SOLD_OUT)));

    assertThat(run.listJourneys(0, 2)).allMatch(journey -> journey.size() == 1);
  }

  @Test
  void returnsWithTheLatestTicketAndKeepsItOnLaterSteps() throws IOException {
    Run run =
        runLoad(
            formatPeople("rider: {retries: 3}", BUY),
            9,
            (call, handler) ->
                handler.onReply(
                    "second".equals(call.ticket())
                        ? createAnswer(call)
                        : new Queued(call.ticket() == null ? "first" : "second", 0, 2 * SECOND)));

    for (List<Call> journey : run.listJourneys(1, 3)) {
      assertThat(journey)
          .map(Call::ticket)
          .containsExactly(null, "first", "second", "second", "second", "second");
      assertThat(listGaps(journey).subList(0, 2)).containsOnly(2 * SECOND + LATENCY_NANOS);
      assertThat(journey).noneMatch(Call::retry);
    }
    assertThat(run.counts().lostCount())
        .as("the polls, which the result counts as lost too")
        .isEqualTo(run.countCalls(0, Integer.MAX_VALUE, call -> !"second".equals(call.ticket())));
  }

  /** The runner ends a run that has early losses. */
  @Test
  void countsNoLossOfAChainsRampAsEarly() throws IOException {
    String yaml =
        """
        workload: {rate_profile: [{at: 0s, rate: 100}, {at: 3s, rate: 100}, {at: 4s, rate: 200}]}
        rider: {retries: 0}
        faults: [{at: 20s, type: restart, target: cache-0, duration: 1s}]
        """;

    Run run =
        runLoad(
            yaml,
            8,
            (call, handler) ->
                handler.onReply(call.timeNanos() < 4 * SECOND ? createAnswer(call) : Refusal.SHED));

    assertThat(run.counts().lostCount()).isPositive();
    assertThat(run.counts().earlyLostCount()).isZero();
  }

  @Test
  void leavesTheWaitingRoomRatherThanExceedMaxWait() throws IOException {
    Run run =
        runLoad(
            formatPeople("max_wait: 3500ms, refreshes: 5", BUY),
            9,
            replyWith(new Queued("ticket", 0, SECOND)));

    assertThat(run.listJourneys(1, 3)).allMatch(journey -> journey.size() == 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void letsBotsIgnoreTicketsAndHints(boolean changesIdentity) throws IOException {
    String yaml =
        """
        workload: {rate: 500, booking_share: 1}
        populations:
          - {name: bots, share: 1, client_count: 20, identity: %s,
             rider: {cooperative: false, retries: 7, backoff: 10ms}}
        """
            .formatted(changesIdentity ? "per_request" : "stable");
    Run run = runLoad(yaml, 2, replyWith(new Queued("ticket", 0, SECOND)));

    assertThat(run.calls()).noneMatch(call -> call.ticket() != null || call.retry());
    assertThat(run.calls().stream().collect(groupingBy(Call::request)).values())
        .allMatch(attempts -> attempts.size() == 8);
    assertThat(run.calls().stream().map(Call::clientId).distinct().count())
        .isEqualTo(changesIdentity ? run.calls().size() : 20);
  }

  @Test
  void surgesOnePopulationAndLeavesTheOtherAsItIs() throws IOException {
    String yaml =
        """
        workload: {rate: 2000}
        populations:
          - {name: people, share: 0.75, journey: buy}
          - {name: bots, share: 0.25, client_count: 5, unwelcome: true}
        journeys: {buy: %s}
        """
            .formatted(BUY);
    String surge = "faults: [{at: 2s, type: surge, population: bots, factor: 10, duration: 2s}]";
    Run level = runLoad(yaml, 6, JourneyEngineTest::answerCall);
    Run surging = runLoad(yaml + surge, 6, JourneyEngineTest::answerCall);

    List<Call> people = surging.calls().stream().filter(isFromPopulation(0)).toList();
    assertThat(people).isEqualTo(level.calls().stream().filter(isFromPopulation(0)).toList());
    assertThat(people.size()).isCloseTo(9000, withinPercentage(6));
    assertThat(surging.countCalls(0, 2, isFromPopulation(1))).isCloseTo(1000, withinPercentage(10));
    assertThat(surging.countCalls(2, 4, isFromPopulation(1)))
        .isCloseTo(10_000, withinPercentage(4));
    assertThat(surging.countCalls(4, 6, isFromPopulation(1))).isCloseTo(1000, withinPercentage(10));
    assertThat(surging.counts().requestCount()).isEqualTo(surging.calls().size());
    assertThat(surging.counts().answeredCount()).isEqualTo(people.size());
  }
}
