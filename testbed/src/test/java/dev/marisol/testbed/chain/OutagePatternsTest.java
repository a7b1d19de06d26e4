package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseResult;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fault patterns from public outage reports. With controls on, each must keep all six promises. */
@SlowSimulation
class OutagePatternsTest {
  private static final String SMALL_CHAIN =
      """
      scale: 0.08
      duration: 1s
      recovery_window: 10s
      topology: {gateways: 2, booking_nodes: 2, cache_nodes: 4, store_shards: 2}
      """;

  @TempDir Path outputDirectory;

  @Test
  void rollingRestartOfEveryCacheRecovers() throws Exception {
    runAndAssertPromises(
        SMALL_CHAIN
            + """
            faults:
              - {at: 10s, type: restart, target: cache-0, duration: 1s}
              - {at: 15s, type: restart, target: cache-1, duration: 1s}
              - {at: 20s, type: restart, target: cache-2, duration: 1s}
              - {at: 25s, type: restart, target: cache-3, duration: 1s}
            """);
  }

  @Test
  void cacheKeepsItsEntriesThroughBriefPartition() throws Exception {
    RunResult result =
        runAndAssertPromises(
            SMALL_CHAIN + "faults: [{at: 10s, type: partition, target: cache-0, duration: 1s}]");

    assertThat(result.timeline().get(12).get(Figure.HIT_RATIO))
        .isGreaterThan(result.periods().preTrigger().get(Figure.HIT_RATIO) - 0.03);
  }

  @Test
  void allCachesAndOneReplicaPerShardRejoinAtOnce() throws Exception {
    runAndAssertPromises(
        SMALL_CHAIN
            + """
            faults:
              - {at: 10s, type: partition, target: cache, duration: 10s}
              - {at: 10s, type: partition, target: [store-0-follower, store-1-follower], duration: 10s}
            """);
  }

  @Test
  void requestsThatExpiredDuringPauseCostTheStoreNothing() throws Exception {
    RunResult result =
        runAndAssertPromises(
            SMALL_CHAIN + "faults: [{at: 10s, type: pause, target: booking, duration: 8s}]");

    assertThat(result.timeline()).noneMatch(second -> second.get(Figure.STORE_WASTED_RATE) > 0);
  }

  @Test
  void longOverloadCausesNoElection() throws Exception {
    RunResult result =
        runAndAssertPromises(
            SMALL_CHAIN
                + """
                workload: {booking_share: 1, rate: 3500}
                faults: [{at: 10s, type: surge, factor: 7, duration: 60s}]
                """);

    assertThat(result.periods().duringTrigger().get(Figure.GOODPUT)).isLessThan(0.25);
    assertThat(result.chain().elections()).isZero();
  }

  @Test
  void latencyOnEveryReplicaCausesNoElection() throws Exception {
    RunResult result =
        runAndAssertPromises(
            SMALL_CHAIN
                + "faults: [{at: 10s, type: delay, target: store, latency: 200ms, duration: 3s}]");

    assertThat(result.chain().elections()).isZero();
  }

  @Test
  void retryBudgetsOfManyIdleProcessesDoNotAddUp() throws Exception {
    runAndAssertPromises(
        """
        duration: 1s
        recovery_window: 10s
        topology: {gateways: 4, booking_nodes: 50, cache_nodes: 1, store_shards: 1}
        workload: {booking_share: 1, rate: 100}
        faults:
          - {at: 10s, type: partition, target: store, from: booking, direction: outbound, duration: 12s}
        """);
  }

  @ParameterizedTest
  @CsvSource({
    "booking, store, restart",
    "booking, store, pause",
    "gateway, booking, restart",
    "gateway, booking, pause"
  })
  void nodeThatReturnsDuringPartitionRefusesPromptly(String tier, String otherTier, String type)
      throws Exception {
    String yaml =
        SMALL_CHAIN
            + """
            faults:
              - {at: 10s, type: partition, target: %s, from: %s, duration: 7s}
              - {at: 9s, type: %s, target: %s-0, duration: 4s}
            """
                .formatted(tier, otherTier, type, tier);
    if (type.equals("pause")) {
      KnownCpuFailure.runCheck(hooks -> runAndAssertPromises(yaml, hooks));
    } else {
      runAndAssertPromises(yaml);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "type: error, target: booking-1, share: 0.3",
        "type: error, target: gateway-1, share: 1",
        "type: partition, target: booking-0, direction: outbound",
        "type: delay, target: booking-0, from: gateway-0, latency: 2s",
        "type: delay, target: gateway, latency: 400ms"
      })
  void partialFailureOfStatelessTierLosesNothing(String fault) throws Exception {
    RunResult result =
        runAndAssertPromises(SMALL_CHAIN + "faults: [{at: 10s, duration: 3s, " + fault + "}]");

    assertThat(result.loss().lostRequests()).isZero();
  }

  @Test
  void failingBookingNodeIsEjectedEvenWithoutRetries() throws Exception {
    RunResult result =
        runAndAssertPromises(
            SMALL_CHAIN
                + """
            rider: {retries: 0}
            gateway: {retries: 0}
            faults: [{at: 10s, type: error, target: booking-0, share: 1, duration: 3s}]
            """);

    assertThat(result.periods().duringTrigger().get(Figure.GOODPUT)).isGreaterThan(0.97);
  }

  @Test
  void requestsThatSlowLinksDoomAreRefusedAndDoNotTimeOut() throws Exception {
    runAndAssertPromises(
        SMALL_CHAIN
            + "faults: [{at: 10s, type: delay, target: booking, latency: 600ms, duration: 4s}]");
  }

  @Test
  void retriesGoOnWhileMostOfThemHelp() throws Exception {
    RunResult result =
        runAndAssertPromises(
            SMALL_CHAIN
                + "faults: [{at: 10s, type: error, target: booking, share: 0.6, duration: 5s}]");

    assertThat(result.periods().duringTrigger().get(Figure.GOODPUT)).isGreaterThan(0.99);
  }

  @Test
  void minoritySideOfMachinePartitionDoesNotWaitForAnElection() throws Exception {
    runAndAssertPromises(
        """
   scale: 0.1
   duration: 1s
   recovery_window: 3s
   topology: {store_shards: 2}
   faults: [{at: 10s, type: partition, target: [gateway-0, booking-0, store-0-leader], duration: 3s}]
   """);
  }

  @Test
  void reroutingBookingsThatNeverReachedTheStoreNeedsNoBudget() throws Exception {
    RunResult result =
        runAndAssertPromises(
            SMALL_CHAIN
                + """
            workload: {booking_share: 1, rate: 3000}
            faults: [{at: 10s, type: error, target: booking, share: 0.2, duration: 10s}]
            """);

    assertThat(result.loss().lostRequests()).isZero();
  }

  private RunResult runAndAssertPromises(String scenarioYaml)
      throws IOException, InterruptedException {
    return runAndAssertPromises(scenarioYaml, SimulationHooks.NONE);
  }

  private RunResult runAndAssertPromises(String scenarioYaml, SimulationHooks hooks)
      throws IOException, InterruptedException {
    RunResult result = CheckedSimulation.runAndCheck(scenarioYaml, "on", hooks, outputDirectory);
    for (Promise promise : Promise.values()) {
      PromiseResult actual = result.getPromise(promise);
      assertThat(actual.status())
          .as("%s: %s %s", promise, actual, result.invalidReasons())
          .isEqualTo(PromiseStatus.PASS);
    }
    return result;
  }
}
