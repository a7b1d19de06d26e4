package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLog;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.PopulationResult;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.checker.verdict.RunEvents;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A verdict rests only on requests and journeys that were decided under load, and on a sample. */
class LoadTailTest {
  private static final String CHAIN =
      """
      topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
      duration: 1s
      """;

  /** The riders' retries sustain the overload, and would all succeed once the arrivals stop. */
  private static final String RETRY_COLLAPSE =
      """
      inventory: {trains: 60, days: 20, seats: 8000}
      workload: {rate: 160, booking_share: 1}
      rider: {timeout: 30s, retries: 3, backoff: {initial: 3s, multiplier: 2, max: 20s, jitter: none}}
      gateway: {retries: 0}
      booking: {retries: 0}
      store: {capacity: 400, queue_timeout: 1s}
      recovery_window: 30s
      faults: [{at: 5s, type: slowdown, target: store, factor: 10, duration: 12s}]
      """;

  private static final String LONG_JOURNEYS =
      """
      workload: {rate: 100}
      cache: {ttl: 1s}
      populations: [{name: people, share: 1, journey: buy}]
      journeys: {buy: [{request: availability, think_time: 14s}, {request: booking}]}
      """;

  @TempDir Path directory;

  @Test
  void endOfTheLoadDoesNotEndACollapse() throws Exception {
    RunResult result = simulate(RETRY_COLLAPSE, "off");

    assertThat(result.verdict()).isEqualTo(Verdict.COLLAPSED);
    assertThat(result.timeline().get(result.timeline().size() - 1).get(Figure.GOODPUT))
        .isLessThan(0.5);
  }

  @Test
  void countsTheSameRequestsHoweverLongTheTailIs() throws Exception {
    assertThat(simulate(RETRY_COLLAPSE, "off").loss().requestCount())
        .isEqualTo(simulate(RETRY_COLLAPSE, "on").loss().requestCount());
  }

  /** In the collapse, each of a request's four attempts takes its whole timeout of 1 s. */
  @ParameterizedTest
  @CsvSource({"on, 0, 0.05", "off, 3.9, 4.05"})
  void tailLastsUntilTheLastAttemptOfAMeasuredRequest(
      String controls, double minSeconds, double maxSeconds) throws Exception {
    String keys =
        """
        workload: {rate: 100, booking_share: 1}
        gateway: {timeout: 2s}
        store: {capacity: 200}
        recovery_window: 2s
        faults: [{at: 2s, type: slowdown, target: store, factor: 20, duration: 2s}]
        """;
    SmallScenarios.simulateAndCheck(
        ScenarioDocument.parse(CHAIN + keys, "test").resolve(),
        controls,
        directory,
        SimulationHooks.NONE);

    assertThat(measureTailSeconds()).isBetween(minSeconds, maxSeconds);
  }

  @Test
  void followsEveryJourneyToItsEnd() throws Exception {
    RunResult result =
        simulate(
            """
            workload: {rate: 100}
            recovery_window: 2s
            populations: [{name: people, share: 1, journey: buy}]
            journeys: {buy: [{request: availability, think_time: 14s}, {request: booking}]}
            """,
            "off");

    PopulationResult people = result.populations().get(0);
    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(people.finishedJourneys()).isEqualTo(people.journeyCount());
    assertThat(people.seatsSold()).isEqualTo(result.countSeatsSold());
  }

