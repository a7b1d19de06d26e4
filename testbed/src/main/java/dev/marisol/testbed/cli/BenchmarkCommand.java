package dev.marisol.testbed.cli;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.benchmark.BenchmarkRun;
import dev.marisol.testbed.benchmark.BenchmarkTable;
import dev.marisol.testbed.benchmark.ResultReader;
import dev.marisol.testbed.benchmark.RunRecord;
import dev.marisol.testbed.cluster.ProcessRunner;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.run.JobPool;
import dev.marisol.testbed.run.LockedDirectory;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ShippedScenarios;
import dev.marisol.testbed.scenario.Variant;
import dev.marisol.testbed.simulation.CpuMarginRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code marisol benchmark}. */
@Command(
    name = "benchmark",
    description =
        "Runs scenarios with several control sets and seeds, and prints the worst of each.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  marisol benchmark --simulate",
      "  marisol benchmark surge store-slowdown --controls on,netflix --seeds 5",
      "  marisol benchmark --from machine-a machine-b"
    })
final class BenchmarkCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "SCENARIO",
      completionCandidates = ScenarioOptions.ShippedNames.class,
      description = "Files or shipped names. Default: the reference scenarios.")
  private List<String> scenarios = ShippedScenarios.REFERENCE_NAMES;

  @Option(
      names = "--controls",
      paramLabel = "LIST",
      split = ",",
      hideParamSyntax = true,
      description = ControlLists.SYNTAX + " Default: off,industry,on.")
  private List<ControlSet> controlSets = ControlSet.parseAll("off", "industry", "on");

  @Option(names = "--simulate", description = "Runs on a virtual clock, several at a time.")
  private boolean simulated;

  @Option(
      names = "--keep-histories",
      description = "Keeps the history of runs that went as expected too.")
  private boolean keepsHistories;

  @Option(
      names = "--from",
      arity = "1..*",
      paramLabel = "DIR",
      description = "Runs nothing, and prints the table of every result.json under DIR.")
  private List<Path> resultDirectories = List.of();

  @Mixin private OverrideOptions overrides = new OverrideOptions();
  @Mixin private BatchOptions batch = new BatchOptions();
  @Mixin private OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!resultDirectories.isEmpty()) {
      if (!spec.commandLine().getParseResult().matchedArgs().stream()
          .allMatch(spec.findOption("--from")::equals)) {
        throw new ParameterException(spec.commandLine(), "--from takes no other argument");
      }
      return printTable(resultDirectories);
    }
    List<BenchmarkRun> runs = planRuns();
    ChainRunner runner =
        simulated
            ? new CpuMarginRunner(
                CpuCostsSetting.readCosts(spec.commandLine()), /* testsExpectedFailure= */ true)
            : new ProcessRunner();
    int jobCount = simulated ? batch.getJobCount() : 1;
    try (LockedDirectory directory = LockedDirectory.acquire(output.createDirectory("benchmark"))) {
      directory.archiveBenchmark(
          scenarios.stream().map(Path::of).filter(Files::isRegularFile).toList());
      return executeRuns(runs, runner, jobCount, directory.getPath());
    }
  }

  private int executeRuns(List<BenchmarkRun> runs, ChainRunner runner, int jobCount, Path directory)
      throws IOException, InterruptedException {
    spec.commandLine()
        .getOut()
        .printf("%d runs, %d at a time. Output: %s%n", runs.size(), jobCount, directory);
    List<Path> finishedRuns;
    try (JobPool jobs = new JobPool(jobCount)) {
      finishedRuns =
          jobs.awaitResult(
              JobPool.collectAll(
                  runs.stream()
                      .map(run -> jobs.submitJob(() -> executeRun(run, runner, directory)))
                      .toList()));
    }
    return printTable(finishedRuns);
  }

  private List<BenchmarkRun> planRuns() {
    List<BenchmarkRun> runs = new ArrayList<>();
    for (String pathOrName : scenarios) {
      ScenarioDocument document = overrides.loadDocument(pathOrName);
      document.describeRateCsv().ifPresent(spec.commandLine().getOut()::println);
      for (long seed : batch.listSeeds(document.resolve().seed())) {
        ScenarioDocument seeded = document.withValue("seed", Long.toString(seed), "--seeds");
        ScenarioDocument sized =
            simulated ? seeded : overrides.sizeForMachine(seeded, spec.commandLine().getOut());
        List<Variant> variants = Variant.readVariants(sized);
        ControlLists.requireEffect(spec.commandLine(), variants);
        if (variants.isEmpty()) {
          runs.addAll(planScenario(sized.resolve(), controlSets));
        }
        for (Variant variant : variants) {
          runs.addAll(
              planScenario(
                  variant.resolveAsScenario(),
                  variant.controls() == null ? controlSets : List.of(variant.controls())));
        }
      }
    }
    return runs;
  }

  private List<BenchmarkRun> planScenario(Scenario scenario, List<ControlSet> sets) {
    ControlLists.validateSets(spec.commandLine(), sets, scenario, simulated);
    return sets.stream().map(controls -> new BenchmarkRun(scenario, controls)).toList();
  }

  private Path executeRun(BenchmarkRun run, ChainRunner runner, Path parent)
      throws IOException, InterruptedException {
    Path finished = run.execute(runner, parent, keepsHistories);
    RunRecord result = ResultReader.readRuns(List.of(finished)).get(0);
    spec.commandLine()
        .getOut()
        .printf(
            "  %s, controls %s, seed %d: %s%s%n",
            result.scenario(),
            result.controls(),
            result.seed(),
            result.verdict(),
            result.lostRequests() == null
                ? ""
                : String.format(Locale.ROOT, ", %,.0f lost", result.lostRequests()));
    return finished;
  }

  /** Returns the combined exit status of the results under {@code directories}. */
  private int printTable(List<Path> directories) throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    List<RunRecord> runs = ResultReader.readRuns(directories);
    out.printf(
        "%nEach figure is the worst of the row's runs; p99 and CPU are from before the trigger.%n%n%s",
        BenchmarkTable.formatTable(runs));
    return runs.stream()
        .map(RunRecord::exitStatus)
        .reduce(ExitStatus.EXPECTED, ExitStatus::combine);
  }
}
