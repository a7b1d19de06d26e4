package dev.marisol.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.RunResult;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.simulation.SimulatedRunner;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One scenario on real processes and in the simulation, with no control or retry in between. */
@Timeout(300)
class RuntimeEquivalenceIT {
  private static final int PERIOD_SECONDS = 5;

  /** Each period has one fault or action, which loses a known share of its requests. */
  private static final Scenario SCENARIO =
      ScenarioDocument.parse(
              """
      duration: 1s
      recovery_window: 1s
      topology: {gateways: 1, booking_nodes: 2, cache_nodes: 1, store_shards: 1, replicas: 1}
      inventory: {trains: 10}
      workload: {rate: 100, booking_share: 1}
      rider: {retries: 0, timeout: 2s}
      gateway: {retries: 0, timeout: 1s}
      booking: {retries: 0, timeout: 1s}
      faults:
        - {at: 5s, type: delay, target: booking, latency: 8s, duration: 3s}
        - {at: 10s, type: delay, target: gateway, from: booking-1, latency: 1500ms, duration: 4s}
        - {at: 15s, type: partition, target: booking-0, direction: outbound, duration: 3s}
        - {at: 20s, type: error, target: booking-1, duration: 3s}
        - {at: 25s, type: slow_disk, target: store, latency: 3s, duration: 1s}
      actions:
        - {at: 30s, type: throttle, admit: 0, duration: 2s}
        - {at: 35s, type: set, key: gateway.timeout, value: 1ms}
        - {at: 37s, type: set, key: gateway.timeout, value: 1s}
      store: {service_time: 50ms}
      """,
              "equivalence")
          .resolve();

  @Test
  void everyFaultLosesAboutAsManyRequestsInBothRuntimes(
      @TempDir Path realDirectory, @TempDir Path simulatedDirectory) throws Exception {
    RunResult real = runAndCheck(new ProcessRunner(), realDirectory);
    RunResult simulated = runAndCheck(new SimulatedRunner(), simulatedDirectory);

    for (int start = 5; start <= 35; start += PERIOD_SECONDS) {
      double expected = countLostRequests(simulated, start);
      assertThat(expected).as("simulated from %d s", start).isGreaterThan(100);
      assertThat(countLostRequests(real, start))
          .as("real from %d s", start)
          .isCloseTo(expected, within(0.3 * expected));
    }
  }

  private static RunResult runAndCheck(ChainRunner runner, Path directory) throws Exception {
    runner.run(SCENARIO, ControlSet.OFF, directory, ProgressListener.SILENT);
    return RunChecker.checkRun(List.of(directory));
  }

  private static double countLostRequests(RunResult result, int startSecond) {
    return result.timeline().subList(startSecond, startSecond + PERIOD_SECONDS).stream()
        .mapToDouble(second -> second.get(Figure.LOST_RATE))
        .sum();
  }
}
