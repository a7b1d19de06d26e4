package dev.marisol.testbed.cli;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.cluster.ProcessRunner;
import dev.marisol.testbed.report.ResultCommands;
import dev.marisol.testbed.report.RunAssessment;
import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.run.LockedDirectory;
import dev.marisol.testbed.run.PlannedRun;
import dev.marisol.testbed.run.RunNotes;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ScenarioException;
import dev.marisol.testbed.service.ServiceSweep;
import dev.marisol.testbed.service.ServiceSweep.Outcome;
import dev.marisol.testbed.service.ServiceSweep.Sample;
import dev.marisol.testbed.service.UnhealthyServiceException;
import dev.marisol.testbed.sweep.Axis;
import dev.marisol.testbed.sweep.Boundary;
import dev.marisol.testbed.sweep.MapFiles;
import dev.marisol.testbed.sweep.SweepPlan;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** {@code marisol sweep} of a user's own service: the safe load, from real runs. */
final class ServiceSweepRun {
  private static final int FORMAT_VERSION = 1;
  private static final String RECOVERED = "recovered";

  /** The content of {@code sweep.json}. Its keys mean what they do in the map of a chain. */
  private record SweepFile(
      int formatVersion,
      String scenario,
      boolean simulated,
      Axis x,
      List<Panel> panels,
      List<Sample> runs) {}

  private record Panel(String controls, Boundary safeLoad) {}

  private final ScenarioDocument document;
  private final ControlSet controls;
  private final Axis axis;
  private final PrintWriter out;
  private final ServiceSweep sweep;
  private final ProcessRunner runner = new ProcessRunner();
  private final List<Path> finishedRuns = new ArrayList<>();

  /** Refuses a sweep that cannot be made. {@code axisText} is null for the default axis. */
  ServiceSweepRun(
      ScenarioDocument source, ControlSet controls, @Nullable String axisText, PrintWriter out) {
    Scenario scenario = source.resolve();
    if (Objects.requireNonNull(scenario.service()).reset().isEmpty()) {
      throw new ScenarioException(
          "a sweep of a service needs service.reset, since a run may leave the service collapsed");
    }
    if (scenario.scale() != 1) {
      throw new ScenarioException(
          "a sweep of a service needs scale 1, since scale lowers the load and not the service's capacity, got "
              + scenario.scale());
    }
    document = expectRecovery(source);
    this.controls = controls;
    axis = axisText == null ? SweepPlan.createDefaultX(document) : Axis.parse(axisText);
    this.out = out;
    List.of(axis.min(), axis.max()).forEach(value -> planRun(1, value));
    sweep =
        new ServiceSweep(
            axis,
            Axis.parseValue(document.findText(axis.key()).orElse(""), axis.unit())
                .orElse(axis.max()));
  }

  /**
   * A safe load recovers, whatever the scenario expects at its own rate. Its limits still apply.
   */
  static ScenarioDocument expectRecovery(ScenarioDocument source) {
    if (source.findText("expect").isPresent()) {
      return replaceVerdict(source, "expect");
    }
    ScenarioDocument changed = source;
    for (String entry : List.of("expect", "expect.controls_off", "expect.controls_on")) {
      changed = replaceVerdict(changed, entry);
    }
    return changed;
  }

  /** {@code entry} is a verdict, or a mapping that may have one. */
  private static ScenarioDocument replaceVerdict(ScenarioDocument document, String entry) {
    String path = document.findText(entry).isPresent() ? entry : entry + ".verdict";
    return document.findText(path).filter(verdict -> !verdict.equals(RECOVERED)).isPresent()
        ? document.withValue(path, RECOVERED, "sweep")
        : document;
  }

