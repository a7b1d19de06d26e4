package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each fault as riders see it, with no control and no retry in between. */
class FaultEffectsTest {
  private static final String CHAIN =
      """
      duration: 1s
      recovery_window: 3s
      topology: {gateways: 1, booking_nodes: 2, cache_nodes: 1, store_shards: 1, replicas: 1}
      inventory: {trains: 10}
      workload: {rate: 400, booking_share: 0.1}
      rider: {retries: 0}
      gateway: {retries: 0}
      booking: {retries: 0}
      """;

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"gateway, 0.3", "booking-0, 0.15"})
  void errorFailsItsShareOfTheTargetsRequests(String target, double lostShare) throws Exception {
    RunResult result = simulateFault("type: error, share: 0.3, duration: 10s, target: " + target);

    assertThat(result.periods().duringTrigger().get(Figure.GOODPUT))
        .isCloseTo(1 - lostShare, within(0.03));
    // The fault adds no delay to that of the nodes' polls, which are up to 3 ms apart.
    assertThat(result.refusals().maxMs()).isLessThan(7);
    assertThat(result.periods().last().get(Figure.GOODPUT)).isEqualTo(1);
  }

  @Test
  void failedQueriesCountAsStoreAttempts() throws Exception {
    RunResult result = simulateFault("type: error, target: store, duration: 10s");

    assertThat(result.periods().duringTrigger().get(Figure.STORE_ATTEMPT_RATE))
        .isGreaterThan(result.periods().preTrigger().get(Figure.STORE_ATTEMPT_RATE));
  }

  @Test
  void slowDiskTimesBookingsOut() throws Exception {
    RunResult result =
        simulateFault("type: slow_disk, target: store, latency: 400ms, duration: 5s");

    assertThat(result.periods().duringTrigger().get(Figure.BOOKING_GOODPUT)).isLessThan(0.1);
    assertThat(result.periods().last().get(Figure.BOOKING_GOODPUT)).isEqualTo(1);
  }

  @Test
  void slowDiskEndsWithItsLastSync() throws Exception {
    RunResult result = simulateFault("type: slow_disk, target: store, latency: 8s, duration: 1s");

    assertThat(result.trigger().getLengthSeconds()).isCloseTo(8, within(0.5));
  }

  @Test
  void delayOnOneLinkSparesTheOther() throws Exception {
    RunResult result =
        simulateFault("type: delay, target: gateway, from: booking-1, latency: 2s, duration: 10s");

    assertThat(result.periods().duringTrigger().get(Figure.GOODPUT)).isCloseTo(0.52, within(0.03));
  }

  @Test
  void delayLongerThanItsFaultEndsWithTheFault() throws Exception {
    RunResult result = simulateFault("type: delay, target: booking, latency: 8s, duration: 1s");

    // Only the calls of the fault's first half reach the gateway's timeout of 500 ms.
    assertThat(result.loss().lostRequests()).isBetween(150L, 300L);
  }

  private RunResult simulateFault(String keys) throws Exception {
    Scenario scenario =
        ScenarioDocument.parse(CHAIN + "faults: [{at: 5s, " + keys + "}]", "test").resolve();
    return SmallScenarios.simulateAndCheck(scenario, "off", directory, SimulationHooks.NONE);
  }
}
