package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Figure;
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

@SlowSimulation
class RelapseTest {
  @Test
  void runLastsUntilEntriesThatWereRefilledAtALowerLoadExpire(@TempDir Path directory)
      throws Exception {
    String yaml =
        """
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 3, days: 100}
        workload: {train_skew: 0, day_skew: 0, rate_profile: [{at: 6s, rate: 400}, {at: 7s, rate: 4000}]}
        cache: {ttl: 18s}
        store: {capacity: 300}
        duration: 1s
        recovery_window: 2s
        faults: [{at: 3s, type: flush, target: cache}]
        """;

    RunResult result =
        SmallScenarios.simulateAndCheck(
            ScenarioDocument.parse(yaml, "test").resolve(), "off", directory, SimulationHooks.NONE);

    assertThat(result.verdict()).isIn(Verdict.COLLAPSED, Verdict.DEGRADED);
  }

  @Test
  void runLastsUntilEntriesWithALongTtlExpire() {
    Scenario scenario =
        ScenarioDocument.parse(
                "{cache: {ttl: 6m}, actions: [{at: 9s, type: throttle, admit: 0.1, duration: 9s}]}",
                "test")
            .resolve();

    assertThat(scenario.getMeasuredDuration(scenario.getTriggerEnd()))
        .isGreaterThan(scenario.cache().ttl());
  }

  @ParameterizedTest
  @CsvSource({"1h, 0.5, INVALID", "1h, 1.1, RECOVERED", "4s, 0.5, RECOVERED"})
  void isNotRecoveredBeforeARelapseThatTheRunDoesNotCover(
      String ttl, double factor, Verdict expected, @TempDir Path directory) throws Exception {
    RunResult result =
        simulateSmallChain(
            "workload: {rate: 200, booking_share: 0.1}\ncache: {ttl: %s}\n".formatted(ttl)
                + "faults: [{at: 3s, type: surge, factor: %s, duration: 1s}]".formatted(factor),
            directory);

    assertThat(result.verdict()).isEqualTo(expected);
    assertThat(result.invalidReasons()).allMatch(reason -> reason.contains("duration to 3614s"));
  }

  /** Each incident collapses only when the entries that were filled in its first seconds expire. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        workload.rate_profile=[{at: 3s, rate: 1}, {at: 12s, rate: 4000}]
        inventory.days=50
        store={capacity: 300, service_time: 60ms}""",
        """
        rider.retries=0
        faults.0={at: 3s, type: error, target: gateway, share: 0.9, duration: 4s}
        faults.1={at: 3s, type: flush, target: cache}""",
        """
        rider.retries=0
        inventory={trains: 300, days: 2}
        workload.day_skew=4
        store.capacity=230
        faults.0={at: 3s, type: release, day: 0, share: 0.08, duration: 5s}"""
      })
  void isNotRecoveredIfALongerRunRelapses(String assignments, @TempDir Path directory)
      throws Exception {
    ScenarioDocument document =
        ScenarioDocument.parse(
            """
            topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
            inventory: {trains: 3, days: 100}
            workload: {rate: 4000, booking_share: 0.002, train_skew: 0, day_skew: 0}
            cache: {ttl: 25s}
            store: {capacity: 300}
            duration: 1s
            recovery_window: 2s
            """,
            "test");
    for (String assignment : assignments.lines().toList()) {
      document = document.withAssignment(assignment);
    }

    RunResult result =
        SmallScenarios.simulateAndCheck(document.resolve(), "off", directory, SimulationHooks.NONE);

    assertThat(result.verdict()).isIn(Verdict.COLLAPSED, Verdict.DEGRADED);
  }

  /** The day's entries expire at about 28 s, which the chain survives, and at about 53 s. */
  @Test
  void isNotRecoveredIfTheSecondExpiryCollapsesTheChain(@TempDir Path directory) throws Exception {
    ScenarioDocument document =
        ScenarioDocument.parse(
            """
            topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
            inventory: {trains: 300, days: 2}
            workload: {rate: 4000, booking_share: 0.002, train_skew: 0, day_skew: 4}
            rider: {retries: 0}
            cache: {ttl: 25s}
            store: {capacity: 330}
            duration: 1s
            recovery_window: 2s
            faults: [{at: 3s, type: release, day: 0, share: 0.08, duration: 5s}]
            """,
            "test");

    assertThat(recoversWithoutControls(document, directory)).isFalse();
  }

