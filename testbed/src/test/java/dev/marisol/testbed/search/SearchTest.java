package dev.marisol.testbed.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.Verdict;
import dev.marisol.runtime.Environment;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.cli.MarisolCommand;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.JobPool;
import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.simulation.SimulatedRunner;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@SlowSimulation
class SearchTest {
  private static final String CHAIN =
      """
      scale: 0.02
      recovery_window: 4s
      topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 1, replicas: 1}
      store: {capacity: 10000}
      """;

  @TempDir private Path directory;

  @Test
  void ranksCollapsesFirstAndWritesFilesThatReplayThem() throws Exception {
    StringWriter out = new StringWriter();

    int exitStatus =
        runCommand(
            out,
            "--controls",
            "off",
            "--baseline",
            "on",
            "--faults",
            "slowdown",
            "--patterns",
            "independent",
            "--incidents",
            "6",
            "--shrink",
            "1");

    assertThat(exitStatus).as("%s", out).isEqualTo(1);
    List<IncidentResult> results =
        JsonFiles.readFile(directory.resolve("search.json"), SearchSummary.class).incidents();
    assertThat(results).hasSize(6).isSortedAccordingTo(IncidentResult.WORST_FIRST);
    IncidentResult worst = results.get(0);
    Path file = directory.resolve("search-incidents/incident-" + worst.seed() + ".yaml");
    Path minimalFile = file.resolveSibling("incident-" + worst.seed() + "-minimal.yaml");
    assertThat(out.toString()).contains("marisol run " + file, "marisol run " + minimalFile);
    assertThat(replayLoss(file, ControlSet.OFF)).isEqualTo(worst.counts().lostRequests());
    assertThat(replayLoss(file, ControlSet.ON)).isEqualTo(worst.minBaselineLostRequests());
    assertThat(sumFaultMillis(minimalFile)).isLessThan(sumFaultMillis(file));
    assertThat(replayLoss(minimalFile, ControlSet.OFF)).isPositive();
  }

  @Test
  void controlsOffNeedNoBaselineAndEachClassIsListed() throws Exception {
    StringWriter out = new StringWriter();

    runCommand(
        out,
        "--controls",
        "off",
        "--incidents",
        "8",
        "--top",
        "1",
        "--shrink",
        "0",
        "--faults",
        "slowdown,error");

    SearchSummary summary =
        JsonFiles.readFile(directory.resolve("search.json"), SearchSummary.class);
    assertThat(summary.baseline()).isNull();
    assertThat(summary.totals().slowLostRequests()).isPositive();
    assertThat(summary.totals().minLostRequests()).isBetween(0L, summary.totals().lostRequests());
    assertThat(out.toString().lines().filter(line -> line.startsWith("1. Seed")).count())
        .isEqualTo(
            summary.incidents().stream()
                .map(IncidentResult::severity)
                .filter(severity -> severity != Severity.NO_LOSS)
                .distinct()
                .count());
  }

  @Test
  void incidentThatNeverRecoversIsAViolationEvenIfThePromiseDoesNotApply() throws Exception {
    IncidentRunner runner = createRunner(new SimulatedRunner());

    IncidentResult result =
        runner
            .runIncident(
                new Incident(
                    1,
                    Set.of(),
                    List.of(
                        FaultEntry.of(FaultType.KILL, Duration.ofSeconds(5))
                            .withValue("target", "booking"))))
            .result();

    assertThat(result.brokenPromises()).doesNotContain(Promise.RECOVERY);
    assertThat(result.failsToRecover()).isTrue();
    assertThat(result.severity().isViolation()).isTrue();
    assertThat(result.problems()).anyMatch(problem -> problem.startsWith("The run stayed"));
    assertThat(IncidentResult.classifyResult(List.of(), Verdict.DEGRADED, true, 9, 9L))
        .isEqualTo(Severity.NOT_RECOVERED);
  }

  /** The remaining gateway gets 105% of its capacity, so its queue takes 20 s to reach 1 s. */
  @Test
  void findsACollapseLateInTheRecoveryWindow() throws Exception {
    String chain =
        """
        topology: {gateways: 2, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 10, days: 20}
        workload: {rate: 1050}
        gateway: {capacity: 2000}
        store: {capacity: 2000}
        """;
    IncidentGenerator generator =
        new IncidentGenerator(
            ScenarioDocument.parse(chain, "chain").resolve(), Set.of(), Set.of(), Set.of());
    FaultEntry kill =
        FaultEntry.of(FaultType.KILL, Duration.ofSeconds(5)).withValue("target", "gateway-0");

    Trial trial =
        new IncidentRunner(generator, new SimulatedRunner(), ControlSet.OFF, null, directory)
            .runIncident(new Incident(1, Set.of(), List.of(kill)));

    assertThat(trial.result().verdict()).isIn(Verdict.COLLAPSED, Verdict.DEGRADED);
  }

