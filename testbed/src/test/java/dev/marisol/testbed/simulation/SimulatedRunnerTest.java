package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.runtime.simulated.SimulatedNode;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.run.RunProgress;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulatedRunnerTest {
  private static final long SECOND = 1_000_000_000;
  private static final String EVERY_FAULT =
      """
      workload: {rate: 10000, booking_share: 0.1}
      faults:
        - {at: 1s, type: restart, target: store-0-leader, duration: 1s, disk: old}
        - {at: 1s, type: pause, target: cache-1, duration: 1s}
        - {at: 2s, type: partition, target: booking-0, direction: inbound, duration: 1s}
        - {at: 2s, type: surge, factor: 2, train: 3, share: 0.5, duration: 1s}
        - {at: 3s, type: delay, target: cache-2, latency: 30ms, duration: 1s}
        - {at: 3s, type: slowdown, target: store, factor: 2, duration: 1s}
        - {at: 4s, type: flush, target: cache-0}
        - {at: 4s, type: kill, target: gateway-1}
      """;

  @TempDir Path directory;

  private static Scenario parseScenario(String yaml, String... assignments) {
    return SmallScenarios.shrink(ScenarioDocument.parse(yaml, "test"), assignments);
  }

  private FutureTask<Path> startRun(String controls, long seed) {
    Scenario scenario = parseScenario(EVERY_FAULT, "seed=" + seed, "recovery_window=1s");
    FutureTask<Path> run =
        new FutureTask<>(
            () -> {
              Path runDirectory = Files.createTempDirectory(directory, controls);
              new SimulatedRunner()
                  .run(scenario, ControlSet.parse(controls), runDirectory, ProgressListener.SILENT);
              return runDirectory;
            });
    new Thread(run).start();
    return run;
  }

  @ParameterizedTest
  @ValueSource(strings = {"off", "on"})
  void concurrentRunsWriteIdenticalFilesOnlyForTheSameSeed(String controls) throws Exception {
    List<FutureTask<Path>> runs =
        List.of(startRun(controls, 1), startRun(controls, 1), startRun(controls, 2));
    for (String file : List.of("riders-0.history", "events-0.jsonl")) {
      Path first = runs.get(0).get().resolve(file);
      assertThat(Files.mismatch(first, runs.get(1).get().resolve(file))).as(file).isEqualTo(-1);
      assertThat(Files.mismatch(first, runs.get(2).get().resolve(file))).as(file).isNotNegative();
    }
  }

  @Test
  void stopsWhenTheListenerAsks() throws Exception {
    List<Duration> reportTimes = new ArrayList<>();
    ProgressListener listener =
        new ProgressListener() {
          @Override
          public void onProgress(RunProgress progress) {
            reportTimes.add(progress.elapsed());
          }

          @Override
          public boolean isStopRequested() {
            return reportTimes.size() == 2;
          }
        };
    new SimulatedRunner().run(parseScenario("{}"), ControlSet.ON, directory, listener);
    assertThat(reportTimes).containsExactly(Duration.ofSeconds(1), Duration.ofSeconds(2));
  }

  @Test
  void stopsWhenInterrupted() {
    Scenario scenario = parseScenario("{}");
    ProgressListener listener =
        new ProgressListener() {
          @Override
          public void onProgress(RunProgress progress) {
            Thread.currentThread().interrupt();
          }
        };
    assertThatExceptionOfType(InterruptedException.class)
        .isThrownBy(() -> new SimulatedRunner().run(scenario, ControlSet.ON, directory, listener));
  }

  @Test
  void pausedGatewayDoesNotSlowTheArrivalsAndEachDelayedRequestIsLost() throws Exception {
    Scenario scenario =
        parseScenario(
            "{workload: {rate: 25000}, faults: [{at: 10s, type: pause, target: gateway, duration: 5s}]}");
    RunResult result =
        SmallScenarios.simulateAndCheck(scenario, "on", directory, SimulationHooks.NONE);
    assertThat(result.invalidReasons()).isEmpty();
    assertThat(result.chain().maxGeneratorLagMs()).isLessThan(1);
    // 1,000 requests/s; only those of the pause's last second can still be answered in time.
    assertThat(result.loss().lostRequests()).isBetween(3_800L, 5_300L);
  }

  @Test
  void pausedGeneratorSkipsNoRequestAndMakesTheRunInvalid(@TempDir Path baselineDirectory)
      throws Exception {
    Scenario scenario = parseScenario("workload: {rate: 25000}");
    SimulationHooks pauseRiders =
        new SimulationHooks() {
          @Override
          public void onMeasuredPeriodStart(SimulatedWorld world) {
            SimulatedNode riders = world.getNode(scenario.topology().countNodes());
            world.getLoop().schedule(12 * SECOND, riders::pause);
            world.getLoop().schedule(14 * SECOND, riders::resume);
          }
        };
    RunResult paused = SmallScenarios.simulateAndCheck(scenario, "on", directory, pauseRiders);
    RunResult baseline =
        SmallScenarios.simulateAndCheck(scenario, "on", baselineDirectory, SimulationHooks.NONE);
    assertThat(baseline.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(paused.verdict()).isEqualTo(Verdict.INVALID);
    assertThat(paused.chain().maxGeneratorLagMs()).isBetween(1_990.0, 2_000.0);
    assertThat(paused.loss().requestCount()).isEqualTo(baseline.loss().requestCount());
  }
}