  /** Only the first run has a conclusive sample of journeys that started after the trigger. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "recovery_window: 16s; false",
        "recovery_window: 2s; true",
        "'recovery_window: 16s\nexpect: {controls_on: {max_lost_journeys: 0}}'; true"
      })
  void waitsForJourneysOnlyWithoutAConclusiveSample(String keys, boolean expectsWait)
      throws Exception {
    RunResult result =
        SmallScenarios.simulateAndCheck(
            ScenarioDocument.parse(CHAIN + LONG_JOURNEYS + keys, "test").resolve(),
            "on",
            directory,
            SimulationHooks.NONE);

    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(result.countLostJourneys()).isZero();
    assertThat(result.periods().last().get(Figure.JOURNEY_GOODPUT)).isEqualTo(1);
    assertThat(measureTailSeconds()).isCloseTo(expectsWait ? 14 : 0, within(0.2));
  }

  /** The last journeys may overload the store with their bookings, unlike the sampled ones. */
  @Test
  void waitsForJourneysWhileTheirRateRises() throws Exception {
    String keys =
        LONG_JOURNEYS.replace(
                "rate: 100", "rate_profile: [{at: 0s, rate: 100}, {at: 200s, rate: 110}]")
            + "trigger: {at: 12s, duration: 1s}\nrecovery_window: 16s";
    SmallScenarios.simulateAndCheck(
        ScenarioDocument.parse(CHAIN + keys, "test").resolve(),
        "on",
        directory,
        SimulationHooks.NONE);

    assertThat(measureTailSeconds()).isGreaterThan(13);
  }

  private double measureTailSeconds() throws Exception {
    RunEvents events = RunEvents.readLogs(EventLog.findLogs(directory));
    long stopNanos = events.findEvents(Event.LoadStopped.class).get(0).timeNanos();
    return (double) (stopNanos - events.endNanos()) / 1e9;
  }

  @Test
  void tailKeepsTheLastRateOfTheMeasuredPeriod() throws Exception {
    RunResult result =
        simulate(
            """
            workload:
              rate_profile: [{at: 0s, rate: 100}, {at: 18s, rate: 100}, {at: 19s, rate: 2000}, {at: 40s, rate: 2000}, {at: 41s, rate: 100}]
            store: {capacity: 200}
            trigger: {at: 3s, duration: 1s}
            recovery_window: 2s
            populations: [{name: people, share: 1, journey: buy}]
            journeys: {buy: [{request: availability, think_time: 14s}, {request: booking}]}
            """,
            "off");

    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(result.countLostJourneys()).isZero();
  }

  @Test
  void needsASampleOfAStepThatNoJourneyReaches() throws Exception {
    RunResult result =
        simulate(
            """
            inventory: {trains: 1, days: 1, seats: 1}
            workload: {rate: 100}
            recovery_window: 2s
            populations: [{name: people, share: 1, journey: buy}]
            journeys: {buy: [{request: booking, repeat: 2}, {request: availability}]}
            """,
            "on");

    assertThat(result.verdict()).isEqualTo(Verdict.INVALID);
    assertThat(result.invalidReasons())
        .anyMatch(reason -> reason.contains("step 2 ('availability')"));
  }

  @Test
  void needsASampleOfBookingsThatNeverArrive() throws Exception {
    RunResult result =
        simulate("workload: {rate: 50, booking_share: 1.0e-9}\nrecovery_window: 2s", "on");

    assertThat(result.invalidReasons())
        .singleElement()
        .asString()
        .startsWith("bookings are too rare");
  }

  @Test
  void needsASampleOfAPopulationUnlessItHasNoShare() throws Exception {
    String yaml =
        """
        workload: {rate: 100, booking_share: 0}
        recovery_window: 2s
        populations: [{name: people, share: 1}, {name: agents, share: %s}]
        """;

    assertThat(simulate(yaml.formatted("1.0e-9"), "on").verdict()).isEqualTo(Verdict.INVALID);
    RunResult withoutAgents = simulate(yaml.formatted("0"), "on");
    assertThat(withoutAgents.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(withoutAgents.populations())
        .extracting(PopulationResult::verdict)
        .containsExactly(Verdict.RECOVERED, Verdict.INVALID);
  }

  private RunResult simulate(String keys, String controls) throws Exception {
    return SmallScenarios.simulateAndCheck(
        ScenarioDocument.parse(CHAIN + keys, "test").resolve(),
        controls,
        Files.createTempDirectory(directory, "run"),
        SimulationHooks.NONE);
  }
}
