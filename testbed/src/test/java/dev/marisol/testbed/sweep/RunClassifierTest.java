package dev.marisol.testbed.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.simulation.SimulatedRunner;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the early stop against the checker, on the example whose boundary is 150 requests/s. */
@SlowSimulation
class RunClassifierTest {
  @ParameterizedTest
  @CsvSource({
    "off, workload.rate=135, STABLE",
    "off, workload.rate=175, VULNERABLE",
    "off, workload.rate=280, VULNERABLE",
    "off, booking.retries=0, STABLE",
    "off, workload.rate=400, OVERLOADED",
    "on, workload.rate=280, STABLE"
  })
  void earlyStopAgreesWithTheCompleteRun(
      String controls, String assignment, Region expected, @TempDir Path directory)
      throws Exception {
    Scenario scenario =
        ScenarioDocument.load("bronson-retries").withAssignment(assignment).resolve();

    for (boolean stopsEarly : new boolean[] {false, true}) {
      PointClassifier.Classification outcome =
          new RunClassifier(new SimulatedRunner(), directory, true)
              .classifyPoint(scenario, ControlSet.parse(controls), stopsEarly);
      assertThat(outcome.region()).isEqualTo(expected);
      assertThat(outcome.stoppedEarly()).isEqualTo(stopsEarly && expected != Region.STABLE);
      assertThat(outcome.violatedSafety()).isFalse();
    }
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsTheCollapseWhenRefilledEntriesExpireUnderAHigherLoad(
      boolean stopsEarly, @TempDir Path directory) throws Exception {
    String yaml =
        """
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 3, days: 100}
        workload: {train_skew: 0, day_skew: 0, rate_profile: [{at: 6s, rate: 400}, {at: 7s, rate: 4000}]}
        cache: {ttl: 12s}
        store: {capacity: 300}
        duration: 1s
        recovery_window: 12s
        faults: [{at: 3s, type: flush, target: cache}]
        """;
    Scenario scenario = ScenarioDocument.parse(yaml, "test").resolve();
    assertThat(
            new RunClassifier(new SimulatedRunner(), directory, true)
                .classifyPoint(scenario, ControlSet.OFF, stopsEarly)
                .region())
        .isEqualTo(Region.VULNERABLE);
  }

  @ParameterizedTest
  @CsvSource({"null, 1, false", "5000, 1, true", "500, 1, false", "5000, 10, false"})
  void appliesDefaultLossLimitOrThatOfExpect(
      String maxLostRequests, double countFactor, boolean expected, @TempDir Path directory)
      throws Exception {
    Scenario scenario =
        ScenarioDocument.load("bronson-retries")
            .withAssignment("workload.rate=135")
            .withAssignment(
                "expect={controls_off: {max_lost_requests: %s}}".formatted(maxLostRequests))
            .resolve();
    PointClassifier.Classification outcome =
        new RunClassifier(new SimulatedRunner(), directory, true, countFactor)
            .classifyPoint(scenario, ControlSet.OFF, true);

    assertThat(outcome.region()).isEqualTo(Region.STABLE);
    assertThat(outcome.withinLimits()).isEqualTo(expected);
    assertThat(outcome.slowLostRequests()).isPositive();
    assertThat(outcome.maxP99LatencyMs()).isGreaterThan(50);
  }
}
