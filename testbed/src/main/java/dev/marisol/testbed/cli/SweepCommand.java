package dev.marisol.testbed.cli;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.cluster.ProcessRunner;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.run.JobPool;
import dev.marisol.testbed.run.LockedDirectory;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ServiceSpec;
import dev.marisol.testbed.scenario.Variant;
import dev.marisol.testbed.service.RunProxy;
import dev.marisol.testbed.simulation.CpuMarginRunner;
import dev.marisol.testbed.sweep.Axis;
import dev.marisol.testbed.sweep.CellFiles;
import dev.marisol.testbed.sweep.MapConfirmer;
import dev.marisol.testbed.sweep.MapFiles;
import dev.marisol.testbed.sweep.MapSummary;
import dev.marisol.testbed.sweep.PointClassifier;
import dev.marisol.testbed.sweep.Region;
import dev.marisol.testbed.sweep.RunClassifier;
import dev.marisol.testbed.sweep.Sweep;
import dev.marisol.testbed.sweep.SweepPlan;
import dev.marisol.testbed.sweep.VulnerabilityMap;
import dev.marisol.testbed.sweep.VulnerabilityMap.Confirmation;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code marisol sweep}. */
@Command(
    name = "sweep",
    description = "Simulates a map of the loads and triggers that leave the chain collapsed.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  marisol sweep cache-restart",
      "  marisol sweep surge --y faults.0.factor=1.1..5.0 --controls off",
      "  marisol sweep store-slowdown --x booking.retries=0..3 --y booking.timeout=50ms..500ms",
      "  marisol sweep tonight.yaml --confirm",
      "  marisol sweep my-service.yaml --allow-commands"
    })
final class SweepCommand implements Callable<Integer> {
  private static final int RUNS_PER_PROGRESS_LINE = 50;

  @Spec private CommandSpec spec;
  @Mixin private ScenarioOptions scenarioOptions = new ScenarioOptions();

  @Option(
      names = "--x",
      paramLabel = "KEY=MIN..MAX",
      description = "The bisected axis. Default: the load.")
  private @Nullable String xAxis;

  @Option(
      names = "--y",
      paramLabel = "KEY=MIN..MAX",
      description = "The axis of the rows. Default: faults.0.duration=100ms..10s.")
  private @Nullable String yAxis;

  @Option(
      names = "--rows",
      paramLabel = "N",
      description = "Values of --y besides the scenario's own. Default: 4.")
  private int rowCount = 4;

  @Option(
      names = "--controls",
      paramLabel = "LIST",
      split = ",",
      hideParamSyntax = true,
      description = ControlLists.SYNTAX + " Default: off,on.")
  private List<ControlSet> controlSets = ControlSet.parseAll("off", "on");

  @Option(
      names = "--variant",
      paramLabel = "NAME",
      description =
          "Maps this variant of the scenario. Default: the scenario without its variants.")
  private @Nullable String variantName;

  @Option(
      names = "--no-early-stop",
      description = "Runs every point to its end and checks its promises.")
  private boolean completesRuns;

  @Option(
      names = "--all-seeds",
      description = "Runs all seeds at every point, and not only near a boundary.")
  private boolean runsAllSeeds;

  @Option(
      names = "--confirm",
      description = "Runs a point on each side of the safe load on real processes.")
  private boolean confirmsBoundary;

  @Option(
      names = "--confirm-random",
      paramLabel = "N",
      description = "Runs N random points of the map on real processes.")
  private int randomPointCount;

  @Mixin private BatchOptions batch = new BatchOptions();
  @Mixin private ServiceOptions serviceOptions = new ServiceOptions();
  @Mixin private OutputOption output = new OutputOption();

