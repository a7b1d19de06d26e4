package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Overloads of one tier whose loss is avoidable. With controls on, none may break a promise. */
@SlowSimulation
class OverloadPatternsTest {
  private static final String SMALL_CHAIN =
      """
      scale: 0.05
      duration: 1s
      recovery_window: 4s
      topology: {gateways: 2, booking_nodes: 2, cache_nodes: 4, store_shards: 1}
      """;

  @TempDir Path outputDirectory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void gatewaysAnswerPopularReadsForASaturatedBookingTier(boolean hasChangeFeed) throws Exception {
    RunResult result =
        runAndAssertPromises(
            """
            booking: {capacity: 80000}
            cache: {change_feed: %s}
            store: {capacity: 100000}
            faults: [{at: 3s, type: surge, factor: 2.3, duration: 4s}]
            """
                .formatted(hasChangeFeed),
            "on");

    assertThat(result.loss().lostRequests()).isZero();
  }

  @Test
  void overloadedGatewaysServeResendsBeforeTheirTimeout() throws Exception {
    RunResult result =
        runAndAssertPromises(
            """
            rider: {timeout: 6s}
            gateway: {capacity: 80000}
            store: {capacity: 20000}
            faults: [{at: 3s, type: surge, factor: 2.4, duration: 8s}]
            """);

    // The surge exceeds the capacity by 11,200 requests.
    assertThat(result.loss().lostRequests()).isLessThan(1120);
  }

  @Test
  void resendsAtTheEndOfASurgeStayWithinTheBoundOnStoreAttempts() throws Exception {
    RunResult result =
        CheckedSimulation.runAndCheck(
            """
            scale: 1
            duration: 1s
            recovery_window: 5s
            inventory: {trains: 100}
            workload: {rate: 500, train_skew: 0, day_skew: 0}
            cache: {max_entries: 1}
            rider: {timeout: 8s}
            gateway: {capacity: 2000}
            faults: [{at: 3s, type: surge, factor: 12, duration: 8s}]
            """,
            "on",
            SimulationHooks.NONE,
            outputDirectory);

    assertThat(result.amplification().perRequest()).isBetween(1.0, 1.1);
  }

  @Test
  void bookingsOfAShardThatIsDownAreRefusedBeforeTheQueue() throws Exception {
    // If they wait in the queue, over 1,600 bookings are refused late.
    assertThat(simulateSurgeWhileShardIsDown().refusals().lateFailures()).isLessThan(160);
  }

  @Test
  void allRequestsOfAShardThatIsDownAreRefusedInTime() throws Exception {
    assertThat(simulateSurgeWhileShardIsDown().getPromise(Promise.SHED_LATENCY).status())
        .isEqualTo(PromiseStatus.PASS);
  }

  private RunResult simulateSurgeWhileShardIsDown() throws Exception {
    return CheckedSimulation.runAndCheck(
        """
            scale: 1
            duration: 1s
            recovery_window: 3s
            topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 2, replicas: 1}
            inventory: {trains: 50, days: 20}
            workload: {rate: 700, booking_share: 0.2}
            rider: {cooperative: false}
            booking: {capacity: 1000}
            store: {capacity: 2000}
            faults:
              - {at: 5s, type: pause, target: store-0, duration: 5s}
              - {at: 5s, type: surge, factor: 3, duration: 5s}
            """,
        "on",
        SimulationHooks.NONE,
        outputDirectory);
  }

  @Test
  void shedsOfOneSlowBookingNodeAreRerouted() throws Exception {
    RunResult result =
        runAndAssertPromises(
            """
            rider: {timeout: 200ms}
            booking: {capacity: 200000}
            store: {capacity: 20000}
            faults: [{at: 3s, type: slowdown, target: booking-0, factor: 25, duration: 4s}]
            """);

    assertThat(result.loss().lostRequests()).isZero();
  }

  private RunResult runAndAssertPromises(String yaml) throws IOException, InterruptedException {
    return runAndAssertPromises(yaml, "on");
  }

  private RunResult runAndAssertPromises(String yaml, String controls)
      throws IOException, InterruptedException {
    RunResult result =
        CheckedSimulation.runAndCheck(
            SMALL_CHAIN + yaml, controls, SimulationHooks.NONE, outputDirectory);
    assertThat(result.promises().values())
        .allSatisfy(promise -> assertThat(promise.status()).isEqualTo(PromiseStatus.PASS));
    return result;
  }
}
