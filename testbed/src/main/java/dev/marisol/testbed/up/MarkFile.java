package dev.marisol.testbed.up;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.testbed.cluster.MarkRecorder;
import dev.marisol.testbed.cluster.ProcessGroup;
import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.io.PrintWriter;

/**
 * Keeps the {@link ChainMarks} of a host that is up current, in memory and in its directory. Only
 * the event loop of the group changes them.
 *
 * <p>While the host serves, only what running replicas report raises a mark. So one host's wrong
 * file cannot stop the shards of the others.
 */
final class MarkFile implements MarkRecorder {
  private static final long SAVE_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  private final ProcessGroup group;
  private final PrintWriter out;
  private volatile ChainMarks marks;
  private ChainMarks observedMarks;
  private ChainMarks savedMarks;
  private boolean hasFailedSave;

  MarkFile(ChainMarks storedMarks, ProcessGroup group, PrintWriter out) {
    this.group = group;
    this.out = out;
    marks = storedMarks;
    savedMarks = storedMarks;
    observedMarks = storedMarks.withoutShards();
  }

  /** Thread-safe. */
  ChainMarks getMarks() {
    return marks;
  }

  /** Returns the marks that this host's replicas have reported since it started. */
  ChainMarks getObservedMarks() {
    return observedMarks;
  }

  @Override
  public HighWaterMark getMark(int shard) {
    return marks.getMark(shard);
  }

  @Override
  public void recordMark(int shard, HighWaterMark mark) {
    marks = marks.raiseMark(shard, mark);
    observedMarks = observedMarks.raiseMark(shard, mark);
  }

  /** Takes every mark that another host knows of, before this one starts its replicas. */
  void adoptMarks(ChainMarks other) {
    marks = marks.mergeWith(other);
    observedMarks = observedMarks.mergeWith(marks.withoutShards());
  }

  /** Takes what the replicas of another host have observed, and any later restore. */
  void receiveReport(HostMessage.Report report) {
    if (marks.findContradiction(report.marks()).isEmpty()) {
      adoptMarks(report.observedMarks());
    }
  }

  /** Saves the marks from now on, whenever they have changed. */
  void startSaving() {
    group
        .getLoop()
        .schedule(SAVE_INTERVAL_NANOS, () -> group.runBlocking(this::saveMarks, this::startSaving));
  }

  /** A failure is printed once and ends nothing, since the file only repeats what replicas hold. */
  synchronized void saveMarks() {
    ChainMarks latest = marks;
    if (latest.equals(savedMarks)) {
      return;
    }
    try {
      group.getDirectory().requireAtPath();
      JsonFiles.replaceFile(group.getDirectory().getPath().resolve(ChainMarks.FILE_NAME), latest);
      savedMarks = latest;
      hasFailedSave = false;
    } catch (IOException failure) {
      if (!hasFailedSave) {
        out.printf("cannot update %s, and will try again: %s%n", ChainMarks.FILE_NAME, failure);
      }
      hasFailedSave = true;
    }
  }
}
