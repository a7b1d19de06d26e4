package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.OverloadCause;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The costs are high and fixed here, so that low rates saturate a node after any calibration. */
@SlowSimulation
class CpuLimitsTest {
  private static final String CHAIN =
      """
      workload: {rate: 25000}
      rider: {cooperative: false}
      gateway: {cpu: 0.1}
      store: {capacity: 500000}
      """;
  private static final String STARVATION =
      "faults=[{at: 5s, type: cpu_limit, target: gateway, cpu: 0.01, duration: 4s}]";

  private static final SimulationHooks FIXED_COSTS =
      new SimulationHooks() {
        @Override
        public CpuCosts getCpuCosts() {
          Map<Work, Double> nanos = new EnumMap<>(Work.class);
          for (Work work : Work.values()) {
            nanos.put(work, 100.0);
          }
          nanos.put(Work.RIDER_REQUEST, 100_000.0);
          nanos.put(Work.HTTP1_REQUEST, 50_000.0);
          nanos.put(Work.CONNECTION, 400_000.0);
          return new CpuCosts(CpuCosts.FORMAT_VERSION, nanos, 1);
        }
      };

  @TempDir private Path directory;

  @Test
  void retriesKeepGatewaysOutOfCpuAfterTheFault() throws Exception {
    RunResult result = simulate("off-with-deadlines", STARVATION);

    assertThat(result.verdict()).isEqualTo(Verdict.COLLAPSED);
    assertThat(result.periods().preTrigger().get(Figure.GATEWAY_CPU_CORES))
        .isCloseTo(0.1, withinPercentage(10));
    assertThat(result.periods().duringTrigger().get(Figure.GATEWAY_CPU_CORES)).isLessThan(0.07);
    assertThat(result.periods().last().get(Figure.GATEWAY_CPU_CORES))
        .isCloseTo(0.2, withinPercentage(2));
    assertThat(result.explanation().overload().causes())
        .containsExactly(OverloadCause.RETRIES, OverloadCause.REFUSALS);
    assertThat(String.join("\n", result.explanation().formatLines()))
        .contains("ran out of CPU first", "was out of CPU at 0.10 cores");
  }

  @Test
  void recoversWithoutRetriesUnlessEachTimeoutCostsConnection() throws Exception {
    assertThat(simulate("off", STARVATION, "rider.retries=0").verdict())
        .isEqualTo(Verdict.RECOVERED);
    assertThat(simulate("off", STARVATION, "rider.retries=0", "rider.protocol=http1").verdict())
        .isEqualTo(Verdict.COLLAPSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void controlsEndTheReconnectionsOfHttp1Riders(boolean isCooperative) throws Exception {
    RunResult result =
        simulate("on", STARVATION, "rider.protocol=http1", "rider.cooperative=" + isCooperative);

    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
  }

  @Test
  void uncooperativeHttp1RidersRecoverFromPausedGatewayOnlyWithControls() throws Exception {
    String[] assignments = {
      "faults=[{at: 5s, type: pause, target: gateway-0, duration: 4s}]", "rider.protocol=http1"
    };

    assertThat(simulate("off", assignments).verdict()).isEqualTo(Verdict.COLLAPSED);
    assertThat(simulate("on", assignments).verdict()).isEqualTo(Verdict.RECOVERED);
  }

  @Test
  void restartedNodeKeepsTheLimitOfItsTier() throws Exception {
    RunResult result =
        simulate(
            "off",
            "faults=[{at: 5s, type: restart, target: gateway, duration: 1s},"
                + " {at: 10s, type: surge, factor: 4, duration: 1s}]");

    assertThat(result.periods().last().get(Figure.GATEWAY_CPU_CORES))
        .isCloseTo(0.2, withinPercentage(2));
  }

  /** At their shipped size and calibrated costs. The fault comes sooner, to save time. */
  @ParameterizedTest
  @CsvSource({
    "gateway-cpu, on, RECOVERED",
    "gateway-cpu, off, COLLAPSED",
    "store-cpu, on, RECOVERED",
    "store-cpu, off, COLLAPSED",
    "http1-gateway-pause, on, RECOVERED"
  })
  void shippedScenarioHasItsExpectedVerdict(String name, String controls, Verdict expected)
      throws Exception {
    RunResult result = simulateShipped(name, controls, SimulationHooks.NONE);

    assertThat(result.verdict()).isEqualTo(expected);
    assertThat(result.violatesSafety()).isFalse();
  }

  @Test
  void gatewayCpuCollapsesOnCoresThatAreThreeTimesAsFast() throws Exception {
    SimulationHooks fastCores =
        SimulationHooks.chargeCosts(CpuCosts.SHIPPED.multiplyCosts(1.0 / 3));

    assertThat(simulateShipped("gateway-cpu", "off", fastCores).verdict())
        .isEqualTo(Verdict.COLLAPSED);
  }

  /** The faults of each of these scenarios begin together. */
  private RunResult simulateShipped(String name, String controls, SimulationHooks hooks)
      throws Exception {
    ScenarioDocument document =
        ScenarioDocument.load(name)
            .withAssignment("duration=1s")
            .withAssignment("recovery_window=8s");
    int faultCount = document.resolve().faults().size();
    for (int index = 0; index < faultCount; index++) {
      document = document.withAssignment("faults." + index + ".at=3s");
    }
    return SmallScenarios.simulateAndCheck(document.resolve(), controls, directory, hooks);
  }

  private RunResult simulate(String controls, String... assignments) throws Exception {
    return SmallScenarios.simulateAndCheck(
        SmallScenarios.shrink(ScenarioDocument.parse(CHAIN, "cpu"), assignments),
        controls,
        directory,
        FIXED_COSTS);
  }
}