  /** Rewrites the results after each run, and returns the exit status. */
  int runSweep(LockedDirectory directory, List<Path> inputFiles)
      throws IOException, InterruptedException {
    Path path = directory.getPath();
    List<String> names = new ArrayList<>(List.of(MapFiles.JSON_FILE));
    IntStream.rangeClosed(1, ServiceSweep.MAX_RUN_COUNT).forEach(n -> names.add("run-" + n));
    directory.archiveRuns(names, inputFiles);
    String name = document.resolve().name();
    out.printf(
        "%s: bisecting %s from %s to %s in at most %d real runs. Output: %s%n",
        name,
        axis.key(),
        axis.formatValue(axis.min()),
        axis.formatValue(axis.max()),
        ServiceSweep.MAX_RUN_COUNT,
        path);
    while (sweep.runNext((runNumber, value) -> runSample(runNumber, value, path))) {
      Boundary safeLoad = new Boundary(sweep.getHighestSafe(), sweep.getLowestUnsafe(), false);
      JsonFiles.replaceFile(
          path.resolve(MapFiles.JSON_FILE),
          new SweepFile(
              FORMAT_VERSION,
              name,
              false,
              axis,
              List.of(new Panel(controls.name(), safeLoad)),
              sweep.getSamples()));
      publishResults(path, ExitStatus.INVALID);
    }
    if (!sweep.isInvalid()) {
      publishResults(path, getExitStatus());
    }
    out.println();
    sweep.getSamples().forEach(sample -> out.println(describeSample(sample)));
    out.printf("%n%s%n", describeSafeLoad());
    return getExitStatus();
  }

  private void publishResults(Path directory, int exitStatus) throws IOException {
    if (finishedRuns.isEmpty()) {
      Scenario scenario = document.resolve();
      ResultCommands.publishEmptySweep(
          scenario.name(), scenario.seed(), scenario.scale(), directory, exitStatus);
    } else {
      ResultCommands.publishSweepRuns(finishedRuns, directory, exitStatus);
    }
  }

  private int getExitStatus() {
    if (sweep.isInvalid()) {
      return ExitStatus.INVALID;
    }
    return sweep.getHighestSafe() == null ? ExitStatus.VIOLATED : ExitStatus.EXPECTED;
  }

  private PlannedRun planRun(int runNumber, double value) {
    ScenarioDocument point = document.withValue(axis.key(), axis.formatValue(value), "--set");
    Scenario scenario = point.resolve();
    return new PlannedRun(
        "run-" + runNumber,
        scenario,
        controls,
        new RunNotes(formatAssignment(value), scenario.description(), point.listOverrides()));
  }

  private Sample runSample(int runNumber, double value, Path directory)
      throws IOException, InterruptedException {
    PlannedRun run = planRun(runNumber, value);
    out.printf(
        "%nRun %d of at most %d: %s%n",
        runNumber, ServiceSweep.MAX_RUN_COUNT, formatAssignment(value));
    Sample sample;
    try {
      finishedRuns.add(run.execute(runner, directory, new ProgressPrinter(out)));
      RunAssessment assessment = RunAssessment.assessRun(directory.resolve(run.directoryName()));
      sample =
          new Sample(value, classifyRun(assessment), assessment.summary(), run.directoryName());
    } catch (IOException failure) {
      boolean isOverloaded =
          UnhealthyServiceException.findIn(failure)
              .filter(UnhealthyServiceException::isUnderLoad)
              .isPresent();
      sample =
          new Sample(
              value,
              isOverloaded ? Outcome.UNSAFE : Outcome.INVALID,
              String.valueOf(failure.getMessage()),
              run.directoryName());
    }
    out.println("  " + describeSample(sample));
    return sample;
  }

  private static Outcome classifyRun(RunAssessment assessment) {
    if (assessment.exitStatus() == ExitStatus.EXPECTED) {
      return Outcome.SAFE;
    }
    return assessment.exitStatus() == ExitStatus.VIOLATED
            || assessment.isOnlyUnhealthyBeforeTrigger()
        ? Outcome.UNSAFE
        : Outcome.INVALID;
  }

  private String describeSample(Sample sample) {
    return "%s: %s: %s"
        .formatted(
            formatAssignment(sample.x()),
            sample.outcome().name().toLowerCase(Locale.ROOT),
            sample.summary());
  }

  private String describeSafeLoad() {
    Double safe = sweep.getHighestSafe();
    Double unsafe = sweep.getLowestUnsafe();
    String prefix = sweep.isInvalid() ? "The sweep ended at an invalid run. " : "";
    if (safe == null) {
      return prefix + "No safe load was found.";
    }
    return prefix
        + (unsafe == null
            ? "Safe load: at least %s. No run failed; --x sets a higher maximum."
                .formatted(formatAssignment(safe))
            : "Safe load: %s. The run at %s failed."
                .formatted(formatAssignment(safe), axis.formatValue(unsafe)));
  }

  private String formatAssignment(double value) {
    return axis.key() + "=" + axis.formatValue(value);
  }
}
