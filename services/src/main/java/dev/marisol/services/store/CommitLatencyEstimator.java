package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.services.store.replication.ReplicaTiming;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Predicts how long a leader's next commit takes: the rest of the sync in progress, plus the
 * longest that a commit of the latest batch took, or has taken so far, beyond such a wait. Confined
 * to the query loop.
 *
 * <p>When disks become slow, an entry that just missed a follower's sync takes two. That says
 * nothing about the next batch. So with slow syncs the last commit of a batch counts, and not the
 * longest.
 */
final class CommitLatencyEstimator {
  private static final double RATE_WINDOW_NANOS = MILLISECONDS.toNanos(500);

  /** The first commits load classes, and fewer than a batch would overstate the time of each. */
  private static final int MIN_RATE_SAMPLE_COUNT = 64;

  private final NanoClock clock;
  private final LongSupplier remainingSyncNanos;
  private final LongSupplier lastSyncNanos;
  private final Set<Commit> pendingCommits = new LinkedHashSet<>();
  private long batchStartNanos;
  private long batchLatencyNanos;
  private long finishedCount;

  // The commits, and the time during which some were pending, with exponentially falling weights.
  private double weightedCommitCount;
  private double weightedBusyNanos;
  private long updatedNanos;

  /** A log entry on its way to a majority. */
  final class Commit {
    private final long startNanos = clock.nanoTime();
    private final long syncWaitNanos = remainingSyncNanos.getAsLong();

    /** How much longer than {@link #syncWaitNanos} the sync in progress turned out to take. */
    private volatile long extraWaitNanos;

    /**
     * Called on the replication loop when it takes the entry. The first sync of a disk that has
     * become slow was expected to be short, and would otherwise count as part of this commit's own
     * time.
     */
    void recordProposal(long lastSyncNanos) {
      extraWaitNanos =
          Math.max(0, Math.min(clock.nanoTime() - startNanos, lastSyncNanos) - syncWaitNanos);
    }

    void finish() {
      updateRate();
      weightedCommitCount++;
      finishedCount++;
      pendingCommits.remove(this);
      // A batch ends with the first commit that began after the batch's first had finished.
      if (startNanos - batchStartNanos >= 0) {
        batchStartNanos = clock.nanoTime();
        batchLatencyNanos = 0;
      }
      batchLatencyNanos =
          getSlowSyncNanos() > 0
              ? getLatencyNanos()
              : Math.max(batchLatencyNanos, getLatencyNanos());
    }

    private long getLatencyNanos() {
      return clock.nanoTime() - startNanos - syncWaitNanos - extraWaitNanos;
    }

    /**
     * Its own sync is expected to be as slow as the one that it waited for. The time of a second
     * slow sync is left out.
     */
    private long predictOwnLatencyNanos() {
      long latencyNanos = getLatencyNanos();
      long syncNanos = getSlowSyncNanos();
      return Math.max(
          extraWaitNanos, Math.max(Math.min(latencyNanos, syncNanos), latencyNanos - syncNanos));
    }
  }

  CommitLatencyEstimator(
      NanoClock clock, LongSupplier remainingSyncNanos, LongSupplier lastSyncNanos) {
    this.lastSyncNanos = lastSyncNanos;
    this.clock = clock;
    this.remainingSyncNanos = remainingSyncNanos;
    this.batchStartNanos = clock.nanoTime();
  }

  Commit startCommit() {
    if (pendingCommits.isEmpty()) {
      updatedNanos = clock.nanoTime();
    }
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

  /** Returns the time that the pending commits take at the recent rate, or 0 before it is known. */
  long predictDrainNanos() {
    if (finishedCount < MIN_RATE_SAMPLE_COUNT) {
      return 0;
    }
    return (long) (pendingCommits.size() * weightedBusyNanos / Math.max(1, weightedCommitCount));
  }

  /** Returns the duration of the leader's last sync if that was slow, and otherwise 0. */
  long getSlowSyncNanos() {
    long syncNanos = lastSyncNanos.getAsLong();
    return syncNanos >= ReplicaTiming.TICK_NANOS ? syncNanos : 0;
  }

  private void updateRate() {
    double elapsedNanos = (double) (clock.nanoTime() - updatedNanos);
    updatedNanos = clock.nanoTime();
    double decay = RATE_WINDOW_NANOS / (RATE_WINDOW_NANOS + elapsedNanos);
    weightedCommitCount *= decay;
    weightedBusyNanos = (weightedBusyNanos + elapsedNanos) * decay;
  }

  long predictLatencyNanos() {
    long overdueNanos =
        pendingCommits.isEmpty() ? 0 : pendingCommits.iterator().next().predictOwnLatencyNanos();
    return remainingSyncNanos.getAsLong() + Math.max(batchLatencyNanos, overdueNanos);
  }
}
