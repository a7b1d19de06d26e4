package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.result.Verdict;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the simulation with the real runs in journal/cpu-limits.md. */
class TippingPointTest {
  @TempDir Path runDirectory;

  @Test
  void recoversWithTheCpuAtWhichRealProcessesRecovered() throws Exception {
    assertThat(simulateSurge(0.25)).isEqualTo(Verdict.RECOVERED);
  }

  @Test
  void collapsesWithTheCpuAtWhichRealProcessesCollapsed() throws Exception {
    assertThat(simulateSurge(0.2)).isEqualTo(Verdict.COLLAPSED);
  }

  private Verdict simulateSurge(double gatewayCpu) throws Exception {
    String yaml =
        """
        recovery_window: 10s
        duration: 1s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 100, days: 10}
        workload: {rate: 3000, booking_share: 0.01}
        gateway: {cpu: %s}
        faults: [{at: 5s, type: surge, factor: 4, duration: 3s}]
        """
            .formatted(gatewayCpu);
    new SimulatedRunner(SimulationHooks.chargeCosts(ComparedRuns.readCosts()))
        .run(
            ScenarioDocument.parse(yaml, "surge").resolve(),
            ControlSet.OFF,
            runDirectory,
            ProgressListener.SILENT);
    return RunChecker.checkRun(List.of(runDirectory)).verdict();
  }
}
