package dev.marisol.services.store;

import dev.marisol.controls.NanoClock;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Predicts how long a leader's next commit takes: the rest of the sync in progress, plus the
 * longest that a commit of the latest batch took, or has taken so far, beyond such a wait. Confined
 * to the query loop.
 */
final class CommitLatencyEstimator {
  private final NanoClock clock;
  private final LongSupplier remainingSyncNanos;
  private final Set<Commit> pendingCommits = new LinkedHashSet<>();
  private long batchStartNanos;
  private long batchLatencyNanos;

  /** A log entry on its way to a majority. */
  final class Commit {
    private final long startNanos = clock.nanoTime();
    private final long syncWaitNanos = remainingSyncNanos.getAsLong();

    void finish() {
      pendingCommits.remove(this);
      // A batch ends with the first commit that began after the batch's first had finished.
      if (startNanos - batchStartNanos >= 0) {
        batchStartNanos = clock.nanoTime();
        batchLatencyNanos = 0;
      }
      batchLatencyNanos = Math.max(batchLatencyNanos, getLatencyNanos());
    }

    private long getLatencyNanos() {
      return clock.nanoTime() - startNanos - syncWaitNanos;
    }
  }

  CommitLatencyEstimator(NanoClock clock, LongSupplier remainingSyncNanos) {
    this.clock = clock;
    this.remainingSyncNanos = remainingSyncNanos;
    this.batchStartNanos = clock.nanoTime();
  }

  Commit startCommit() {
    Commit commit = new Commit();
    pendingCommits.add(commit);
    return commit;
  }

  boolean hasPendingCommits() {
    return !pendingCommits.isEmpty();
  }

  long getAgeNanos() {
    return clock.nanoTime() - batchStartNanos;
  }

  long predictLatencyNanos() {
    long overdueNanos =
        pendingCommits.isEmpty() ? 0 : pendingCommits.iterator().next().getLatencyNanos();
    return remainingSyncNanos.getAsLong() + Math.max(batchLatencyNanos, overdueNanos);
  }
}
