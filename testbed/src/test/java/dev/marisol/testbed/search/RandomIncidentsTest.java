package dev.marisol.testbed.search;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.Verdict;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.simulation.SimulatedRunner;
import dev.marisol.testing.SlowSimulation;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The first incidents of a search, with controls on. */
@SlowSimulation
class RandomIncidentsTest {
  /** Drawn with every variation of the chain, and every fault type and pattern. */
  private static List<IncidentResult> results = List.of();

  @BeforeAll
  static void searchEveryVariation(@TempDir Path directory) throws Exception {
    results =
        runSearch(
            40,
            EnumSet.complementOf(EnumSet.of(Variation.SCALING)),
            IncidentGenerator.FAULT_TYPES,
            EnumSet.allOf(FaultPattern.class),
            directory);
  }

  @Test
  void everyIncidentRecoversAndKeepsEveryPromiseButShedLatency() {
    assertThat(results)
        .allSatisfy(
            result -> {
              assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
              assertThat(result.problems())
                  .allMatch(problem -> problem.startsWith("shed_latency:"));
            });
  }

  /** Bounds the two known issues below, whose tests cannot notice that they get worse. */
  @Test
  void fewIncidentsBreakShedLatencyOrLoseMoreThanWithoutControls() {
    assertThat(results)
        .filteredOn(RandomIncidentsTest::breaksShedLatency)
        .hasSizeLessThanOrEqualTo(10);
    assertThat(results)
        .filteredOn(RandomIncidentsTest::exceedsBaselineLoss)
        .hasSizeLessThanOrEqualTo(2);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void noIncidentBreaksShedLatency() {
    assertThat(results).noneMatch(RandomIncidentsTest::breaksShedLatency);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void noIncidentLosesMoreThanWithoutControls() {
    assertThat(results).noneMatch(RandomIncidentsTest::exceedsBaselineLoss);
  }

  /** The first needs more than one core in each gateway. The second needs CPU for the feed. */
  @ParameterizedTest
  @ValueSource(longs = {8_101_491, 8_100_941})
  void drawnChainIsHealthyBeforeItsFirstFault(long seed, @TempDir Path directory) throws Exception {
    IncidentGenerator generator =
        new IncidentGenerator(
            ScenarioDocument.parse("scale: 1", "chain").resolve(),
            EnumSet.complementOf(EnumSet.of(Variation.SCALING)),
            EnumSet.of(FaultType.FLUSH),
            EnumSet.of(FaultPattern.INDEPENDENT));

    Trial trial =
        new IncidentRunner(generator, new SimulatedRunner(), ControlSet.ON, null, directory)
            .runIncident(generator.drawIncident(seed));

    assertThat(trial.result().problems())
        .noneMatch(problem -> problem.contains("before the trigger"));
  }

  /** Independent faults without CPU limits, on chains up to 75% busy. */
  @Test
  void controlsKeepTheirPromisesAndDoNoWorseThanNone(@TempDir Path directory) throws Exception {
    assertThat(
            runSearch(
                30,
                EnumSet.range(Variation.RATE, Variation.CAPACITIES),
                EnumSet.complementOf(
                    EnumSet.of(
                        FaultType.COMMAND,
                        FaultType.EXTERNAL,
                        FaultType.CPU_LIMIT,
                        FaultType.DRAIN,
                        FaultType.PACKET_LOSS,
                        FaultType.PACKET_LIMIT)),
                EnumSet.of(FaultPattern.INDEPENDENT),
                directory))
        .allSatisfy(result -> assertThat(result.problems()).isEmpty())
        .noneMatch(RandomIncidentsTest::exceedsBaselineLoss);
  }

  private static boolean breaksShedLatency(IncidentResult result) {
    return result.brokenPromises().contains(Promise.SHED_LATENCY);
  }

  private static boolean exceedsBaselineLoss(IncidentResult result) {
    return result.counts().lostRequests()
        > 1.1 * requireNonNull(result.minBaselineLostRequests()) + 50;
  }

  private static List<IncidentResult> runSearch(
      int incidentCount,
      Set<Variation> variations,
      Set<FaultType> types,
      Set<FaultPattern> patterns,
      Path directory)
      throws Exception {
    IncidentGenerator generator =
        new IncidentGenerator(
            ScenarioDocument.parse("scale: 0.02", "slice").resolve(), variations, types, patterns);
    IncidentRunner runner =
        new IncidentRunner(
            generator, new SimulatedRunner(), ControlSet.ON, ControlSet.OFF, directory);
    List<IncidentResult> searchResults =
        new Search(
                runner,
                new Search.Options(1, incidentCount, 0, 0, 2),
                new PrintWriter(new StringWriter()))
            .run(directory, List.of());
    assertThat(searchResults).hasSize(incidentCount);
    return searchResults;
  }
}