  /** The tier shrinks from 8 nodes to 5, 4 and 3. Only the last step evicts too many keys. */
  @Test
  void isNotRecoveredIfALaterStepOfAnAutoscalerCollapsesTheChain(@TempDir Path directory)
      throws Exception {
    ScenarioDocument document =
        ScenarioDocument.parse(
            """
            topology: {gateways: 1, booking_nodes: 1, cache_nodes: 8, store_shards: 1, replicas: 1}
            inventory: {trains: 60, days: 20}
            workload: {rate: 1000, train_skew: 0, day_skew: 0}
            cache: {ttl: 8s, max_entries: 200}
            store: {capacity: 500}
            duration: 1s
            recovery_window: 2s
            trigger: {at: 3s, duration: 1s}
            autoscaler:
              cache: {target_utilization: 0.08, min_count: 1, max_count: 8, interval: 2s, start_delay: 1s, scale_in_delay: 14s}
            """,
            "test");

    RunResult result =
        SmallScenarios.simulateAndCheck(document.resolve(), "off", directory, SimulationHooks.NONE);

    assertThat(result.timeline().get(37).get(Figure.GOODPUT)).isGreaterThan(0.99);
    assertThat(result.verdict()).isIn(Verdict.COLLAPSED, Verdict.DEGRADED);
  }

  private static boolean recoversWithoutControls(ScenarioDocument document, Path parentDirectory)
      throws Exception {
    Path directory = Files.createTempDirectory(parentDirectory, "run");
    return SmallScenarios.simulateAndCheck(
                document.resolve(), "off", directory, SimulationHooks.NONE)
            .verdict()
        == Verdict.RECOVERED;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "workload: {rate_profile: [{at: 10s, rate: 5}, {at: 50s, rate: 42000}]}",
        "workload: {rate_profile: [{at: 10s, rate: 0}, {at: 11s, rate: 4000}, {at: 45s, rate: 42000}]}",
        "workload: {rate_profile: [{at: 10s, rate: 400}, {at: 30s, rate: 500}]}",
        "workload: {rate_profile: [{at: 9s, rate: 400}, {at: 10s, rate: 0}, {at: 50s, rate: 400}]}",
        "actions: [{at: 10s, type: restart, target: cache, duration: 1s}]",
        "actions: [{at: 10s, type: set_controls, controls: 'off'}]",
        "faults: [{at: 9s, type: flush, target: cache}, {at: 20s, type: kill, target: cache-0}]",
        "faults: [{at: 9s, type: flush, target: cache}, {at: 9s, type: error, target: booking, duration: 9s}]",
        "faults: [{at: 9s, type: flush, target: cache}, {at: 9s, type: surge, train: 0, share: 0.9, duration: 9s}]"
      })
  void coversOneTtlIfARefillCanBeEasierThanItsRepetition(String keys) {
    Scenario scenario = ScenarioDocument.parse("cache: {ttl: 2m}\n" + keys, "test").resolve();

    assertThat(scenario.getRelapseDelay()).hasSeconds(120);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "workload: {rate_profile: [{at: 10s, rate: 499}, {at: 30s, rate: 500}]}",
        "workload: {rate_profile: [{at: 9s, rate: 400}, {at: 10s, rate: 900}, {at: 20s, rate: 400}]}",
        "faults: [{at: 9s, type: pause, target: gateway, duration: 9s}]",
        "faults: [{at: 9s, type: release, day: 0, share: 0.3, duration: 9s}]",
        "faults: [{at: 9s, type: flush, target: cache}, {at: 20s, type: pause, target: store, duration: 1s}]"
      })
  void needsNoExtensionIfEveryRefillMetTheFinalConditions(String keys) {
    Scenario scenario = ScenarioDocument.parse("cache: {ttl: 1h}\n" + keys, "test").resolve();

    assertThat(scenario.getRelapseDelay()).isZero();
  }

  /** The expected delay is the longer wait of the autoscaler, one interval and one TTL. */
  @ParameterizedTest
  @CsvSource({"start_delay: 90s, 125", "scale_in_delay: 5m, 335"})
  void coversTheChangesThatAnAutoscalerHasPending(String key, long expectedSeconds) {
    String yaml = "autoscaler: {cache: {max_count: 20, %s}}".formatted(key);
    Scenario scenario = ScenarioDocument.parse(yaml, "test").resolve();

    assertThat(scenario.getRelapseDelay()).hasSeconds(expectedSeconds);
  }

  @Test
  void countsFromARiseThatFollowsAnExplicitTrigger() {
    String yaml =
        """
        trigger: {at: 10s, duration: 1s}
        workload: {rate_profile: [{at: 70s, rate: 400}, {at: 80s, rate: 4000}]}
        """;
    Scenario scenario = ScenarioDocument.parse(yaml, "test").resolve();

    assertThat(scenario.getMeasuredDuration(scenario.getTriggerEnd())).hasSeconds(80 + 30 + 10);
  }

  @Test
  void runLastsUntilRareBookingsCanBeJudged(@TempDir Path directory) throws Exception {
    RunResult result =
        simulateSmallChain(
            "workload: {rate: 50, booking_share: 0.004}\ntrigger: {at: 3s, duration: 1s}",
            directory);

    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(result.loss().bookingCount()).isGreaterThanOrEqualTo(10);
  }

  private static RunResult simulateSmallChain(String keys, Path directory) throws Exception {
    String yaml =
        """
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 3, days: 100}
        duration: 1s
        recovery_window: 2s
        """;
    return SmallScenarios.simulateAndCheck(
        ScenarioDocument.parse(yaml + keys, "test").resolve(),
        "on",
        directory,
        SimulationHooks.NONE);
  }
}
