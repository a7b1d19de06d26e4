package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Failures that an estimate or the extra traffic of a control could sustain. */
@SlowSimulation
class ControlFeedbackTest {
  private static final String CHAIN =
      """
      scale: 1
      duration: 1s
      """;
  private static final String ONE_SHARD =
      "topology: {gateways: 2, booking_nodes: 1, cache_nodes: 1, store_shards: 1}\n";

  @TempDir Path outputDirectory;

  @Test
  void costlyBookingsAreAdmittedAgainAfterASlowdown() throws Exception {
    RunResult result =
        simulateChain(
            ONE_SHARD
                + """
        workload: {rate: 1200, booking_share: 0.42, train_skew: 0.3, day_skew: 0.3}
        rider: {timeout: 200ms, cooperative: false}
        store: {capacity: 5000, service_time: 20ms, booking_cost: 5}
        faults: [{at: 10s, type: slowdown, target: store, factor: 30, duration: 1s}]
        """);

    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
  }

  @Test
  void hedgedBookingsLeaveRoomForARefill() throws Exception {
    RunResult result =
        simulateChain(
            ONE_SHARD
                + """
        inventory: {trains: 300, days: 30}
        workload: {rate: 1000, booking_share: 0.354, train_skew: 0.3, day_skew: 0.3}
        rider: {timeout: 250ms}
        cache: {ttl: 300s}
        store: {capacity: 1000, service_time: 20ms, booking_cost: 2}
        faults: [{at: 10s, type: flush, target: [cache, booking]}]
        """,
            60);

    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
  }

  @Test
  void hedgedBookingsDisplaceNoFirstAttempt() throws Exception {
    String yaml =
        CHAIN
            + ONE_SHARD
            + """
            recovery_window: 10s
            workload: {rate: 300, booking_share: 0.5}
            rider: {timeout: 250ms}
            store: {capacity: 1000, service_time: 20ms, booking_cost: 4}
            """;

    RunResult result =
        CheckedSimulation.runAndCheck(yaml, "on", SimulationHooks.NONE, outputDirectory);

    assertThat(result.loss().lostRequests()).isZero();
  }

  @Test
  void bookingsGetTheShardInALastingOverload() throws Exception {
    RunResult result =
        simulateChain(
            ONE_SHARD
                + """
        workload: {rate: 380, booking_share: 0.68, train_skew: 0, day_skew: 0}
        cache: {max_entries: 1}
        store: {capacity: 1000}
        faults: [{at: 3s, type: surge, factor: 5, duration: 20s}]
        """);

    // The surge has 5,840 bookings more than the shard can serve.
    assertThat(result.loss().lostBookings()).isLessThan(7000);
  }

  @Test
  void pollsOfLaggingFeedsLeaveRoomForQueries() throws Exception {
    RunResult result =
        simulateChain(
            """
        topology: {gateways: 1, booking_nodes: 4, cache_nodes: 4, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 1}
        workload: {rate: 60, booking_share: 0.5}
        store: {capacity: 200, poll_cost: 5}
        faults: [{at: 5s, type: pause, target: store, duration: 2s}]
        """);

    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
  }

  @Test
  void readsWaitForCpuNoLongerThanMaxStaleness() throws Exception {
    RunResult result =
        simulateChain(
            """
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 3500, booking_share: 0.005}
        rider: {timeout: 10s}
        gateway: {cpu: 0.13}
        store: {capacity: 1000}
        faults: [{at: 10s, type: surge, factor: 3, duration: 5s}]
        """);

    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
  }

  @Test
  void nearCacheRefillsBesideACacheTierThatNeverMisses() throws Exception {
    RunResult result =
        simulateChain(
            ONE_SHARD
                + """
        inventory: {trains: 100, days: 1}
        workload: {rate: 500, booking_share: 0}
        cache: {ttl: 24h}
        faults: [{at: 2s, type: flush, target: booking}]
        """);

    assertThat(result.timeline().get(8).get(Figure.NEAR_CACHE_ENTRIES)).isEqualTo(25);
  }

  private RunResult simulateChain(String yaml) throws Exception {
    return simulateChain(yaml, 10);
  }

  private RunResult simulateChain(String yaml, int recoveryWindowSeconds) throws Exception {
    return CheckedSimulation.runAndCheck(
        CHAIN + "recovery_window: " + recoveryWindowSeconds + "s\n" + yaml,
        "on",
        SimulationHooks.NONE,
        outputDirectory);
  }
}
