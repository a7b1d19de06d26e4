package dev.marisol.testbed.sweep;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.result.Verdict;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.JobPool;
import dev.marisol.testbed.run.PlannedRun;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.SmallForms;
import dev.marisol.testbed.simulation.EarlyStop;
import dev.marisol.testbed.simulation.SimulatedRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.lang3.function.Failable;

/**
 * Simulates shipped scenarios and each of their small forms, and exits 1 if a verdict differs. Run
 * it in the project's root. The arguments are paths such as {@code varied/old-apps}; the default is
 * every scenario that has a form.
 */
public final class SmallFormsMain {
  private SmallFormsMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    List<String> paths = arguments.length > 0 ? List.of(arguments) : SmallForms.listScenarioPaths();
    try (JobPool jobs = new JobPool(Runtime.getRuntime().availableProcessors())) {
      List<CompletableFuture<Boolean>> comparisons =
          paths.stream().map(path -> jobs.submitJob(() -> compareForms(path))).toList();
      int failureCount =
          Collections.frequency(jobs.awaitResult(JobPool.collectAll(comparisons)), false);
      System.out.printf("%d of %d scenarios differ from a form%n", failureCount, paths.size());
      System.exit(failureCount == 0 ? 0 : 1);
    }
  }

  /** Returns whether every form of the scenario at {@code path} has its verdicts. */
  private static boolean compareForms(String path) throws IOException, InterruptedException {
    ScenarioDocument full = ScenarioDocument.load("scenarios/" + path + ".yaml");
    List<Verdict> expected = simulateRuns(full);
    boolean agrees = true;
    for (ScenarioDocument form : SmallForms.listForms(full)) {
      List<Verdict> actual = simulateRuns(form);
      boolean isSame = actual.equals(expected);
      agrees &= isSame;
      System.out.printf(
          "%s at scale %s on %d nodes: %s%s%n",
          path,
          form.resolve().scale(),
          form.resolve().topology().countNodes(),
          actual,
          isSame ? "" : " DIFFERS from " + expected);
    }
    return agrees;
  }

  /** Simulates each variant, or without variants controls off and on. */
  private static List<Verdict> simulateRuns(ScenarioDocument document)
      throws IOException, InterruptedException {
    List<Verdict> verdicts = new ArrayList<>();
    for (PlannedRun run : PlannedRun.planRuns(document, ControlSet.parseAll("off", "on"))) {
      Path directory = Files.createTempDirectory("marisol-forms");
      try {
        verdicts.add(simulateRun(run, directory));
      } finally {
        PathUtils.deleteDirectory(directory);
      }
    }
    return verdicts;
  }

  /** A collapse with controls off takes minutes to simulate, so it ends early, as in a sweep. */
  private static Verdict simulateRun(PlannedRun run, Path directory)
      throws IOException, InterruptedException {
    EarlyStop earlyStop = new EarlyStop(run.scenario());
    boolean mayStopEarly =
        run.controls().equals(ControlSet.OFF) && run.scenario().actions().isEmpty();
    Path runDirectory =
        run.execute(
            new SimulatedRunner(), directory, mayStopEarly ? earlyStop : ProgressListener.SILENT);
    return earlyStop
        .getFinding()
        .map(
            finding -> finding == EarlyStop.Finding.COLLAPSED ? Verdict.COLLAPSED : Verdict.INVALID)
        .orElseGet(Failable.asSupplier(() -> RunChecker.checkRun(List.of(runDirectory)).verdict()));
  }
}