  /** Those of the variant that {@code --variant} names, if it states any. */
  private @Nullable ControlSet variantControls;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    ScenarioDocument document = selectVariant(scenarioOptions.loadDocument());
    if (document.hasService()) {
      return sweepService(document, out);
    }
    SweepPlan plan = createPlan(document);
    plan.document().describeRateCsv().ifPresent(out::println);
    SweepPlan simulatedPlan =
        scenarioOptions.getOverrides().hasScale()
            ? plan.withCpuScale(scenarioOptions.readFileScale())
            : plan.withReducedScale();
    ChainRunner runner =
        new CpuMarginRunner(
            CpuCostsSetting.readCosts(spec.commandLine()), /* testsExpectedFailure= */ false);
    Scenario scenario = simulatedPlan.document().resolve();
    int jobCount = batch.getJobCount();
    if (confirmsBoundary || randomPointCount > 0) {
      // Refuses a scenario that this machine cannot run before the map is simulated.
      scenarioOptions.getOverrides().requireResources(document);
    }
    try (LockedDirectory directory =
        LockedDirectory.acquire(output.createDirectory(scenario.name() + "-sweep"))) {
      directory.archiveEntries(
          List.of(MapFiles.JSON_FILE, MapFiles.HTML_FILE, CellFiles.DIRECTORY_NAME),
          scenarioOptions.listInputFiles());
      return runSweep(plan, simulatedPlan, runner, jobCount, directory.getPath());
    }
  }

  private int sweepService(ScenarioDocument document, PrintWriter out)
      throws IOException, InterruptedException {
    Scenario scenario = document.resolve();
    ControlSet controls =
        variantControls == null ? ServiceSpec.CONTROLS : ServiceSpec.adaptControls(variantControls);
    ServiceSweepRun sweep = new ServiceSweepRun(document, controls, xAxis, out);
    serviceOptions.checkScenario(scenario, /* runsCommands= */ true);
    ControlLists.validateSets(
        spec.commandLine(), List.of(controls), scenario, /* simulated= */ false);
    RunProxy.checkRun(scenario, controls);
    try (LockedDirectory directory =
        LockedDirectory.acquire(output.createDirectory(scenario.name() + "-sweep"))) {
      return sweep.runSweep(directory, scenarioOptions.listInputFiles());
    }
  }

  private int runSweep(
      SweepPlan plan, SweepPlan simulatedPlan, ChainRunner runner, int jobCount, Path directory)
      throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    Scenario scenario = simulatedPlan.document().resolve();
    out.printf(
        "%s: simulating %s against %s at scale %s, %d at a time. Output: %s%n",
        scenario.name(), plan.x().key(), plan.y().key(), scenario.scale(), jobCount, directory);

    double fullScale =
        scenarioOptions.getOverrides().hasScale()
            ? scenarioOptions.readFileScale()
            : plan.document().resolve().scale();
    PointClassifier simulation =
        new RunClassifier(
            runner, directory, !completesRuns, Math.max(1, fullScale / scenario.scale()));
    VulnerabilityMap map;
    try (JobPool jobs = new JobPool(jobCount)) {
      Sweep sweep =
          new Sweep(simulatedPlan, simulation, jobs, new CellFiles(directory), this::printProgress);
      sweep.setRunsAllSeeds(runsAllSeeds);
      map = sweep.computeMap();
    }
    MapFiles.writeFiles(map, directory);
    new MapSummary(map).printSummary(out);
    MapConfirmer confirmer =
        new MapConfirmer(
            simulatedPlan,
            simulation,
            plan,
            new RunClassifier(new ProcessRunner(), directory, false));
    int status = confirmPoints(map, confirmer, directory);
    out.println("Map: " + directory.resolve(MapFiles.HTML_FILE));
    VulnerabilityMap.RunCounts counts = map.runCounts();
    return ExitStatus.combine(
        status,
        getStatus(counts.violatedSafety() > 0, counts.invalid() + counts.unknownSafety() > 0));
  }

  private SweepPlan createPlan(ScenarioDocument document) {
    Scenario scenario = document.resolve();
    ControlLists.validateSets(spec.commandLine(), controlSets, scenario, true);
    batch.requireInRange("--confirm-random", randomPointCount, 0);
    return new SweepPlan(
        document,
        xAxis == null ? SweepPlan.createDefaultX(document) : Axis.parse(xAxis),
        yAxis == null ? SweepPlan.createDefaultY(document) : Axis.parse(yAxis),
        batch.requireInRange("--rows", rowCount, 0),
        controlSets,
        batch.listSeeds(scenario.seed()));
  }

  /**
   * Returns the document without variants. A variant's controls become the default of the option.
   */
  private ScenarioDocument selectVariant(ScenarioDocument document) {
    List<Variant> variants = Variant.readVariants(document);
    List<String> names = variants.stream().map(Variant::name).toList();
    if (variantName == null) {
      if (variants.isEmpty()) {
        return document;
      }
      spec.commandLine()
          .getOut()
          .printf("The map is without the variants %s; --variant NAME maps one.%n", names);
      return document.withValue("variants", "[]", "sweep");
    }
    if (!names.contains(variantName)) {
      throw new ParameterException(
          spec.commandLine(),
          "--variant must be one of %s, got '%s'".formatted(names, variantName));
    }
    Variant variant = variants.get(names.indexOf(variantName));
    variantControls = variant.controls();
    if (variantControls != null
        && !spec.commandLine().getParseResult().hasMatchedOption("--controls")) {
      controlSets = List.of(variantControls);
    }
    return variant.document();
  }

  private void printProgress(VulnerabilityMap.RunCounts counts) {
    if (counts.total() % RUNS_PER_PROGRESS_LINE == 0) {
      spec.commandLine().getOut().printf("  %d runs finished%n", counts.total());
    }
  }

  /** Rewrites the map's files after each point, since a point takes minutes. */
  private int confirmPoints(VulnerabilityMap map, MapConfirmer confirmer, Path directory)
      throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    List<MapConfirmer.Point> points =
        new ArrayList<>(confirmsBoundary ? MapConfirmer.listBoundaryPoints(map) : List.of());
    points.addAll(MapConfirmer.drawRandomPoints(map, randomPointCount));
    List<Confirmation> confirmations = new ArrayList<>();
    int status = ExitStatus.EXPECTED;
    for (MapConfirmer.Point point : points) {
      out.printf("Confirming point %d of %d%n", confirmations.size() + 1, points.size());
      Confirmation result = confirmer.confirmPoint(point);
      confirmations.add(result);
      MapFiles.writeFiles(map.withConfirmations(confirmations), directory);
      out.println("  " + new MapSummary(map).describeConfirmation(result));
      boolean violated = result.violatedSafety() || map.isRefutedBy(result);
      status = ExitStatus.combine(status, getStatus(violated, result.real() == Region.INVALID));
    }
    return status;
  }

  private static int getStatus(boolean violated, boolean invalid) {
    return violated ? ExitStatus.VIOLATED : invalid ? ExitStatus.INVALID : ExitStatus.EXPECTED;
  }
}
