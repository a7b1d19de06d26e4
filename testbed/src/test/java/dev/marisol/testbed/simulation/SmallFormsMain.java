package dev.marisol.testbed.simulation;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.JobPool;
import dev.marisol.testbed.run.PlannedRun;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.SmallForms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.file.PathUtils;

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
    List<RunResult> expected = simulateRuns(full);
    boolean agrees = true;
    for (ScenarioDocument form : SmallForms.listForms(full)) {
      List<RunResult> actual = simulateRuns(form);
      boolean isSame = describeOutcomes(actual).equals(describeOutcomes(expected));
      agrees &= isSame;
      System.out.printf(
          "%s at scale %s on %d nodes: %s%s%n",
          path,
          form.resolve().scale(),
          form.resolve().topology().countNodes(),
          describeOutcomes(actual),
          isSame ? "" : " DIFFERS from " + describeOutcomes(expected));
    }
    return agrees;
  }

  /** Returns each verdict and, for a run with all controls, the promises that it broke. */
  private static List<String> describeOutcomes(List<RunResult> results) {
    return results.stream()
        .map(
            result ->
                result.verdict()
                    + (result.run().controls().equals("on") ? listBrokenPromises(result) : ""))
        .toList();
  }

  private static String listBrokenPromises(RunResult result) {
    return result.promises().entrySet().stream()
        .filter(promise -> promise.getValue().status() == PromiseStatus.FAIL)
        .map(promise -> " breaks " + promise.getKey())
        .sorted()
        .reduce("", String::concat);
  }

  /** Simulates each variant, or without variants controls off and on. */
  private static List<RunResult> simulateRuns(ScenarioDocument document)
      throws IOException, InterruptedException {
    List<RunResult> results = new ArrayList<>();
    for (PlannedRun run : PlannedRun.planRuns(document, ControlSet.parseAll("off", "on"))) {
      Path directory = Files.createTempDirectory("marisol-forms");
      try {
        results.add(
            RunChecker.checkRun(
                List.of(run.execute(new SimulatedRunner(), directory, ProgressListener.SILENT))));
      } finally {
        PathUtils.deleteDirectory(directory);
      }
    }
    return results;
  }
}
