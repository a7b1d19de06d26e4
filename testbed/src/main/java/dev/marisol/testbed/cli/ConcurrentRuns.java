package dev.marisol.testbed.cli;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.cluster.CoreSet;
import dev.marisol.testbed.cluster.ProcessRunner;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.JobPool;
import dev.marisol.testbed.run.PlannedRun;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Machine;
import dev.marisol.testbed.scenario.MachineSizing;
import dev.marisol.testbed.scenario.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Executes runs side by side, and prints their progress in their order: a run's lines appear once
 * the runs before it have ended.
 */
record ConcurrentRuns(ChainRunner runner, int jobCount) {
  /** Gives each real run cores of its own, if the machine has room for several. */
  static ConcurrentRuns forProcesses(List<PlannedRun> runs, int maxJobCount) throws IOException {
    Machine machine = Machine.detectLocal();
    int jobCount =
        runs.stream()
            .mapToInt(run -> MachineSizing.countConcurrentRuns(run.scenario(), machine))
            .reduce(Math.min(runs.size(), maxJobCount), Math::min);
    return jobCount > 1 && CoreSet.isSupported()
        ? new ConcurrentRuns(
            new ConfinedRunner(new LinkedBlockingQueue<>(CoreSet.divideCores(jobCount))), jobCount)
        : new ConcurrentRuns(new ProcessRunner(), 1);
  }

  /**
   * Returns the directory of each run.
   *
   * @param idleListener gets the directory of each finished run once no run measures any more. The
   *     cores are mostly idle during the last drain and read-back
   */
  List<Path> executeRuns(
      List<PlannedRun> runs, Path directory, PrintWriter out, Consumer<Path> idleListener)
      throws IOException, InterruptedException {
    List<Path> finishedDirectories = new CopyOnWriteArrayList<>();
    AtomicInteger measuringCount = new AtomicInteger(runs.size());
    Runnable onLoadEnded =
        () -> {
          if (measuringCount.decrementAndGet() == 0) {
            finishedDirectories.forEach(idleListener);
          }
        };
    if (Math.min(jobCount, runs.size()) > 1) {
      out.printf("Running %d at a time.%n", Math.min(jobCount, runs.size()));
    }
    try (JobPool jobs = new JobPool(jobCount)) {
      List<CompletableFuture<Path>> runDirectories = new ArrayList<>();
      List<DeferredWriter> writers = new ArrayList<>();
      for (PlannedRun run : runs) {
        DeferredWriter writer = new DeferredWriter(out);
        PrintWriter progress = new PrintWriter(writer, true);
        progress.printf("%n%s%n", run.getTitle());
        writers.add(writer);
        runDirectories.add(
            jobs.submitJob(
                () -> {
                  Path path =
                      run.execute(runner, directory, new ProgressPrinter(progress, onLoadEnded));
                  finishedDirectories.add(path);
                  return path;
                }));
      }
      List<Path> paths = new ArrayList<>();
      for (int index = 0; index < runs.size(); index++) {
        writers.get(index).release();
        paths.add(jobs.awaitResult(runDirectories.get(index)));
      }
      return paths;
    }
  }

  private record ConfinedRunner(BlockingQueue<CoreSet> freeCores) implements ChainRunner {
    @Override
    public void run(
        Scenario scenario, ControlSet controls, Path runDirectory, ProgressListener listener)
        throws IOException, InterruptedException {
      CoreSet cores = freeCores.take();
      cores.confineThread();
      new ProcessRunner().run(scenario, controls, runDirectory, listener);
      freeCores.add(cores);
    }
  }
}
