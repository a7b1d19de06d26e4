package dev.marisol.testbed.cli;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.benchmark.IncidentArchive;
import dev.marisol.testbed.benchmark.IncidentBatch;
import dev.marisol.testbed.benchmark.IncidentComparison;
import dev.marisol.testbed.benchmark.IncidentRow;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.run.LockedDirectory;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.Variant;
import dev.marisol.testbed.simulation.SimulatedRunner;
import dev.marisol.testbed.simulation.SimulationHooks;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code marisol incidents}. */
@Command(
    name = "incidents",
    description = "Simulates stored incidents, and compares their loss with recorded results.",
    footerHeading = "%nExample:%n",
    footer = {
      "  marisol incidents benchmarks/incidents/incidents.yaml.gz --seeds 8100000..8100199 \\",
      "    --compare benchmarks/incidents/controls-0.4.0.csv"
    })
final class IncidentsCommand implements Callable<Integer> {
  private static final Pattern SEED_RANGE =
      Pattern.compile("([0-9]{1,18})(?:\\.\\.([0-9]{1,18}))?");

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "FILE", description = "A gzip file of scenarios with distinct seeds.")
  private Path archive = Path.of("");

  @Option(
      names = "--seeds",
      paramLabel = "LIST",
      split = ",",
      hideParamSyntax = true,
      description = "The incidents to run, as seeds and ranges FIRST..LAST. Default: all.")
  private List<String> seedRanges = List.of();

  @Option(
      names = "--compare",
      paramLabel = "CSV",
      description = "The " + IncidentBatch.RESULT_FILE + " of an earlier run.")
  private @Nullable Path recordedFile;

  @Option(names = "--controls", paramLabel = "SET", description = "Default: on.")
  private ControlSet controls = ControlSet.ON;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Sets a key in every incident.")
  private List<String> assignments = new ArrayList<>();

  @Mixin private JobsOption jobs = new JobsOption();
  @Mixin private OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    int jobCount = jobs.getJobCount();
    // This measures losses and passes no verdict, so it repeats no run with other costs.
    ChainRunner runner =
        new SimulatedRunner(
            SimulationHooks.chargeCosts(CpuCostsSetting.readCosts(spec.commandLine())));
    Map<Long, IncidentRow> recorded =
        recordedFile == null ? null : IncidentRow.readRows(recordedFile);
    List<Scenario> incidents =
        selectIncidents(IncidentArchive.readIncidents(archive)).values().stream()
            .map(this::resolveIncident)
            .toList();
    List<IncidentRow> rows;
    try (LockedDirectory directory = LockedDirectory.acquire(output.createDirectory("incidents"))) {
      directory.archiveEntries(
          List.of(IncidentBatch.RESULT_FILE, IncidentBatch.SCENARIO_DIRECTORY),
          recordedFile == null ? List.of(archive) : List.of(archive, recordedFile));
      out.printf(
          "%,d incidents, %d at a time. Output: %s%n",
          incidents.size(), jobCount, directory.getPath());
      rows =
          new IncidentBatch(runner, controls, directory.getPath(), out)
              .runIncidents(incidents, jobCount);
    }
    if (recorded != null) {
      new IncidentComparison(recorded, rows, out).printComparison();
    }
    return ExitStatus.combine(
        reportSeeds(
            rows, IncidentRow::isUnsafe, "crashed or broke a safety promise", ExitStatus.VIOLATED),
        reportSeeds(
            rows,
            IncidentRow::hasUnknownSafety,
            "have a safety promise that is unknown",
            ExitStatus.INVALID));
  }

  /** Prints the seeds of the rows that match, and returns {@code exitStatus} if there are any. */
  private int reportSeeds(
      List<IncidentRow> rows, Predicate<IncidentRow> matcher, String finding, int exitStatus) {
    List<Long> seeds = rows.stream().filter(matcher).map(IncidentRow::seed).toList();
    if (seeds.isEmpty()) {
      return ExitStatus.EXPECTED;
    }
    spec.commandLine().getOut().printf("%nThese seeds %s: %s%n", finding, seeds);
    return exitStatus;
  }

  private Scenario resolveIncident(ScenarioDocument incident) {
    ScenarioDocument changed = incident;
    for (String assignment : assignments) {
      changed = changed.withAssignment(assignment);
    }
    changed.rejectIneffectiveOverrides();
    Scenario scenario = changed.resolve();
    if (!scenario.expectations().isEmpty() || !Variant.readVariants(changed).isEmpty()) {
      throw new ParameterException(
          spec.commandLine(),
          scenario.name() + " must have no expect and no variants; marisol run checks those");
    }
    if (scenario.service() != null || !changed.findText("seed").equals(incident.findText("seed"))) {
      throw new ParameterException(
          spec.commandLine(), scenario.name() + " must keep its seed, and must have no service");
    }
    ControlLists.validateSets(spec.commandLine(), List.of(controls), scenario, true);
    return scenario;
  }

  private Map<Long, ScenarioDocument> selectIncidents(NavigableMap<Long, ScenarioDocument> all) {
    if (all.isEmpty()) {
      throw new ParameterException(
          spec.commandLine(), archive + " must hold an incident, got none");
    }
    if (seedRanges.isEmpty()) {
      return all;
    }
    Map<Long, ScenarioDocument> selected = new TreeMap<>();
    for (String range : seedRanges) {
      Matcher matcher = SEED_RANGE.matcher(range);
      long first = matcher.matches() ? Long.parseLong(matcher.group(1)) : -1;
      long last = first >= 0 && matcher.group(2) != null ? Long.parseLong(matcher.group(2)) : first;
      if (first > last || all.subMap(first, true, last, true).isEmpty()) {
        throw new ParameterException(
            spec.commandLine(),
            "--seeds must list seeds or ranges FIRST..LAST of the incidents %d..%d, got '%s'"
                .formatted(all.firstKey(), all.lastKey(), range));
      }
      selected.putAll(all.subMap(first, true, last, true));
    }
    return selected;
  }
}
