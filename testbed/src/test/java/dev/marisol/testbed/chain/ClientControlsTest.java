package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.checker.result.PopulationResult;
import dev.marisol.checker.result.PopulationResult.Durations;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code fairness} and {@code waiting-room} on a chain whose people need 70% of one tier. */
@SlowSimulation
class ClientControlsTest {
  private static final String CHAIN =
      """
      duration: 1s
      recovery_window: 3s
      topology: {gateways: 2, booking_nodes: 2, cache_nodes: 1, store_shards: 1}
      inventory: {trains: 100, days: 2, seats: 600}
      workload: {rate: 560, train_skew: 0.3}
      journeys:
        buy: [{request: availability, think_time: 200ms}, {request: availability, repeat: 2, think_time: 200ms}, {request: booking}]
      """;

  private static final String BOTS =
      """
      populations:
        - {name: people, share: 0.9, journey: buy}
        - {name: bots, share: 0.1, client_count: 2, booking_share: %s, identity: %s, unwelcome: true,
           rider: {cooperative: false, retries: 0}}
      faults: [{at: 5s, type: surge, population: bots, factor: 120, duration: 4s}]
      """;

  private static final String CROWD =
      """
      gateway: {capacity: 800}
      populations: [{name: people, share: 1, journey: buy}]
      faults:
        - {at: 3s, type: surge, factor: 4.3, duration: 4s}
      """;

  @TempDir Path outputDirectory;

  @ParameterizedTest
  @ValueSource(
      strings = {"store: {capacity: 240}", "gateway: {capacity: 720}", "booking: {capacity: 720}"})
  void fairnessKeepsEveryJourneyBesideBots(String bottleneck) throws Exception {
    String scenario = CHAIN + BOTS.formatted(0.35, "stable") + bottleneck;

    assertThat(runScenario(scenario, "on-without-fairness").lostJourneys()).isGreaterThan(200);
    assertThat(runScenario(scenario, "on").lostJourneys()).isZero();
  }

  @Test
  void fairnessLosesNoMoreJourneysBesideBotsThatChangeIdentity() throws Exception {
    String scenario = CHAIN + BOTS.formatted(0, "per_request") + "gateway: {capacity: 720}";

    assertThat(runScenario(scenario, "on").lostJourneys())
        .isLessThan(runScenario(scenario, "on-without-fairness").lostJourneys());
  }

  @Test
  void neitherControlAffectsPeopleBehindOneAddressWithoutOverload() throws Exception {
    String scenario =
        CHAIN
            + """
            store: {capacity: 200}
            populations:
              - {name: office, share: 0.8, journey: buy, client_count: 1}
              - {name: people, share: 0.2, journey: buy}
            """;

    PopulationResult office = runScenario(scenario, "on-with-waiting-room");

    assertThat(office.lostRequests()).isZero();
    assertThat(office).isEqualTo(runScenario(scenario, "on"));
    // No other client's read joins the lookup of a heavy one, which can move a latency either way.
    PopulationResult expected = runScenario(scenario, "on-without-fairness");
    assertThat(office)
        .usingRecursiveComparison()
        .withComparatorForType(Double::compare, Double.class)
        .ignoringFields("finishSeconds")
        .isEqualTo(expected);
    // One bucket of the histogram is under 1% wide.
    Durations durations = office.finishSeconds();
    assertThat(durations.p50()).isCloseTo(expected.finishSeconds().p50(), withinPercentage(1));
    assertThat(durations.p99()).isCloseTo(expected.finishSeconds().p99(), withinPercentage(1));
    assertThat(durations.max()).isCloseTo(expected.finishSeconds().max(), withinPercentage(1));
  }

  @Test
  void fairnessShedsCrowdAtItsFirstStep() throws Exception {
    assertThat(countLostAfterAdmission(runScenario(CHAIN + CROWD, "on")))
        .isLessThan(countLostAfterAdmission(runScenario(CHAIN + CROWD, "on-without-fairness")) / 2);
  }

  @Test
  void waitingRoomFinishesEveryJourneyOfCrowd() throws Exception {
    PopulationResult people =
        runScenario(
            CHAIN.replace("recovery_window: 3s", "recovery_window: 50s") + CROWD,
            "on-with-waiting-room");

    assertThat(people.waitingJourneys()).isGreaterThan(1000);
    assertThat(people.lostJourneys()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A bot that was light counts as heavy only after its surge has begun",
      withExceptions = AssertionError.class)
  void fairnessKeepsEveryRequestOfPeopleWhenManyLightBotsSurge() throws Exception {
    String scenario =
        CHAIN
            + """
            gateway: {capacity: 720}
            populations:
              - {name: people, share: 0.9, journey: buy}
              - {name: bots, share: 0.1, client_count: 200, unwelcome: true, rider: {cooperative: false, retries: 0}}
            faults: [{at: 5s, type: surge, population: bots, factor: 120, duration: 4s}]
            """;

    assertThat(runScenario(scenario, "on").lostRequests()).isZero();
  }

  private static long countLostAfterAdmission(PopulationResult people) {
    return people.lostJourneys() - people.steps().get(0).lostJourneys();
  }

  /** Returns the result of the first population. */
  private PopulationResult runScenario(String scenario, String controls) throws Exception {
    RunResult result =
        CheckedSimulation.runAndCheck(scenario, controls, SimulationHooks.NONE, outputDirectory);
    assertThat(result.invalidReasons()).isEmpty();
    return result.populations().get(0);
  }
}
