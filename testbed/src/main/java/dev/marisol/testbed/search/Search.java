package dev.marisol.testbed.search;

import dev.marisol.testbed.run.JobPool;
import dev.marisol.testbed.run.LockedDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Runs incidents, ranks them, and writes the worst as scenario files. */
public final class Search {
  private static final int INCIDENTS_PER_PROGRESS_LINE = 10;

  private final IncidentRunner runner;
  private final Options options;
  private final PrintWriter out;
  private int finishedCount;
  private int violationCount;
  private long lostRequests;

  /**
   * The size of a search.
   *
   * @param listedCount the worst incidents of each class to print
   * @param shrunkCount the incidents to shrink: the worst of each class, then the second worst
   */
  public record Options(
      long firstSeed, int incidentCount, int listedCount, int shrunkCount, int jobCount) {}

  /** {@code rank} counts from 1 within the trial's class. */
  private record RankedTrial(int rank, Trial trial) {}

  public Search(IncidentRunner runner, Options options, PrintWriter out) {
    this.runner = runner;
    this.options = options;
    this.out = out;
  }

  /** Returns the results, the worst first. Refuses to archive any of {@code inputFiles}. */
  public List<IncidentResult> run(Path outputDirectory, List<Path> inputFiles)
      throws IOException, InterruptedException {

    SearchPrinter printer = new SearchPrinter(runner.controls(), runner.baseline(), out);
    try (LockedDirectory directory = LockedDirectory.acquire(outputDirectory);
        JobPool jobs = new JobPool(options.jobCount())) {
      SearchFiles files = new SearchFiles(directory, inputFiles);
      List<Trial> trials = runIncidents(jobs);
      List<IncidentResult> results = trials.stream().map(Trial::result).toList();
      SearchSummary summary =
          SearchSummary.fromResults(runner.controls(), runner.baseline(), results);
      files.writeSummary(summary);
      printer.printTotals(summary);
      List<RankedTrial> ranked = rankWithinClasses(trials);
      for (RankedTrial entry : ranked) {
        Trial trial = entry.trial();
        if (entry.rank() <= options.listedCount()) {
          printer.printTrial(entry.rank(), trial, files.writeScenario(trial.scenario(), ""));
        } else if (trial.result().severity() != Severity.LOSS) {
          files.writeScenario(trial.scenario(), "");
        }
      }
      List<RankedTrial> worst =
          ranked.stream()
              .sorted(Comparator.comparingInt(RankedTrial::rank))
              .limit(options.shrunkCount())
              .toList();
      List<CompletableFuture<Trial>> shrunk =
          startShrinking(worst.stream().map(RankedTrial::trial).toList(), jobs);
      for (int index = 0; index < shrunk.size(); index++) {
        Trial minimal = jobs.awaitResult(shrunk.get(index));
        printer.printTrial(
            worst.get(index).rank(), minimal, files.writeScenario(minimal.scenario(), "-minimal"));
      }
      return results;
    }
  }

  /** Leaves out the incidents that lost nothing. */
  private static List<RankedTrial> rankWithinClasses(List<Trial> worstFirst) {
    Map<Severity, Integer> counts = new EnumMap<>(Severity.class);
    List<RankedTrial> ranked = new ArrayList<>();
    for (Trial trial : worstFirst) {
      Severity severity = trial.result().severity();
      if (severity != Severity.NO_LOSS) {
        ranked.add(new RankedTrial(counts.merge(severity, 1, Integer::sum), trial));
      }
    }
    return ranked;
  }

  private List<Trial> runIncidents(JobPool jobs) throws IOException, InterruptedException {
    List<CompletableFuture<Trial>> trials =
        IntStream.range(0, options.incidentCount())
            .mapToObj(index -> jobs.submitJob(() -> runSeed(options.firstSeed() + index)))
            .toList();
    return jobs.awaitResult(JobPool.collectAll(trials)).stream()
        .sorted(Comparator.comparing(Trial::result, IncidentResult.WORST_FIRST))
        .toList();
  }

  private Trial runSeed(long seed) throws IOException, InterruptedException {
    Trial trial = runner.runIncident(runner.generator().drawIncident(seed));
    reportProgress(trial.result());
    return trial;
  }

  private List<CompletableFuture<Trial>> startShrinking(List<Trial> worst, JobPool jobs) {
    if (worst.isEmpty()) {
      return List.of();
    }
    out.printf("%nShrinking the worst %d%n", worst.size());
    int parallelism = Math.max(1, options.jobCount() / worst.size());
    return worst.stream()
        .map(
            trial ->
                new IncidentShrinker(runner, jobs, parallelism, trial.result())
                    .shrinkIncident(trial))
        .toList();
  }

  private synchronized void reportProgress(IncidentResult result) {
    finishedCount++;
    violationCount += result.severity().isViolation() ? 1 : 0;
    lostRequests += result.counts().lostRequests();
    if (finishedCount % INCIDENTS_PER_PROGRESS_LINE == 0
        || finishedCount == options.incidentCount()) {
      out.printf(
          "  %,d of %,d incidents: %,d violations, %,d requests lost%n",
          finishedCount, options.incidentCount(), violationCount, lostRequests);
    }
  }
}
