package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test changes a chain of 4 nodes a tier, at 2,250 requests/s and with a busy store. */
@SlowSimulation
class ScalingTest {
  private static final String CHAIN =
      """
      scale: 0.05
      duration: 1s
      recovery_window: 2s
      trigger: {at: 3s, duration: 1s}
      topology: {gateways: 4, booking_nodes: 4, cache_nodes: 4, store_shards: 1}
      """;
  private static final String ROOMY_TIERS =
      """
      gateway: {capacity: 160000}
      booking: {capacity: 160000}
      cache: {capacity: 160000}
      """;

  private static volatile double unchangedLoad;

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "gateway, 8, GATEWAY_NODE_COUNT",
    "gateway, 2, GATEWAY_NODE_COUNT",
    "booking, 8, BOOKING_NODE_COUNT",
    "booking, 2, BOOKING_NODE_COUNT",
    "cache, 8, CACHE_NODE_COUNT",
    "cache, 2, CACHE_NODE_COUNT"
  })
  void doublingOrHalvingLosesNothingAndAddsNoStoreLoad(String tier, int count, Figure nodeCount)
      throws Exception {
    RunResult result = simulate("on", ROOMY_TIERS + formatScale(tier, count));

    assertNoLoss(result);
    assertThat(listValues(result, nodeCount)).startsWith(4.0).endsWith((double) count);
    assertNoFurtherStoreLoad(result);
  }

  @ParameterizedTest
  @CsvSource({
    "gateway, GATEWAY_NODE_COUNT",
    "booking, BOOKING_NODE_COUNT",
    "cache, CACHE_NODE_COUNT"
  })
  void drainingEachNodeInTurnLosesNothing(String tier, Figure nodeCount) throws Exception {
    String faults =
        IntStream.range(0, 4)
            .mapToObj(
                index ->
                    "{at: %ds, type: drain, target: %s-%d, duration: 4s}"
                        .formatted(3 + 5 * index, tier, index))
            .collect(Collectors.joining(", ", "faults: [", "]"));

    RunResult result = simulate("on", ROOMY_TIERS + faults);

    assertNoLoss(result);
    assertThat(listValues(result, nodeCount)).contains(3.0).endsWith(4.0);
    assertNoFurtherStoreLoad(result);
  }

  @Test
  void lastNodeOfATierIsDrainedOnlyAfterAnotherHasReturned() throws Exception {
    RunResult result =
        simulate(
            "on",
            """
            faults:
              - {at: 3s, type: drain, target: [booking-0, booking-1], duration: 2s}
              - {at: 3s, type: drain, target: [booking-2, booking-3], duration: 2s}
            """);

    assertNoLoss(result);
  }

  /** A node that takes over keys fills its larger near cache mostly with its own keys. */
  @Test
  void nearCachesReturnToTheirQuotaAfterOverlappingDrains() throws Exception {
    RunResult result =
        simulate(
            "on",
            """
            faults:
              - {at: 3s, type: drain, target: cache-0, duration: 6s}
              - {at: 4s, type: drain, target: booking-1, duration: 12s}
              - {at: 6s, type: drain, target: booking-2, duration: 10s}
            """);

    List<Double> nearCounts = listValues(result, Figure.NEAR_CACHE_ENTRIES);
    assertThat(nearCounts.get(nearCounts.size() - 1))
        .isBetween(0.9 * nearCounts.get(1), 1.02 * nearCounts.get(1));
  }

  @Test
  void coldCacheNodesCollapseAChainWithoutControls() throws Exception {
    assertThat(simulate("off", formatScale("cache", 8)).verdict()).isEqualTo(Verdict.COLLAPSED);
  }

  @Test
  void capacityFollowsTheNodeCount() throws Exception {
    RunResult result = simulate("on", "booking: {capacity: 90000}\n" + formatScale("booking", 8));

    assertThat(result.timeline().get(2).get(Figure.BOOKING_UTILIZATION))
        .isCloseTo(2 * result.periods().last().get(Figure.BOOKING_UTILIZATION), within(0.05));
  }

  @Test
  void leastLossCountsOnlyTheNodesThatArePresent() throws Exception {
    String chain = "gateway: {capacity: 60000}\n";

    RunResult halved = simulate("on", chain + formatScale("gateway", 2));
    RunResult notYetDoubled =
        simulate(
            "on",
            chain
                + "faults: [{at: 3s, type: surge, factor: 2, duration: 8s}]\n"
                + formatScale("gateway", 8).replace("3s", "12s"));

    for (RunResult result : List.of(halved, notYetDoubled)) {
      assertThat(Objects.requireNonNull(result.minLoss()).lostRequests())
          .isBetween(result.loss().lostRequests() / 2, result.loss().lostRequests());
    }
  }

  @ParameterizedTest
  @CsvSource({"2, , FAIL", "2, gateway-0, FAIL", "3, gateway-0, NOT_APPLICABLE"})
  void onlyAKillExcusesALackOfCapacity(int count, String killedNode, PromiseStatus expected)
      throws Exception {
    String faults =
        killedNode == null
            ? ""
            : "faults: [{at: 5s, type: kill, target: %s}]\n".formatted(killedNode);

    RunResult result =
        simulate("on", "gateway: {capacity: 70000}\n" + faults + formatScale("gateway", count));

    assertThat(result.getPromise(Promise.RECOVERY).status()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "type: pause, target: gateway-5, duration: 1s",
        "type: restart, target: [gateway-0, gateway-5], duration: 1s"
      })
  void faultOnANodeThatWasNeverAddedMakesTheRunInvalid(String keys) throws Exception {
    RunResult result =
        simulate(
            "on", "autoscaler: {gateway: {max_count: 6}}\nfaults: [{at: 3s, %s}]".formatted(keys));

    assertThat(result.invalidReasons())
        .singleElement()
        .asString()
        .contains("gateway-5 had no process");
  }

  /** The paused nodes get new memberships late, and serve old entries when they resume. */
  @Test
  void pausedAndRestartedNodesDelayNoChangeAndServeNothingStale() throws Exception {
    RunResult result =
        simulate(
            "on",
            """
            workload: {booking_share: 0.03}
            faults:
              - {at: 3s, type: pause, target: [booking-0, cache-0], duration: 12s}
              - {at: 4s, type: restart, target: [booking-1, gateway-1], duration: 2s}
            """
                + formatScale("cache", 7));

    assertThat(result.actions().get(0).endNanos()).isLessThan(9_000_000_000L);
    assertThat(result.getPromise(Promise.STALENESS).status()).isEqualTo(PromiseStatus.PASS);
    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
  }

  @Test
  void autoscalerAddsNodesAfterItsStartDelayAndRemovesThemAfterTheLoad() throws Exception {
    RunResult result =
        simulate(
            "on",
            """
            gateway: {capacity: 90000}
            store: {capacity: 10000}
            faults:
              - {at: 4s, type: surge, factor: 1.5, duration: 12s}
              - {at: 16s, type: surge, factor: 1.001, duration: 4s}
            autoscaler:
              gateway: {target_utilization: 0.52, max_count: 12, start_delay: 4s, interval: 2s, scale_in_delay: 6s}
            """);

    List<Double> counts = listValues(result, Figure.GATEWAY_NODE_COUNT);
    assertThat(counts.subList(0, 9)).containsOnly(4.0);
    assertThat(counts.subList(10, 22)).containsOnly(6.0);
    assertThat(counts).endsWith(4.0);
    assertNoLoss(result);
  }

  @ParameterizedTest
  @CsvSource({
    "autoscaler-rescue, RECOVERED, COLLAPSED",
    "autoscaler-collapse, COLLAPSED, RECOVERED"
  })
  void autoscalerDecidesTheVerdictOfItsShippedScenario(
      String name, Verdict expected, Verdict expectedWithout) throws Exception {
    ScenarioDocument with = ScenarioDocument.load(name).withAssignment("duration=1s");
    List<Verdict> verdicts = new ArrayList<>();
    for (ScenarioDocument document : List.of(with, with.withAssignment("autoscaler={}"))) {
      verdicts.add(
          CheckedSimulation.runAndCheck(
                  document.resolve().yaml(), "off", SimulationHooks.NONE, directory)
              .verdict());
    }

    assertThat(verdicts).containsExactly(expected, expectedWithout);
  }

  private RunResult simulate(String controls, String keys) throws Exception {
    return CheckedSimulation.runAndCheck(CHAIN + keys, controls, SimulationHooks.NONE, directory);
  }

  private static String formatScale(String tier, int count) {
    return "actions: [{at: 3s, type: scale, target: %s, count: %d}]".formatted(tier, count);
  }

  private static List<Double> listValues(RunResult result, Figure figure) {
    return result.timeline().stream().map(second -> second.get(figure)).toList();
  }

  private static void assertNoLoss(RunResult result) {
    assertThat(result.loss().lostRequests()).isZero();
    assertThat(result.promises().values())
        .allSatisfy(promise -> assertThat(promise.status()).isEqualTo(PromiseStatus.PASS));
  }

  /** Without the copies of moved entries, the store's load rises by a tenth or more. */
  private void assertNoFurtherStoreLoad(RunResult result) throws Exception {
    if (unchangedLoad == 0) {
      unchangedLoad = sumStoreLoad(simulate("on", ROOMY_TIERS));
    }
    assertThat(sumStoreLoad(result)).isLessThan(1.04 * unchangedLoad);
  }

  private static double sumStoreLoad(RunResult result) {
    return listValues(result, Figure.STORE_ATTEMPT_RATE).subList(3, 10).stream()
        .mapToDouble(rate -> rate)
        .sum();
  }
}
