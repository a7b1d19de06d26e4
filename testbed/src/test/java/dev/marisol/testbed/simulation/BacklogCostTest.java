package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a backlogged request has a cost, of 0.1 cores if all 20,000 requests/s pay it. */
class BacklogCostTest {
  private static final String CHAIN =
      """
      scale: 0.05
      cpu_scale: 1
      duration: 1s
      recovery_window: 1s
      topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
      inventory: {trains: 20, days: 5}
      workload: {rate: 20000, booking_share: 0}
      gateway: {timeout: 900ms}
      booking: {max_concurrency: 10000, timeout: 800ms}
      faults: [{at: 1s, type: delay, target: cache, latency: 1ms, duration: 30s}]
      """;

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 400})
  void costGrowsWithTheOpenRequestsOfTheFullChain(int latencyMillis) throws Exception {
    Map<Work, Double> nanos = new EnumMap<>(CpuCosts.SHIPPED.multiplyCosts(0).nanos());
    nanos.put(Work.BACKLOGGED_REQUEST, 5000.0);
    SimulationHooks hooks =
        SimulationHooks.chargeCosts(new CpuCosts(CpuCosts.FORMAT_VERSION, nanos, 1));
    Scenario scenario =
        ScenarioDocument.parse(CHAIN, "backlog")
            .withAssignment("faults.0.latency=" + latencyMillis + "ms")
            .resolve();

    Figures trigger =
        SmallScenarios.simulateAndCheck(scenario, "off", directory, hooks)
            .periods()
            .duringTrigger();

    double openCount = 20.0 * latencyMillis;
    assertThat(trigger.get(Figure.GATEWAY_CPU_CORES))
        .isCloseTo(computeCores(scenario, Tier.GATEWAY, openCount), within(0.004));
    assertThat(trigger.get(Figure.BOOKING_CPU_CORES))
        .isCloseTo(computeCores(scenario, Tier.BOOKING, openCount), within(0.004));
  }

  private static double computeCores(Scenario scenario, Tier tier, double openCount) {
    TierCosts costs = TierCosts.create(scenario, tier, CpuCosts.SHIPPED);
    return 0.1 * Math.min(1, openCount / costs.requestWeight() / costs.requestsPerGeneration());
  }
}