  @Test
  void stoppedBaselineReportsALowerBoundOnItsLoss() throws Exception {
    IncidentRunner runner = createRunner(new SimulatedRunner());

    Trial trial =
        runner.runIncident(new Incident(1, Set.of(), List.of(createFault("pause", "store"))));

    Path file = Files.writeString(directory.resolve("replay.yaml"), trial.scenario().yaml());
    assertThat(trial.result().counts().lostRequests()).isPositive();
    assertThat(trial.result().minBaselineLostRequests())
        .isBetween(trial.result().counts().lostRequests(), replayLoss(file, ControlSet.OFF) - 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void shrinksACrashToTheFaultThatCausesIt(int parallelism) throws Exception {
    IncidentRunner runner =
        createRunner(
            (scenario, controls, runDirectory, listener) ->
                new SimulatedRunner(crashRestartedNode(4))
                    .run(scenario, controls, runDirectory, listener));
    Trial trial =
        runner.runIncident(
            new Incident(
                1,
                Set.of(Variation.SKEWS),
                List.of(
                    createFault("pause", "booking-0"),
                    createFault("restart", "gateway-0", "cache-0"))));
    assertThat(trial.result().severity()).isEqualTo(Severity.CRASH);

    try (JobPool jobs = new JobPool(2)) {
      Trial minimal =
          jobs.awaitResult(
              new IncidentShrinker(runner, jobs, parallelism, trial.result())
                  .shrinkIncident(trial));

      assertThat(minimal.incident())
          .isEqualTo(
              new Incident(
                  1,
                  Set.of(),
                  List.of(
                      createFault("restart", "cache-0")
                          .withValue("duration", Duration.ofMillis(62)))));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, NO_LOSS",
    "50, 0, LOSS",
    "51, 0, WORSE_THAN_BASELINE",
    "1150, 1000, LOSS",
    "1151, 1000, WORSE_THAN_BASELINE"
  })
  void allowsATenthMoreThanTheBaselinePlusFifty(long lost, long baselineLost, Severity expected) {
    assertThat(
            IncidentResult.classifyResult(List.of(), Verdict.RECOVERED, false, lost, baselineLost))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "--vary, timeout",
    "--faults, command",
    "--incidents, 0",
    "--shrink, -1",
    "--baseline, on",
    "--patterns, random",
    "--faults, ','"
  })
  void refusesABadOptionByName(String option, String value) throws Exception {
    StringWriter out = new StringWriter();

    assertThat(runCommand(out, option, value)).isEqualTo(2);
    assertThat(out.toString()).contains(option + " must", value);
  }

  private int runCommand(StringWriter out, String... options) throws IOException {
    Path file = Files.writeString(directory.resolve("chain.yaml"), CHAIN);
    String[] arguments =
        Stream.concat(
                Stream.of(
                    "search", file.toString(), "--jobs", "2", "--output", directory.toString()),
                Stream.of(options))
            .toArray(String[]::new);
    return MarisolCommand.execute(
        new PrintWriter(out, true), new PrintWriter(out, true), arguments);
  }

  private IncidentRunner createRunner(ChainRunner chainRunner) {
    IncidentGenerator generator =
        new IncidentGenerator(
            ScenarioDocument.parse(CHAIN, "chain").resolve(),
            Set.of(),
            Set.of(FaultType.PAUSE),
            Set.of(FaultPattern.INDEPENDENT));
    return new IncidentRunner(generator, chainRunner, ControlSet.ON, ControlSet.OFF, directory);
  }

  private long replayLoss(Path file, ControlSet controls) throws Exception {
    Path runDirectory = Files.createTempDirectory(directory, "replay");
    new SimulatedRunner()
        .run(
            ScenarioDocument.load(file.toString()).resolve(),
            controls,
            runDirectory,
            ProgressListener.SILENT);
    return RunChecker.checkRun(List.of(runDirectory)).loss().lostRequests();
  }

  private static long sumFaultMillis(Path file) {
    return ScenarioDocument.load(file.toString()).resolve().faults().stream()
        .mapToLong(fault -> fault.duration().toMillis())
        .sum();
  }

  private static FaultEntry createFault(String type, String... targets) {
    return new FaultEntry(
        Map.of(
            "at",
            "5s",
            "type",
            type,
            "target",
            List.of(targets),
            "duration",
            Duration.ofSeconds(2)));
  }

  private static SimulationHooks crashRestartedNode(int crashingNode) {
    Set<Integer> startedNodes = new HashSet<>();
    return new SimulationHooks() {
      @Override
      public Environment decorateEnvironment(int nodeIndex, Environment environment) {
        if (!startedNodes.add(nodeIndex) && nodeIndex == crashingNode) {
          environment
              .loop()
              .execute(
                  () -> {
                    throw new IllegalStateException("planted");
                  });
        }
        return environment;
      }
    };
  }
}
