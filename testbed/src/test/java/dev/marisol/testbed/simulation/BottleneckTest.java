package dev.marisol.testbed.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Explanation;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.OverloadCause;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BottleneckTest {
  /** Two gateways can serve 3,000 of the 4,000 requests/s. The store serves nearly all it gets. */
  @Test
  void doesNotBlameABusyShardForWhatTheGatewaysRefuse(@TempDir Path directory) throws Exception {
    String yaml =
        """
        duration: 1s
        recovery_window: 5s
        topology: {gateways: 4, booking_nodes: 2, cache_nodes: 2, store_shards: 1, replicas: 1}
        inventory: {trains: 60, days: 20}
        workload: {rate: 4000, booking_share: 0.03}
        gateway: {capacity: 6000}
        cache: {ttl: 10s}
        store: {capacity: 230}
        faults: [{at: 5s, type: kill, target: [gateway-0, gateway-1]}]
        """;

    RunResult result =
        SmallScenarios.simulateAndCheck(
            ScenarioDocument.parse(yaml, "test").resolve(), "on", directory, SimulationHooks.NONE);

    Explanation.Overload overload = requireNonNull(result.explanation().overload());
    assertThat(result.periods().last().get(Figure.STORE_UTILIZATION)).isGreaterThan(0.95);
    assertThat(overload.resource()).startsWith("gateway-");
    assertThat(overload.causes()).containsExactly(OverloadCause.EXCESS_LOAD);
  }
}
