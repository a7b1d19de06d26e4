package dev.marisol.testbed.cli;

import dev.marisol.testbed.calibration.Calibration;
import dev.marisol.testbed.calibration.CostFit;
import dev.marisol.testbed.calibration.Observation;
import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.run.JobPool;
import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.run.LockedDirectory;
import dev.marisol.testbed.run.OutputDirectory;
import dev.marisol.testbed.run.PlannedRun;
import dev.marisol.testbed.simulation.CpuCosts;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code marisol calibrate}. */
@Command(
    name = "calibrate",
    description =
        "Measures what each kind of work costs a real node on this machine, and writes the costs"
            + " that a simulation would charge to "
            + CpuCosts.FILE_NAME
            + ". Needs an idle machine.")
final class CalibrateCommand implements Callable<Integer> {
  private static final int CORES_PER_WORKLOAD = 3;
  private static final String OBSERVATIONS_FILE = "observations.json";

  @Spec private CommandSpec spec;
  @Mixin private OutputOption output = new OutputOption();

  @Option(
      names = "--jobs",
      paramLabel = "N",
      description = "Workloads at a time. Default: one per " + CORES_PER_WORKLOAD + " cores.")
  private int jobCount =
      Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_WORKLOAD);

  @Option(
      names = "--resume",
      description = "Keeps the workloads that an earlier calibration in --output has measured.")
  private boolean resumes;

  @Override
  public Integer call() throws IOException, InterruptedException {
    OptionRanges.requireInRange(spec, "--jobs", jobCount, 1, 100);
    try (LockedDirectory directory = LockedDirectory.acquire(output.createDirectory("calibrate"))) {
      Path file = directory.getPath().resolve(OBSERVATIONS_FILE);
      List<Observation> observations = new ArrayList<>();
      if (resumes && Files.exists(file)) {
        observations.addAll(List.of(JsonFiles.readFile(file, Observation[].class)));
      } else {
        directory.archiveEntries(List.of(OBSERVATIONS_FILE, CpuCosts.FILE_NAME), List.of());
      }
      return calibrateCosts(directory.getPath(), observations);
    }
  }

  private int calibrateCosts(Path directory, List<Observation> observations)
      throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    observeWorkloads(directory, observations, out);
    CpuCosts costs = CostFit.fitCosts(observations, CpuCosts.SHIPPED);
    String columns = "%-34s %-8s %8s %8s %8s%n";
    out.printf(columns, "cores used by workload", "tier", "real", "shipped", "fitted");
    for (Observation each : observations) {
      out.printf(
          columns,
          each.workload(),
          each.tier().getName(),
          formatCores(each.cores()),
          formatCores(each.predictCores(CpuCosts.SHIPPED)),
          formatCores(each.predictCores(costs)));
    }
    JsonFiles.writeFile(directory.resolve(CpuCosts.FILE_NAME), costs);
    out.printf(
        "Simulations charge these costs if %s is %s%n",
        CpuCostsSetting.VARIABLE, directory.resolve(CpuCosts.FILE_NAME).toAbsolutePath());
    return ExitStatus.EXPECTED;
  }

  /** Adds the workloads that {@code observations} lacks, and saves it after each. */
  private void observeWorkloads(Path directory, List<Observation> observations, PrintWriter out)
      throws IOException, InterruptedException {
    Set<String> measuredNames =
        observations.stream().map(Observation::workload).collect(Collectors.toSet());
    List<PlannedRun> workloads =
        Calibration.listWorkloads().stream()
            .filter(workload -> !measuredNames.contains(workload.notes().variant()))
            .toList();
    out.printf("Running %d workloads of about 30 s, %d at a time.%n", workloads.size(), jobCount);
    Path runs = OutputDirectory.createUnique(directory, "workloads");
    try (JobPool pool = new JobPool(jobCount)) {
      List<CompletableFuture<List<Observation>>> results =
          workloads.stream()
              .map(workload -> pool.submitJob(() -> Calibration.observeWorkload(workload, runs)))
              .toList();
      for (CompletableFuture<List<Observation>> result : results) {
        List<Observation> measured = pool.awaitResult(result);
        observations.addAll(measured);
        JsonFiles.replaceFile(directory.resolve(OBSERVATIONS_FILE), observations);
        out.println("  measured " + measured.get(0).workload());
      }
    }
    PathUtils.deleteDirectory(runs);
  }

  private static String formatCores(double cores) {
    return "%.3f".formatted(cores);
  }
}
