package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@SlowSimulation
class FeedRelayTest {

  @TempDir Path outputDirectory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          4 | on                    | type: partition, target: cache, from: store
          4 | on                    | type: pause, target: [booking-0, booking-1, cache-199]
          4 | on                    | type: restart, target: [booking-0, cache-198, cache-199]
          8 | on-without-near-cache | type: partition, target: cache, from: store
          8 | on-without-near-cache | type: pause, target: [booking-0, booking-1, cache-199]
          8 | on-without-near-cache | type: partition, target: [cache, booking-0, booking-1], from: store
          8 | on-without-near-cache | type: restart, target: [booking-0, cache-198, cache-199]
          """)
  void cacheTierStaysFreshWhileOneRelayOrSpareReachesTheStore(
      int bookingNodeCount, String controls, String fault) throws Exception {
    RunResult result = simulateFault(bookingNodeCount, controls, 200, fault);

    assertThat(result.loss().lostRequests()).isZero();
    assertThat(result.getPromise(Promise.STALENESS).status()).isEqualTo(PromiseStatus.PASS);
    assertThat(result.timeline().subList(2, 9))
        .allSatisfy(second -> assertThat(second.get(Figure.HIT_RATIO)).isGreaterThan(0.88));
  }

  @ParameterizedTest
  @CsvSource({"4, on", "8, on-without-near-cache"})
  void smallChainSurvivesTheLossOfEveryRelay(int bookingNodeCount, String controls)
      throws Exception {
    RunResult result =
        simulateFault(
            bookingNodeCount,
            controls,
            16,
            "type: restart, target: [booking-0, booking-1, cache-14, cache-15]");

    assertThat(result.timeline().subList(4, 9))
        .allSatisfy(second -> assertThat(second.get(Figure.HIT_RATIO)).isGreaterThan(0.85));
  }

  @ParameterizedTest
  @CsvSource({"4, on", "8, on-without-near-cache"})
  void shardGetsAtMost150PollsASecondEvenWhenEveryFeedLags(int bookingNodeCount, String controls)
      throws Exception {
    RunResult result =
        simulateFault(
            bookingNodeCount, controls, 200, "type: delay, target: store, latency: 200ms");

    assertThat(result.timeline().subList(1, 12))
        .allSatisfy(second -> assertThat(second.get(Figure.FEED_POLL_RATE)).isBetween(10.0, 150.0));
  }

  /**
   * The relays restart in turn during the partition, and then retain none of the sales that follow
   * the gateway's version. While its feed lags, the gateway forwards more reads.
   */
  @Test
  void gatewayCatchesUpWhenNoRelayRetainsItsVersion() throws Exception {
    String scenario =
        """
        duration: 1s
        recovery_window: 10s
        topology: {gateways: 2, booking_nodes: 1, cache_nodes: 1, store_shards: 1}
        inventory: {trains: 400, days: 20, seats: 4000}
        booking: {capacity: 4000}
        workload: {rate: 3000, booking_share: 0.1}
        store: {capacity: 20000}
        faults:
          - {at: 3s, type: partition, target: gateway-0, from: [booking, cache], duration: 10s}
          - {at: 8s, type: restart, target: booking-0, duration: 1ms}
          - {at: 10s, type: restart, target: cache-0, duration: 1ms}
        """;

    List<Figures> timeline =
        CheckedSimulation.runAndCheck(scenario, "on", SimulationHooks.NONE, outputDirectory)
            .timeline();

    assertThat(timeline.get(22).get(Figure.BOOKING_UTILIZATION))
        .isLessThan(1.15 * timeline.get(2).get(Figure.BOOKING_UTILIZATION));
  }

  private RunResult simulateFault(
      int bookingNodeCount, String controls, int cacheNodeCount, String fault) throws Exception {
    String scenario =
        """
      scale: 0.04
      duration: 1s
      recovery_window: 1s
      topology: {gateways: 1, booking_nodes: %d, cache_nodes: %d, store_shards: 1}
      store: {capacity: 10000}
      faults: [%s]
      """
            .formatted(bookingNodeCount, cacheNodeCount, "{at: 2s, duration: 6s, " + fault + "}");
    return CheckedSimulation.runAndCheck(scenario, controls, SimulationHooks.NONE, outputDirectory);
  }
}
