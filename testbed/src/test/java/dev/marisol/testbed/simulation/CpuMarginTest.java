package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.sweep.Region;
import dev.marisol.testbed.sweep.RunClassifier;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The gateway has no CPU limit, and its one core reads 1,000 attempts/s. After a pause each request
 * makes four attempts, so the collapse lasts above 250 requests/s.
 */
@SlowSimulation
class CpuMarginTest {
  private static final String CHAIN =
      """
      duration: 1s
      recovery_window: 30s
      topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
      inventory: {trains: 20, days: 10}
      rider: {timeout: 200ms}
      faults: [{at: 3s, type: pause, target: gateway, duration: 2s}]
      """;

  @TempDir private Path directory;
  private final List<String> phases = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "150, null, RECOVERED, 1",
    "215, null, INVALID, 1",
    "280, null, COLLAPSED, 0",
    "280, collapsed, INVALID, 1",
    "400, collapsed, COLLAPSED, 1"
  })
  void passesOnlyVerdictThatHoldsWithAnErrorInTheCosts(
      int rate, String expectation, Verdict expected, int expectedRepeatCount) throws Exception {
    RunResult result =
        simulate("workload.rate=" + rate, "expect={controls_off: " + expectation + "}");

    assertThat(result.verdict()).isEqualTo(expected);
    assertThat(countRepeats()).isEqualTo(expectedRepeatCount);
  }

  @Test
  void namesNodeAndBothVerdictsAndDecidesOnlyTheSafetyPromises() throws Exception {
    RunResult result = simulate("workload.rate=215");

    assertThat(result.invalidReasons())
        .singleElement()
        .asString()
        .contains("gateway-0", "the run is recovered, but collapsed with 1.25 times the costs");
    assertThat(result.getPromise(Promise.RECOVERY).status()).isEqualTo(PromiseStatus.UNKNOWN);
    assertThat(result.getPromise(Promise.SHED_LATENCY).status()).isEqualTo(PromiseStatus.UNKNOWN);
    assertThat(result.getPromise(Promise.SHED_LATENCY).examples()).isNotEmpty();
    assertThat(result.getPromise(Promise.DURABILITY).status()).isEqualTo(PromiseStatus.PASS);
    assertThat(directory).isDirectoryNotContaining(path -> path.toFile().isDirectory());
  }

  @ParameterizedTest
  @CsvSource({"null, 0", "0.25, 1"})
  void repeatsHealthyRunOnlyIfNodeIsNearItsLimit(String cores, int expectedRepeatCount)
      throws Exception {
    RunResult result = simulate("workload.rate=150", "faults=[]", "gateway.cpu=" + cores);

    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(countRepeats()).isEqualTo(expectedRepeatCount);
  }

  @ParameterizedTest
  @CsvSource({"null, 0.1, RECOVERED", "0.01, 0.1, RECOVERED", "1, 0.4, COLLAPSED"})
  void reducedRunPaysForTheRequestsOfItsCpuScale(
      String cpuScale, double expectedCores, Verdict expected) throws Exception {
    RunResult result =
        simulate("workload.rate=400", "scale=0.25", "cpu_scale=" + cpuScale, "faults.0.at=10s");

    assertThat(result.periods().preTrigger().get(Figure.GATEWAY_CPU_CORES))
        .isCloseTo(expectedCores, withinPercentage(10));
    assertThat(result.verdict()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"150, STABLE", "215, MARGINAL", "280, VULNERABLE"})
  void sweepDoesNotTakeMarginalPointForStable(int rate, Region expected) throws Exception {
    Scenario scenario = resolveChain("workload.rate=" + rate, "expect={controls_off: collapsed}");

    assertThat(
            new RunClassifier(new CpuMarginRunner(createCosts(), false), directory, true)
                .classifyPoint(scenario, ControlSet.OFF, true)
                .region())
        .isEqualTo(expected);
  }

  /** Real processes stay collapsed at this {@code cpu_scale}, on 8 cores. */
  @Test
  void gatewaysWithoutLimitRunOutOfCpuAtTheShippedCosts() throws Exception {
    String yaml =
        """
        scale: 0.026
        cpu_scale: 1.3
        duration: 1s
        recovery_window: 15s
        topology: {gateways: 2, booking_nodes: 3, cache_nodes: 2, store_shards: 1, replicas: 3}
        store: {capacity: 100000}
        faults: [{at: 10s, type: pause, target: booking, duration: 3s}]
        """;

    RunResult result =
        SmallScenarios.simulateAndCheck(
            ScenarioDocument.parse(yaml, "pause").resolve(),
            "off",
            directory,
            SimulationHooks.NONE);

    assertThat(result.verdict()).isEqualTo(Verdict.COLLAPSED);
    assertThat(String.join("\n", result.explanation().formatLines())).contains("out of CPU");
    assertThat(result.explanation().overload().demandRatio()).isGreaterThanOrEqualTo(1);
  }

  /**
   * Real processes collapsed at this load on a busy host, and took 6 s to recover on an idle one.
   * Their booking nodes then used 14 to 21 microseconds per attempt.
   */
  @Test
  void sweepDoesNotTakeALoadThatBackloggedBookingNodesCannotServeForStable() throws Exception {
    String yaml =
        """
        scale: 0.13
        cpu_scale: 1.3
        duration: 40s
        recovery_window: 15s
        topology: {gateways: 2, booking_nodes: 3, cache_nodes: 2, store_shards: 1, replicas: 3}
        workload: {rate: 6550}
        store: {capacity: 100000}
        faults: [{at: 10s, type: pause, target: booking, duration: 3s}]
        """;

    assertThat(
            new RunClassifier(new CpuMarginRunner(ComparedRuns.readCosts(), false), directory, true)
                .classifyPoint(
                    ScenarioDocument.parse(yaml, "pause").resolve(), ControlSet.OFF, true)
                .region())
        .isIn(Region.MARGINAL, Region.VULNERABLE);
  }

  private long countRepeats() {
    return phases.stream().filter(phase -> phase.contains("repeating")).count();
  }

  private RunResult simulate(String... assignments) throws Exception {
    ProgressListener listener =
        new ProgressListener() {
          @Override
          public void onPhase(String description) {
            phases.add(description);
          }
        };
    new CpuMarginRunner(createCosts(), true)
        .run(resolveChain(assignments), ControlSet.OFF, directory, listener);
    return RunChecker.checkRun(List.of(directory));
  }

  private static Scenario resolveChain(String... assignments) {
    ScenarioDocument document = ScenarioDocument.parse(CHAIN, "margin");
    for (String assignment : assignments) {
      document = document.withAssignment(assignment);
    }
    return document.resolve();
  }

  private static CpuCosts createCosts() {
    Map<Work, Double> nanos = new EnumMap<>(CpuCosts.SHIPPED.multiplyCosts(0).nanos());
    nanos.put(Work.RIDER_REQUEST, 1_000_000.0);
    return new CpuCosts(CpuCosts.FORMAT_VERSION, nanos, 1);
  }
}
