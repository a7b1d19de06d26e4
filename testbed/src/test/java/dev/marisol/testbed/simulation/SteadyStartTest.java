package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.scenario.Prediction;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A run starts in the steady state, so the time of a fault does not change its result. */
@SlowSimulation
class SteadyStartTest {
  @TempDir Path outputDirectory;

  @Test
  void slowdownLosesAsLittleEarlyAsLate() throws Exception {
    String fault = "type: slowdown, target: store, factor: 5, duration: 5s";

    assertThat(countLostRequests(3, fault)).isCloseTo(countLostRequests(150, fault), within(10L));
  }

  /** The losses of two single runs differ by about 9% by chance, so several seeds are added up. */
  @ParameterizedTest
  @ValueSource(strings = {"lru", "frequency"})
  void coldCacheLosesAsMuchEarlyAsLate(String eviction) throws Exception {
    String fault = "type: restart, target: cache, duration: 5s";
    String cache = "cache={ttl: 1h, max_entries: 24000, eviction: " + eviction + "}";

    long earlyCount = 0;
    long lateCount = 0;
    for (int seed = 1; seed <= 5; seed++) {
      earlyCount += countLostRequests(3, fault, cache, "seed=" + seed);
      lateCount += countLostRequests(150, fault, cache, "seed=" + seed);
    }

    assertThat(earlyCount).isCloseTo(lateCount, withinPercentage(10));
  }

  @ParameterizedTest
  @ValueSource(strings = {"cache.ttl=30s", "cache={ttl: 1h, max_entries: 4000}"})
  void controlsLeaveTheStoreAsBusyBeforeTheTrigger(String cache) throws Exception {
    Scenario scenario =
        SmallScenarios.shrink(
            ScenarioDocument.load("steady"), cache, "store.capacity=25000", "recovery_window=1s");
    Figures off = simulateScenario(scenario, "off").periods().preTrigger();
    Figures on = simulateScenario(scenario, "on").periods().preTrigger();

    assertThat(on.get(Figure.STORE_UTILIZATION))
        .isCloseTo(off.get(Figure.STORE_UTILIZATION), within(0.02));
    assertThat(on.get(Figure.NEAR_CACHE_ENTRIES) / on.get(Figure.CACHE_ENTRIES))
        .isBetween(0.24, 0.25);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cache-1", "booking-0"})
  void stallsLeaveTheStoreAsBusyWithControlsAsWithout(String node) throws Exception {
    assertStoreEquallyBusyWithStalls(node);
  }

  @Test
  @ExpectedToFail(
      value = "Controls on skip the refreshes of expired entries while a stalled store catches up",
      withExceptions = AssertionError.class)
  void stallsOfTheStoreLeaveItAsBusyWithControlsAsWithout() throws Exception {
    assertStoreEquallyBusyWithStalls("store");
  }

  /** Stops {@code target} for a third of the time, as on a machine with much steal time. */
  private void assertStoreEquallyBusyWithStalls(String target) throws Exception {
    String pauses =
        IntStream.range(0, 40)
            .mapToObj(
                index ->
                    "{at: %dms, type: pause, target: %s, duration: %dms}"
                        .formatted(1000 + 270 * index, target, 40 + index % 5 * 25))
            .collect(Collectors.joining(", ", "faults=[", "]"));
    Scenario scenario =
        SmallScenarios.shrink(
            ScenarioDocument.load("steady"),
            "scale=0.2",
            "store.capacity=7000",
            "recovery_window=1s",
            "trigger={at: 12s, duration: 1s}",
            pauses);
    Figures off = simulateScenario(scenario, "off").periods().preTrigger();
    Figures on = simulateScenario(scenario, "on").periods().preTrigger();

    assertThat(on.get(Figure.STORE_UTILIZATION))
        .isCloseTo(off.get(Figure.STORE_UTILIZATION), within(0.02));
  }

  /** A preload that ignored the journeys in progress would give a hit ratio of about 60%. */
  @ParameterizedTest
  @ValueSource(strings = {"500ms", "{min: 2s, max: 10s}", "{min: 60s, max: 120s}"})
  void journeysHaveThePredictedHitRatioEarlyAndLate(String thinkTime) throws Exception {
    for (String triggerTime : List.of("3s", "70s")) {
      Scenario scenario =
          SmallScenarios.shrink(
              ScenarioDocument.load("steady"),
              "store.capacity=25000",
              "recovery_window=1s",
              "trigger={at: " + triggerTime + ", duration: 1s}",
              "populations=[{name: people, share: 1, journey: buy}]",
              "journeys.buy=[{request: availability, repeat: 20, think_time: %s}, {request: booking}]"
                  .formatted(thinkTime));

      assertThat(simulateScenario(scenario, "off").periods().preTrigger().get(Figure.HIT_RATIO))
          .isCloseTo(Prediction.of(scenario).hitRatio(), within(0.01));
    }
  }

  @Test
  @ExpectedToFail(
      value = "The preloaded read counts ignore that a journey repeats its key",
      withExceptions = AssertionError.class)
  void journeysMissAsOftenEarlyAsLateWithEvictionByFrequency() throws Exception {
    List<Double> missRatios = new ArrayList<>();
    for (String triggerTime : List.of("5s", "70s")) {
      Scenario scenario =
          SmallScenarios.shrink(
              ScenarioDocument.load("steady"),
              "store.capacity=25000",
              "recovery_window=1s",
              "cache={ttl: 1h, max_entries: 4000, eviction: frequency}",
              "trigger={at: " + triggerTime + ", duration: 1s}",
              "populations=[{name: people, share: 1, journey: buy}]",
              "journeys.buy=[{request: availability, repeat: 20, think_time: 500ms}, {request: booking}]");
      missRatios.add(
          1 - simulateScenario(scenario, "off").periods().preTrigger().get(Figure.HIT_RATIO));
    }

    assertThat(missRatios.get(0)).isCloseTo(missRatios.get(1), withinPercentage(10));
  }

  private RunResult simulateScenario(Scenario scenario, String controls) throws Exception {
    return SmallScenarios.simulateAndCheck(
        scenario,
        controls,
        Files.createTempDirectory(outputDirectory, "run"),
        SimulationHooks.NONE);
  }

  private long countLostRequests(int faultSeconds, String fault, String... assignments)
      throws Exception {
    List<String> all = new ArrayList<>(List.of(assignments));
    all.add("faults=[{at: " + faultSeconds + "s, " + fault + "}]");
    Scenario scenario =
        SmallScenarios.shrink(ScenarioDocument.load("steady"), all.toArray(String[]::new));
    return simulateScenario(scenario, "on").loss().lostRequests();
  }
}
