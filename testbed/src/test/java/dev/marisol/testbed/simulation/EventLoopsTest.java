package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request costs its gateway 1.5 ms here, so 1,000 requests/s need 1.5 cores. */
class EventLoopsTest {
  private static final String CHAIN =
      """
      duration: 1s
      recovery_window: 1s
      topology: {gateways: 1, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
      inventory: {trains: 20}
      workload: {rate: 1000}
      rider: {retries: 0}
      """;

  private static final SimulationHooks FIXED_COSTS = SimulationHooks.chargeCosts(createCosts());

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"off, h2c", "on, h2c", "off, http1", "on, http1"})
  void servesMoreThanOneCoreCan(String controls, String protocol) throws Exception {
    RunResult result = simulate(controls, "gateway.event_loops=3", "rider.protocol=" + protocol);

    assertThat(getFigure(result, Figure.GATEWAY_CPU_CORES)).isCloseTo(1.5, withinPercentage(10));
    assertThat(getFigure(result, Figure.GATEWAY_RATE)).isCloseTo(1000, withinPercentage(10));
    assertThat(getFigure(result, Figure.GOODPUT)).isEqualTo(1);
    assertThat(getFigure(result, Figure.GATEWAY_UTILIZATION)).isCloseTo(0.5, withinPercentage(15));
  }

  @Test
  void oneLoopHasOneCore() throws Exception {
    RunResult result = simulate("on", "gateway.event_loops=1");

    assertThat(getFigure(result, Figure.GATEWAY_CPU_CORES)).isLessThan(1.02);
    assertThat(getFigure(result, Figure.GOODPUT)).isLessThan(0.7);
  }

  @Test
  void loopsShareTheLimitOfTheirProcess() throws Exception {
    RunResult result = simulate("on", "gateway.event_loops=3", "gateway.cpu=1.2");

    assertThat(getFigure(result, Figure.GATEWAY_CPU_CORES)).isCloseTo(1.2, withinPercentage(5));
  }

  @Test
  void loopsShareTheCapacityOfTheirProcess() throws Exception {
    RunResult result =
        simulate("on", "gateway.event_loops=2", "gateway.capacity=1000", "workload.rate=400");

    assertThat(getFigure(result, Figure.GATEWAY_UTILIZATION)).isGreaterThan(0.38);
  }

  @Test
  void loopsShareTheBudgetOfTheEdgeCache() throws Exception {
    String controls = "on";
    RunResult single = simulate(controls, "gateway.event_loops=1", "workload.rate=400");
    RunResult several = simulate(controls, "gateway.event_loops=3", "workload.rate=400");

    assertThat(getFigure(several, Figure.EDGE_CACHE_ENTRIES))
        .isPositive()
        .isLessThanOrEqualTo(getFigure(single, Figure.EDGE_CACHE_ENTRIES));
  }

  @Test
  void loopsOfACellKeepTheirEdgeCachesWithinTheUnusedBudget() throws Exception {
    double[] entryCounts = new double[3];
    for (int index = 0; index < entryCounts.length; index++) {
      RunResult result =
          simulate(
              "on",
              "topology.gateways=2",
              "topology.booking_nodes=2",
              "topology.cells=2",
              "workload.rate=400",
              "gateway.event_loops=" + (1 << index));
      entryCounts[index] = getFigure(result, Figure.EDGE_CACHE_ENTRIES);
    }

    assertThat(entryCounts[1]).isEqualTo(2 * entryCounts[0]).isPositive();
    assertThat(entryCounts[2]).isLessThanOrEqualTo(entryCounts[1]);
  }

  @ParameterizedTest
  @CsvSource({
    "workload.rate=45000, 1",
    "workload.rate=380000, 3",
    "workload.rate=1650000 topology.gateways=24 topology.booking_nodes=24, 2",
    "workload.rate=1650000 topology.gateways=24 topology.booking_nodes=24 topology.cells=1, 1",
    "workload.rate=200000 topology.gateways=3, 2",
    "rider.protocol=http1, 1",
    "rider.protocol=http1 workload.rate=9000, 3",
    "rider.protocol=http1 workload.rate=9000 workload.rate_factor=0.1, 3",
    "rider.protocol=http1 workload.rate=9000 scale=0.1 cpu_scale=1, 3",
    "rider.protocol=http1 workload.rate=9000 gateway.cpu=0.9, 1",
    "rider.protocol=http1 workload.rate=90000, 4",
    "gateway.event_loops=7, 7"
  })
  void sizesTheDefaultForThePlannedLoad(String assignments, int expectedCount) {
    assertThat(resolve(assignments.split(" ")).gateway().eventLoopCount()).isEqualTo(expectedCount);
  }

  private static double getFigure(RunResult result, Figure figure) {
    return result.periods().preTrigger().get(figure);
  }

  private static CpuCosts createCosts() {
    Map<Work, Double> nanos = new EnumMap<>(Work.class);
    for (Work work : Work.values()) {
      nanos.put(work, 100.0);
    }
    nanos.put(Work.RIDER_REQUEST, 1_500_000.0);
    return new CpuCosts(CpuCosts.FORMAT_VERSION, nanos, 1);
  }

  private RunResult simulate(String controls, String... assignments) throws Exception {
    return SmallScenarios.simulateAndCheck(resolve(assignments), controls, directory, FIXED_COSTS);
  }

  private static Scenario resolve(String... assignments) {
    ScenarioDocument document = ScenarioDocument.parse(CHAIN, "loops");
    for (String assignment : assignments) {
      document = document.withAssignment(assignment);
    }
    return document.resolve();
  }
}
