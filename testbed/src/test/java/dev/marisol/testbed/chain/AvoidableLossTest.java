package dev.marisol.testbed.chain;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues in which controls on lose requests that could be answered. */
@SlowSimulation
class AvoidableLossTest {
  @TempDir Path outputDirectory;

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void burstThatEndsBeforeItsQueueReachesTheTimeoutIsServed() throws Exception {
    assertLossWithinBaseline(
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 500}
        gateway: {capacity: 1000}
        faults:
          - {at: 5s, type: surge, factor: 3.9, duration: 1s}
        """);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void randomFailuresOfMostCallsAreRetried() throws Exception {
    assertLossWithinBaseline(
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 500}
        faults:
          - {at: 5s, type: error, target: booking, share: 0.75, duration: 5s}
        """);
  }

  @Test
  void gatewaysWithOverHalfOfTheCpuThatTheyNeedServeAThirdOfTheLoad() throws Exception {
    RunResult result =
        simulateChain(
            "on",
            """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 2100}
        faults:
          - {at: 5s, type: cpu_limit, target: gateway, cpu: 0.03, duration: 5s}
        """);

    assertThat(result.periods().duringTrigger().get(Figure.GOODPUT)).isGreaterThan(0.33);
  }

  @Test
  void leaderOutOfCpuIsReplacedBeforeBookingsAreLost() throws Exception {
    // The loss depends on the seed, and one of them can pass by chance.
    for (int seed = 1; seed <= 4; seed++) {
      RunResult result =
          simulateChain(
              "on",
              """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 3}
        inventory: {trains: 50, days: 20}
        workload: {rate: 2000, booking_share: 0.5}
        faults:
          - {at: 5s, type: cpu_limit, target: store-0-leader, cpu: 0.05, duration: 8s}
        seed: %d
        """
                  .formatted(seed));

      assertThat(result.loss().lostBookings()).isLessThan(50);
    }
  }

  /** The limit is 90% of the 2,400 bookings that arrive during the fault. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void replicasOutOfCpuKeepCommittingBookings() throws Exception {
    RunResult result =
        simulateChain(
            "on",
            """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 3}
        inventory: {trains: 50, days: 20}
        workload: {rate: 600, booking_share: 0.5}
        faults:
          - {at: 5s, type: cpu_limit, target: store, cpu: 0.02, duration: 8s}
        """);

    assertThat(result.loss().lostBookings()).isLessThan(2160);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void outageShorterThanTheTimeoutLosesNoBooking() throws Exception {
    RunResult result =
        simulateChain(
            "on",
            """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 500, booking_share: 0.5}
        rider: {timeout: 7.2s}
        gateway: {timeout: 3.6s}
        booking: {timeout: 1.8s}
        store: {capacity: 400}
        faults:
          - {at: 5s, type: partition, target: gateway, from: booking, duration: 4.9s}
        """);

    assertThat(result.loss().lostBookings()).isZero();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void uncooperativeRidersOfAPausedGatewayAreServedByTheOther() throws Exception {
    RunResult result =
        simulateChain(
            "on",
            """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 500}
        rider: {cooperative: false}
        faults:
          - {at: 5s, type: pause, target: gateway-0, duration: 5s}
        """);

    assertThat(result.periods().duringTrigger().get(Figure.GOODPUT)).isGreaterThan(0.9);
  }

  /** The limit of 0.2.0, whose riders shared their ejections. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void ridersWithoutRetriesAvoidAFailingGateway() throws Exception {
    RunResult result =
        simulateChain(
            "on",
            """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 500}
        rider: {retries: 0}
        faults:
          - {at: 5s, type: error, target: gateway-0, duration: 5s}
        """);

    assertThat(result.periods().duringTrigger().get(Figure.GOODPUT)).isGreaterThan(0.97);
  }

  /** The limit of 0.2.0, whose riders shared a retry budget. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void outageOfEveryRequestLittleMoreThanDoublesTheAttempts() throws Exception {
    RunResult result =
        simulateChain(
            "on",
            """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 500}
        faults:
          - {at: 5s, type: error, target: booking, duration: 8s}
        """);

    assertThat((double) (result.loss().attemptCount() - result.loss().requestCount()))
        .isLessThan(1.6 * (double) result.loss().lostRequests());
  }

  /** One second of the slowed shard would fill all 50 keys, and so answer every read. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void popularKeysAreFilledWhileBookingsAloneOverloadTheirShard() throws Exception {
    RunResult result =
        simulateChain(
            "on",
            """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 10, days: 5}
        workload: {rate: 1000, booking_share: 0.1}
        store: {capacity: 400}
        faults:
          - {at: 5s, type: slowdown, target: store, factor: 8, duration: 10s}
          - {at: 7s, type: flush, target: [gateway, cache, booking]}
        """);

    assertThat(result.periods().duringTrigger().get(Figure.GOODPUT)).isGreaterThan(0.6);
  }

  /**
   * The first second reads about 790 distinct keys, and the store can load 400 within their
   * timeout.
   */
  @Test
  void leastPossibleLossCountsTheRefillOfEmptiedCaches() throws Exception {
    RunResult result =
        simulateChain(
            "on",
            """
        duration: 1s
        recovery_window: 15s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 100, days: 20}
        workload: {rate: 1000, booking_share: 0, train_skew: 0, day_skew: 0}
        store: {capacity: 200}
        faults:
          - {at: 5s, type: flush, target: [gateway, cache, booking]}
        """);

    assertThat(requireNonNull(result.minLoss()).lostRequests()).isPositive();
  }

  @Test
  void slowLinkAfterARiseInTheRateLosesNoBooking() throws Exception {
    RunResult result =
        simulateChain(
            "on",
            """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1}
        inventory: {trains: 200, days: 20}
        workload: {rate: 20, booking_share: 1}
        store: {capacity: 5000}
        faults:
          - {at: 20s, type: surge, factor: 30, duration: 15s}
          - {at: 24s, type: delay, target: gateway, latency: 120ms, duration: 8s}
        """);
    assertThat(result.loss().lostBookings()).isZero();
  }

  /** The gateway needs 0.1 cores before the fault, if it forwards every read. */
  @Test
  void uniformLatencyOnABusyGatewayLosesNoMoreThanWithoutControls() throws Exception {
    assertLossWithinBaseline(
        "on-without-edge-cache",
        """
        duration: 1s
        recovery_window: 10s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 3900}
        gateway: {cpu: 0.125}
        faults:
          - {at: 3s, type: delay, target: gateway, latency: 260ms, duration: 4s}
        """);
  }

  /** Applies the tolerance of {@code marisol search}. */
  private void assertLossWithinBaseline(String yaml) throws Exception {
    assertLossWithinBaseline("on", yaml);
  }

  private void assertLossWithinBaseline(String controls, String yaml) throws Exception {
    assertThat((double) simulateChain(controls, yaml).loss().lostRequests())
        .isLessThanOrEqualTo(1.1 * simulateChain("off", yaml).loss().lostRequests() + 50);
  }

  /** Throws no {@link AssertionError}, so that another defect cannot pass as the expected one. */
  private RunResult simulateChain(String controls, String yaml) throws Exception {
    RunResult result =
        CheckedSimulation.runAndCheck(yaml, controls, SimulationHooks.NONE, outputDirectory);
    if (result.verdict() != Verdict.RECOVERED || result.violatesSafety()) {
      throw new IllegalStateException(
          "controls %s: verdict %s, promises %s"
              .formatted(controls, result.verdict(), result.promises()));
    }
    return result;
  }
}
