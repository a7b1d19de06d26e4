package dev.marisol.testbed.chain;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@SlowSimulation
class EdgeCacheTest {
  private static final String WITHOUT_EDGE_CACHE = "on-without-edge-cache";
  private static final String CHAIN =
      """
      scale: 0.05
      duration: 1s
      recovery_window: 2s
      topology: {gateways: 2, booking_nodes: 4, cache_nodes: 2, store_shards: 1, replicas: 1}
      """;

  @TempDir Path outputDirectory;

  /** The booking tier is 64% busy, but the hot key can use only 8 of its 32 nodes. */
  @Test
  void oneKeyWithNearlyHalfOfAllReadsLosesNothing() throws Exception {
    String keys =
        """
        topology: {gateways: 2, booking_nodes: 32, cache_nodes: 2, store_shards: 1, replicas: 1}
        booking: {capacity: 70000}
        inventory: {seats: 5000}
        faults: [{at: 2s, type: surge, train: 3, share: 0.45, duration: 4s}]
        """;
    String yaml = CHAIN.replaceAll("topology.*\n", "") + keys;

    assertThat(simulate(yaml, WITHOUT_EDGE_CACHE).loss().lostRequests()).isGreaterThan(200);
    assertThat(simulate(yaml, "on").loss().lostRequests()).isZero();
  }

  /** Booking nodes have no counts for the keys of the edge caches, but must load those first. */
  @Test
  void losesNoMoreThanWithoutItWhenEveryCacheIsEmptied() throws Exception {
    String yaml =
        CHAIN.replace("recovery_window: 2s", "recovery_window: 20s")
            + "faults: [{at: 2s, type: flush, target: [gateway, booking, cache]}]";

    assertThat((double) simulate(yaml, "on").loss().lostRequests())
        .isLessThan(1.05 * (double) simulate(yaml, WITHOUT_EDGE_CACHE).loss().lostRequests());
  }

  /** The first tier holds all 8,400 keys, and the second evicts at 4,500. */
  @ParameterizedTest
  @CsvSource({"'{max_entries: 200000}', 840", "'{max_entries: 45000, ttl: 1h}', 90"})
  void keepsItsBudgetAndLeavesTheStoreAndTheNearCacheAsTheyWere(String cache, int maxEntryCount)
      throws Exception {
    String yaml = CHAIN.replace("duration: 1s", "duration: 15s") + "cache: " + cache;
    Figures without = simulate(yaml, WITHOUT_EDGE_CACHE).periods().preTrigger();
    Figures with = simulate(yaml, "on").periods().preTrigger();

    assertThat(without.get(Figure.EDGE_CACHE_ENTRIES)).isZero();
    assertThat(with.get(Figure.EDGE_CACHE_ENTRIES)).isEqualTo(maxEntryCount);
    assertThat(with.get(Figure.NEAR_CACHE_ENTRIES))
        .isCloseTo(without.get(Figure.NEAR_CACHE_ENTRIES), within(10.0));
    assertThat(with.get(Figure.STORE_UTILIZATION))
        .isCloseTo(without.get(Figure.STORE_UTILIZATION), within(0.02));
  }

  /** A cache node relays the feed, which keeps the entries fresh for longer than the bound. */
  @Test
  void answersMostReadsWhileEveryBookingNodeIsPaused() throws Exception {
    RunResult result =
        simulate(
            CHAIN
                + """
                cache: {max_entries: 200000}
                faults: [{at: 2s, type: pause, target: booking, duration: 5s}]
                """,
            "on");

    assertThat(result.timeline().get(5).get(Figure.GOODPUT)).isGreaterThan(0.5);
    assertThat(result.getPromise(Promise.STALENESS).status()).isEqualTo(PromiseStatus.PASS);
    assertThat(requireNonNull(result.minLoss()).lostRequests())
        .isBetween(1L, result.loss().lostRequests());
  }

  /** The other gateway keeps selling seats of the keys that the first one holds. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "type: partition, target: gateway-0, from: [booking, cache]",
        "type: pause, target: gateway-0",
        "type: delay, target: gateway-0, latency: 450ms"
      })
  void servesNoStaleEntryWhileItsFeedLags(String fault) throws Exception {
    RunResult result =
        simulate(
            CHAIN
                + """
                workload: {rate: 20000, booking_share: 0.1}
                rider: {timeout: 6s}
                faults: [{at: 2s, %s, duration: 4s}]
                """
                    .formatted(fault),
            "on");

    assertThat(result.getPromise(Promise.STALENESS).status()).isEqualTo(PromiseStatus.PASS);
  }

  @Test
  void parametersThatItReplacedHaveNoEffect() throws Exception {
    Figures figures =
        simulate(
                CHAIN
                    + "control_parameters: {near_cache.gateway_share: 0.4, failover.gateway_cache: true}",
                WITHOUT_EDGE_CACHE)
            .timeline()
            .get(0);

    assertThat(figures.get(Figure.EDGE_CACHE_ENTRIES)).isZero();
    assertThat(figures.get(Figure.NEAR_CACHE_ENTRIES) / figures.get(Figure.CACHE_ENTRIES))
        .isCloseTo(0.25, within(0.01));
  }

  private RunResult simulate(String yaml, String controls) throws Exception {
    return CheckedSimulation.runAndCheck(yaml, controls, SimulationHooks.NONE, outputDirectory);
  }
}
