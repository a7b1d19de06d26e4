package dev.marisol.testbed.search;

import dev.marisol.testbed.run.JobPool;
import dev.marisol.testbed.scenario.ScenarioException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Simplifies an incident step by step, for as long as it still shows the same problem.
 *
 * <p>A step removes a fault, takes back a variation other than the rate, or halves a fault's
 * targets, duration, latency or factor. It must preserve the severity, the broken promises and, for
 * a plain loss, half of the avoidable loss.
 *
 * @param parallelism the reductions tried at once, which does not change the result
 */
record IncidentShrinker(
    IncidentRunner runner, JobPool jobs, int parallelism, IncidentResult original) {
  /** Completes with an incident none of whose reductions reproduces {@code original}. */
  CompletableFuture<Trial> shrinkIncident(Trial trial) {
    return tryReductions(trial, 0, 0);
  }

  /**
   * Tries the reductions in a cycle, from {@code index}. After a success the cycle continues at the
   * same index, since the reductions before it have just failed on a similar incident.
   */
  private CompletableFuture<Trial> tryReductions(Trial trial, int index, int failureCount) {
    List<Incident> reductions = trial.incident().listReductions();
    if (failureCount >= reductions.size()) {
      return CompletableFuture.completedFuture(trial);
    }
    int firstIndex = index % reductions.size();
    int batchSize = Math.min(parallelism, reductions.size() - failureCount);
    return JobPool.collectAll(
            IntStream.range(firstIndex, firstIndex + batchSize)
                .mapToObj(
                    next ->
                        jobs.submitJob(
                            () -> runReduction(reductions.get(next % reductions.size()))))
                .toList())
        .thenCompose(
            results -> {
              for (int offset = 0; offset < batchSize; offset++) {
                if (results.get(offset).isPresent()) {
                  return tryReductions(
                      results.get(offset).get(), (firstIndex + offset) % reductions.size(), 0);
                }
              }
              return tryReductions(trial, firstIndex + batchSize, failureCount + batchSize);
            });
  }

  private Optional<Trial> runReduction(Incident incident) throws IOException, InterruptedException {
    try {
      return Optional.of(runner.runIncident(incident))
          .filter(trial -> reproducesOriginal(trial.result()));
    } catch (ScenarioException e) {
      // Without one of its variations, the chain may lack a fault's target.
      return Optional.empty();
    }
  }

  private boolean reproducesOriginal(IncidentResult result) {
    return result.severity() == original.severity()
        && result.brokenPromises().containsAll(original.brokenPromises())
        && result.failsToRecover() == original.failsToRecover()
        && (original.severity() != Severity.LOSS
            || 2 * result.counts().computeAvoidableLoss()
                >= original.counts().computeAvoidableLoss());
  }
}
