package dev.marisol.testbed.search;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.FaultType;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.simulation.SimulatedRunner;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first incidents of a search with independent faults, on chains up to 75% busy. */
class RandomIncidentsTest {
  private static final int INCIDENT_COUNT = 30;

  @Test
  void controlsKeepTheirPromisesAndDoNoWorseThanNone(@TempDir Path directory) throws Exception {
    IncidentGenerator generator =
        new IncidentGenerator(
            ScenarioDocument.parse("scale: 0.02", "slice").resolve(),
            EnumSet.range(Variation.RATE, Variation.CAPACITIES),
            EnumSet.complementOf(
                EnumSet.of(FaultType.COMMAND, FaultType.EXTERNAL, FaultType.CPU_LIMIT)),
            EnumSet.of(FaultPattern.INDEPENDENT));
    IncidentRunner runner =
        new IncidentRunner(
            generator, new SimulatedRunner(), ControlSet.ON, ControlSet.OFF, directory);

    List<IncidentResult> results =
        new Search(
                runner,
                new Search.Options(1, INCIDENT_COUNT, 0, 0, 2),
                new PrintWriter(new StringWriter()))
            .run(directory, List.of());

    assertThat(results)
        .hasSize(INCIDENT_COUNT)
        .allSatisfy(
            result -> {
              assertThat(result.problems()).isEmpty();
              assertThat((double) result.counts().lostRequests())
                  .isLessThanOrEqualTo(1.1 * requireNonNull(result.minBaselineLostRequests()) + 50);
            });
  }
}
