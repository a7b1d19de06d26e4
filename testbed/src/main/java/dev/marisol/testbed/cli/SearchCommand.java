package dev.marisol.testbed.cli;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.search.FaultPattern;
import dev.marisol.testbed.search.IncidentGenerator;
import dev.marisol.testbed.search.IncidentRunner;
import dev.marisol.testbed.search.Search;
import dev.marisol.testbed.search.Severity;
import dev.marisol.testbed.search.Variation;
import dev.marisol.testbed.simulation.CpuCosts;
import dev.marisol.testbed.simulation.CpuMarginRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code marisol search}. */
@Command(
    name = "search",
    description =
        "Simulates random incidents on a scenario's chain, and writes the worst as minimal scenario files.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  marisol search tonight.yaml",
      "  marisol search --vary all --seed 1001 --incidents 500",
      "  marisol search --faults partition,delay --baseline netflix"
    })
final class SearchCommand implements Callable<Integer> {
  private static final int MAX_INCIDENT_COUNT = 100_000;
  private static final String ALL = "all";

  @Spec private CommandSpec spec;
  @Mixin private ScenarioOptions scenarioOptions = new ScenarioOptions();

  @Option(
      names = "--incidents",
      paramLabel = "N",
      description = "Runs N consecutive seeds, from --seed or the scenario's own. Default: 200.")
  private int incidentCount = 200;

  @Option(
      names = "--vary",
      paramLabel = "LIST",
      split = ",",
      hideParamSyntax = true,
      description =
          "Also draws these for each incident: rate, topology, timeouts, service-times, skews, store-costs, capacities, bottleneck, riders, cpu, scaling, or all.")
  private List<String> variationNames = List.of();

  @Option(
      names = "--faults",
      paramLabel = "LIST",
      split = ",",
      hideParamSyntax = true,
      description = "The fault types to draw. Default: all.")
  private List<String> faultTypeNames = List.of(ALL);

  @Option(
      names = "--patterns",
      paramLabel = "LIST",
      split = ",",
      hideParamSyntax = true,
      description =
          "How an incident's faults relate: independent, mild, siblings, rolling or recurring. Default: all.")
  private List<String> patternNames = List.of(ALL);

  @Option(
      names = "--controls",
      paramLabel = "SET",
      description = "The control set under test. Default: on.")
  private ControlSet controls = ControlSet.ON;

  @Option(
      names = "--baseline",
      paramLabel = "SET",
      description =
          "The control set that it must not do worse than. Default: off, or none for --controls off.")
  private @Nullable ControlSet namedBaseline;

  @Option(
      names = "--no-baseline",
      description = "Runs no baseline, which saves up to half of the time.")
  private boolean skipsBaseline;

  @Option(
      names = "--top",
      paramLabel = "N",
      description = "Prints the worst N incidents of each class. Default: 5.")
  private int listedCount = 5;

  @Option(
      names = "--shrink",
      paramLabel = "N",
      description = "Shrinks N incidents, the worst of each class first. Default: 3.")
  private int shrunkCount = 3;

  @Mixin private JobsOption jobs = new JobsOption();
  @Mixin private OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    Scenario scenario = scenarioOptions.loadDocument().resolve();
    ControlSet baseline = selectBaseline();
    requireNames("--faults", faultTypeNames);
    requireNames("--patterns", patternNames);
    ControlLists.validateSets(
        spec.commandLine(),
        baseline == null ? List.of(controls) : List.of(baseline, controls),
        scenario,
        true);
    IncidentGenerator generator =
        new IncidentGenerator(
            scenario,
            parseNames(
                "--vary", variationNames, EnumSet.allOf(Variation.class), Variation::getName),
            parseNames(
                "--faults", faultTypeNames, IncidentGenerator.FAULT_TYPES, Fault::formatType),
            parseNames(
                "--patterns",
                patternNames,
                EnumSet.allOf(FaultPattern.class),
                FaultPattern::getName));
    Search.Options options =
        new Search.Options(
            scenario.seed(),
            requireCount("--incidents", incidentCount, 1),
            requireCount("--top", listedCount, 0),
            requireCount("--shrink", shrunkCount, 0),
            jobs.getJobCount());
    CpuCosts costs = CpuCostsSetting.readCosts(spec.commandLine());
    Path directory = output.createDirectory("search");
    out.printf(
        "%,d incidents from seed %d, %d at a time. Output: %s%n",
        incidentCount, scenario.seed(), options.jobCount(), directory);
    IncidentRunner runner =
        new IncidentRunner(
            generator,
            new CpuMarginRunner(costs, /* testsExpectedFailure= */ false),
            controls,
            baseline,
            directory);
    Severity worst =
        new Search(runner, options, out)
            .run(directory, scenarioOptions.listInputFiles())
            .get(0)
            .severity();
    if (worst.isViolation()) {
      return ExitStatus.VIOLATED;
    }
    return worst == Severity.INCONCLUSIVE ? ExitStatus.INVALID : ExitStatus.EXPECTED;
  }

  private @Nullable ControlSet selectBaseline() {
    if (namedBaseline == null) {
      return skipsBaseline || controls.equals(ControlSet.OFF) ? null : ControlSet.OFF;
    }
    if (skipsBaseline || controls.equals(namedBaseline)) {
      throw new ParameterException(
          spec.commandLine(),
          "--baseline must differ from --controls, and excludes --no-baseline, got "
              + namedBaseline);
    }
    return namedBaseline;
  }

  private void requireNames(String option, List<String> names) {
    if (names.isEmpty()) {
      throw new ParameterException(
          spec.commandLine(), option + " must list one or more names, got none");
    }
  }

  private int requireCount(String option, int count, int min) {
    return OptionRanges.requireInRange(spec, option, count, min, MAX_INCIDENT_COUNT);
  }

  private <T> Set<T> parseNames(
      String option, List<String> names, Set<T> values, Function<T, String> nameOfValue) {
    List<String> knownNames = values.stream().map(nameOfValue).toList();
    for (String name : names) {
      if (!name.equals(ALL) && !knownNames.contains(name)) {
        throw new ParameterException(
            spec.commandLine(),
            "%s must list %s or %s, got '%s'"
                .formatted(option, String.join(", ", knownNames), ALL, name));
      }
    }
    return values.stream()
        .filter(value -> names.contains(ALL) || names.contains(nameOfValue.apply(value)))
        .collect(Collectors.toSet());
  }
}
