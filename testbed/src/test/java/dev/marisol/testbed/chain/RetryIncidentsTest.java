package dev.marisol.testbed.chain;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testbed.simulation.Work;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Incidents that use up the retry budgets. */
@SlowSimulation
class RetryIncidentsTest {
  @TempDir Path outputDirectory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{at: 3s, type: surge, factor: 12, duration: 2s}",
        "{at: 6s, type: pause, target: gateway, duration: 620ms}",
        "{at: 6s, type: pause, target: store, duration: 620ms}",
        "{at: 7s, type: partition, target: booking-1, from: gateway, duration: 3s}"
      })
  void keepsEveryPromiseWhileHalfOfAllBookingsFail(String secondFault) throws Exception {
    runAndAssertPromises(
        """
        workload: {rate: 400, booking_share: 1, train_skew: 0, day_skew: 0}
        faults: [{at: 5s, type: error, target: store, share: 0.5, duration: 12s}, %s]
        """
            .formatted(secondFault));
  }

  @Test
  void losesNothingInOutageThatIsShorterThanTheTimeout() throws Exception {
    RunResult result =
        runAndAssertPromises(
            """
        scale: 0.04
        rider: {timeout: 3s}
        faults: [{at: 5s, type: pause, target: booking, duration: 2s}]
        """);

    assertThat(result.loss().lostRequests()).isZero();
  }

  @Test
  void refusesPromptlyOverSlowLinksWhileTheStoreIsPaused() throws Exception {
    runAndAssertPromises(
        """
        scale: 0.02
        faults:
          - {at: 5s, type: delay, target: gateway-0, from: booking, latency: 110ms, duration: 3s}
          - {at: 5s, type: pause, target: store, duration: 3s}
        """);
  }

  @Test
  void ejectsFailingBookingNodeThatSlowLinksLeaveNoTimeToRetry() throws Exception {
    RunResult result =
        runAndAssertPromises(
            """
        scale: 0.04
        faults:
          - {at: 4s, type: delay, target: gateway, from: booking, latency: 25ms, duration: 5s}
          - {at: 5s, type: error, target: booking-1, share: 1, duration: 4s}
        """);

    assertThat(result.loss().lostRequests()).isZero();
  }

  /** Riders send all their attempts, and the gateways must not multiply them. */
  @ParameterizedTest
  @CsvSource({"on-without-edge-cache, 5000, 1", "on, 2000, 0.3"})
  void gatewaysAddFewAttemptsInAnOutageOfEveryRequest(
      String controls, long minLostRequests, double minForwardedShare) throws Exception {
    AtomicLong callCount = new AtomicLong();
    SimulationHooks countingHooks =
        new SimulationHooks() {
          @Override
          public void onMeasuredPeriodStart(SimulatedWorld world) {
            callCount.set(0);
          }

          @Override
          public void onWork(int node, Work work, int unitCount) {
            callCount.addAndGet(work == Work.REQUEST && node == 4 ? 1 : 0);
          }
        };
    RunResult result =
        runAndAssertPromises(
            """
        scale: 0.02
        topology: {gateways: 4, booking_nodes: 1}
        booking: {cpu: 4}
        faults: [{at: 5s, type: error, target: booking, share: 1, duration: 8s}]
        """,
            controls,
            countingHooks);

    assertThat(result.loss().lostRequests()).isGreaterThan(minLostRequests);
    assertThat((double) callCount.get())
        .isBetween(
            minForwardedShare * (double) result.loss().requestCount(),
            1.1 * (double) result.loss().attemptCount());
  }

  /** Riders share no state, so none can know that the gateways have been silent for others. */
  @Test
  void ridersWaitOneTimeoutWhileEveryGatewayIsSilentAndLoseLittleElse() throws Exception {
    RunResult result =
        runAndAssertPromises(
            """
        scale: 0.02
        rider: {timeout: 300ms}
        faults: [{at: 5s, type: pause, target: gateway, duration: 5s}]
        """);

    long minLostRequests = requireNonNull(result.minLoss()).lostRequests();
    assertThat(result.loss().slowLostRequests()).isGreaterThanOrEqualTo(minLostRequests);
    assertThat((double) result.loss().lostRequests()).isLessThan(1.05 * minLostRequests);
  }

  @Test
  void retryBudgetAloneEndsTheCollapseOfStoreWithSevenPercentSpareCapacity() throws Exception {
    RunResult result =
        CheckedSimulation.runAndCheck(
            Files.readString(Path.of("../scenarios/bronson-retries.yaml")),
            "off-with-retry-budget",
            SimulationHooks.NONE,
            outputDirectory);

    assertThat(result.getPromise(Promise.RECOVERY).status()).isEqualTo(PromiseStatus.PASS);
  }

  private RunResult runAndAssertPromises(String scenarioYaml) throws Exception {
    return runAndAssertPromises(scenarioYaml, "on", SimulationHooks.NONE);
  }

  private RunResult runAndAssertPromises(
      String scenarioYaml, String controls, SimulationHooks hooks) throws Exception {
    RunResult result =
        CheckedSimulation.runAndCheck(
            scenarioYaml + "duration: 1s\nrecovery_window: 3s", controls, hooks, outputDirectory);
    for (Promise promise : Promise.values()) {
      assertThat(result.getPromise(promise).status())
          .as("%s", result.getPromise(promise))
          .isEqualTo(PromiseStatus.PASS);
    }
    return result;
  }
}
