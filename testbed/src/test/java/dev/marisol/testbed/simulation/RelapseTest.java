package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @ParameterizedTest
  @CsvSource({"1s, 100, false", "30s, 499, false", "30s, 400, true"})
  void expectsARelapseOnlyIfTheLoadRisesAfterAFault(
      String riseTime, int lowRate, boolean expected) {
    String yaml =
        """
        workload: {rate_profile: [{at: 0s, rate: %d}, {at: %s, rate: 500}]}
        faults: [{at: 10s, type: flush, target: cache}]
        """
            .formatted(lowRate, riseTime);

    assertThat(ScenarioDocument.parse(yaml, "test").resolve().getRelapseDelay().isZero())
        .isNotEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"10s, 120", "40s, 0"})
  void expectsARelapseOnlyIfTheLoadRisesAfterARestartAction(String at, long expectedSeconds) {
    String yaml =
        """
        cache: {ttl: 2m}
        workload: {rate_profile: [{at: 30s, rate: 400}, {at: 35s, rate: 4000}]}
        actions: [{at: %s, type: restart, target: cache, duration: 1s}]
        """
            .formatted(at);

    assertThat(ScenarioDocument.parse(yaml, "test").resolve().getRelapseDelay())
        .hasSeconds(expectedSeconds);
  }

  @ParameterizedTest
  @CsvSource({"0, 120", "300, 0"})
  void expectsARelapseAfterAnOutageInTheProfile(int lowRate, long expectedSeconds) {
    String yaml =
        """
        cache: {ttl: 2m}
        workload:
          rate_profile: [{at: 9s, rate: 400}, {at: 10s, rate: %d}, {at: 150s, rate: 4000}]
        """
            .formatted(lowRate);

    assertThat(ScenarioDocument.parse(yaml, "test").resolve().getRelapseDelay())
        .hasSeconds(expectedSeconds);
  }

  @ParameterizedTest
  @CsvSource({"5, 4000, 120", "0, 4000, 120", "4000, 4000, 0", "5, 42000, 0"})
  void expectsARelapseIfAQuietStartIsRefilledBelowTheFinalRate(
      int initialRate, int refillRate, long expectedSeconds) {
    String yaml =
        """
        cache: {ttl: 2m}
        workload:
          rate_profile: [{at: 10s, rate: %d}, {at: 11s, rate: %d}, {at: 45s, rate: 42000}]
        """
            .formatted(initialRate, refillRate);

    assertThat(ScenarioDocument.parse(yaml, "test").resolve().getRelapseDelay())
        .hasSeconds(expectedSeconds);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void expectsARelapseAfterOneLinearRampFromAQuietStart() {
    String yaml =
        """
        cache: {ttl: 2m}
        workload:
          rate_profile: [{at: 10s, rate: 5}, {at: 50s, rate: 42000}]
        """;

    assertThat(ScenarioDocument.parse(yaml, "test").resolve().getRelapseDelay()).hasSeconds(120);
  }

  @ParameterizedTest
  @CsvSource({"12s, 0", "50s, 3600"})
  void expectsNoRelapseAfterADipInWhichFewEntriesExpire(String dipEnd, long expectedSeconds) {
    String yaml =
        """
        cache: {ttl: 1h}
        workload:
          rate_profile: [{at: 10s, rate: 4500}, {at: 11s, rate: 2000}, {at: %s, rate: 4500}]
        """
            .formatted(dipEnd);

    assertThat(ScenarioDocument.parse(yaml, "test").resolve().getRelapseDelay())
        .hasSeconds(expectedSeconds);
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
