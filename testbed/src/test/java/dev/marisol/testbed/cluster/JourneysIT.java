package dev.marisol.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.result.PopulationResult;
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

@Timeout(300)
class JourneysIT {
  private static final Scenario SCENARIO =
      ScenarioDocument.parse(
              """
              duration: 1s
              recovery_window: 1s
              trigger: {at: 2s, duration: 1s}
              topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
              inventory: {trains: 100}
              workload: {rate: 200}
              rider: {timeout: 5s}
              populations:
                - {name: people, share: 0.5, journey: buy, refreshes: 3}
                - {name: bots, share: 0.5, identity: per_request, unwelcome: true}
              journeys:
                buy: [{request: availability, repeat: 3, think_time: 500ms}, {request: booking}]
              """,
              "journeys")
          .resolve();

  @Test
  void startsTheJourneysOfTheSimulationAndSellsTheirSeats(
      @TempDir Path realDirectory, @TempDir Path simulatedDirectory) throws Exception {
    RunResult result = runAndCheck(new ProcessRunner(), realDirectory);
    List<PopulationResult> real = result.populations();
    List<PopulationResult> simulated =
        runAndCheck(new SimulatedRunner(), simulatedDirectory).populations();

    PopulationResult people = real.get(0);
    assertThat(people.journeyCount()).isEqualTo(simulated.get(0).journeyCount());
    assertThat(people.lostJourneys()).isZero();
    assertThat(people.finishedJourneys())
        .isGreaterThan(250)
        .isCloseTo(simulated.get(0).finishedJourneys(), withinPercentage(15));
    assertThat(result.safety().acknowledgedBookings())
        .isGreaterThanOrEqualTo(people.finishedJourneys());
    assertThat(people.seatsSold()).isPositive();
    assertThat(real.get(1).requestCount()).isEqualTo(simulated.get(1).requestCount());
  }

  private static RunResult runAndCheck(ChainRunner runner, Path directory) throws Exception {
    runner.run(SCENARIO, ControlSet.ON, directory, ProgressListener.SILENT);
    return RunChecker.checkRun(List.of(directory));
  }
}
