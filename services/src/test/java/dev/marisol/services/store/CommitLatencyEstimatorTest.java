package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class CommitLatencyEstimatorTest {
  private long nowNanos;
  private long lastSyncNanos;
  private final CommitLatencyEstimator estimator =
      new CommitLatencyEstimator(() -> nowNanos, () -> 0, () -> lastSyncNanos);
  private final Queue<CommitLatencyEstimator.Commit> commits = new ArrayDeque<>();

  /** A first commit loads classes, and those that queued behind it share the next sync. */
  @Test
  void slowFirstCommitDoesNotPredictTheRateOfCommits() {
    startCommits(30);
    finishCommitAfter(200);

    assertThat(estimator.predictDrainNanos()).isLessThanOrEqualTo(MILLISECONDS.toNanos(200));
  }

  @Test
  void waitForUnexpectedlySlowSyncIsNotPartOfCommit() {
    startCommits(1);
    nowNanos += MILLISECONDS.toNanos(400);
    commits.element().recordProposal(MILLISECONDS.toNanos(400));
    assertThat(estimator.predictLatencyNanos()).isEqualTo(MILLISECONDS.toNanos(400));

    finishCommitAfter(410);
    assertThat(estimator.predictLatencyNanos()).isEqualTo(MILLISECONDS.toNanos(410));
  }

  @Test
  void entryThatMissedOneSlowSyncDoesNotPredictTheNextBatch() {
    lastSyncNanos = MILLISECONDS.toNanos(400);
    startCommits(1);
    nowNanos += MILLISECONDS.toNanos(410);
    startCommits(1);
    nowNanos += MILLISECONDS.toNanos(380);
    assertThat(estimator.predictLatencyNanos()).isEqualTo(MILLISECONDS.toNanos(400));

    finishCommitAfter(25);
    finishCommitAfter(0);
    assertThat(estimator.predictLatencyNanos()).isEqualTo(MILLISECONDS.toNanos(405));

    startCommits(1);
    nowNanos += MILLISECONDS.toNanos(1500);
    assertThat(estimator.predictLatencyNanos()).isEqualTo(MILLISECONDS.toNanos(1100));
  }

  @Test
  void lastingQueueIsPredictedAtItsRateOfCommits() {
    startCommits(200);
    for (int count = 0; count < 100; count++) {
      finishCommitAfter(5);
    }

    assertThat(estimator.predictDrainNanos())
        .isBetween(MILLISECONDS.toNanos(450), MILLISECONDS.toNanos(550));
  }

  private void startCommits(int commitCount) {
    for (int count = 0; count < commitCount; count++) {
      commits.add(estimator.startCommit());
    }
  }

  private void finishCommitAfter(long delayMillis) {
    nowNanos += MILLISECONDS.toNanos(delayMillis);
    commits.remove().finish();
  }
}
