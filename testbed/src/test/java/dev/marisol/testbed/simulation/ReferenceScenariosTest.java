package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The verdicts of the shipped reference scenarios, at a small scale. */
@SlowSimulation
class ReferenceScenariosTest {
  @TempDir Path runDirectory;

  private RunResult simulateScenario(String name, String controls, String... assignments)
      throws Exception {
    Scenario scenario = SmallScenarios.shrink(ScenarioDocument.load(name), assignments);
    return SmallScenarios.simulateAndCheck(scenario, controls, runDirectory, SimulationHooks.NONE);
  }

  private static void assertEveryPromisePasses(RunResult result) {
    assertThat(result.verdict()).as("%s", result.invalidReasons()).isEqualTo(Verdict.RECOVERED);
    for (Promise promise : Promise.values()) {
      assertPromise(result, promise, PromiseStatus.PASS);
    }
  }

  private static void assertPromise(RunResult result, Promise promise, PromiseStatus expected) {
    assertThat(result.getPromise(promise).status())
        .as("%s: %s", promise, result.getPromise(promise))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "steady",
        "cache-restart",
        "store-slowdown",
        "surge",
        "cold-cache",
        "bookings-overload"
      })
  void recoversAndKeepsEveryPromiseWithControlsOn(String name) throws Exception {
    assertEveryPromisePasses(simulateScenario(name, "on"));
  }

  /** The window starts at the flush, where that of {@code cold-cache} starts 6 s later. */
  @Test
  void coldStartKeepsEveryPromiseWithControlsOn() throws Exception {
    assertEveryPromisePasses(simulateScenario("cold-start", "on", "recovery_window=14s"));
  }

  @Test
  void emptiedAlignedCacheNodeCollapsesTheChainOnlyWithoutControls() throws Exception {
    String[] assignments = {"scale=0.16", "topology.store_shards=4", "faults.0.at=5s"};
    assertEveryPromisePasses(simulateScenario("cache-flush", "on", assignments));
    Scenario scenario = SmallScenarios.shrink(ScenarioDocument.load("cache-flush"), assignments);
    Path offDirectory = Files.createDirectory(runDirectory.resolve("off"));
    assertThat(
            SmallScenarios.simulateAndCheck(scenario, "off", offDirectory, SimulationHooks.NONE)
                .verdict())
        .isEqualTo(Verdict.COLLAPSED);
  }

  @Test
  void leaderFailoverKeepsEveryPromiseWithControlsOn() throws Exception {
    assertEveryPromisePasses(
        simulateScenario("leader-failover", "on", "scale=0.08", "topology.store_shards=2"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"45ms", "60ms", "120ms"})
  void losesNothingWhenTheCacheTierPausesBriefly(String duration) throws Exception {
    RunResult result =
        simulateScenario(
            "steady",
            "on",
            "scale=0.2",
            "recovery_window=1s",
            "faults=[{at: 10s, type: pause, target: cache, duration: " + duration + "}]");
    assertThat(result.loss().lostRequests()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "steady, RECOVERED, PASS",
    "cache-restart, COLLAPSED, PASS",
    "store-slowdown, COLLAPSED, PASS",
    "surge, COLLAPSED, PASS",
    "cold-cache, COLLAPSED, PASS",
    "bookings-overload, COLLAPSED, FAIL",
    "retry-storm, COLLAPSED, FAIL"
  })
  void staysSafeWithControlsOff(String name, Verdict verdict, PromiseStatus amplification)
      throws Exception {
    RunResult result = simulateScenario(name, "off");
    assertThat(result.verdict()).as("%s", result.invalidReasons()).isEqualTo(verdict);
    assertPromise(result, Promise.AMPLIFICATION, amplification);
    for (Promise promise : Promise.values()) {
      if (promise.isSafety()) {
        assertPromise(result, promise, PromiseStatus.PASS);
      }
    }
  }
}
