package dev.marisol.testbed.up;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.node.process.ReplicaMarkFile.ShardMark;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.testbed.cluster.MarkRecorder;
import dev.marisol.testbed.cluster.ProcessGroup;
import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.function.IORunnable;

/**
 * Keeps the {@link ChainMarks} of a host that is up current, in memory and in its directory. It
 * collects them from the {@link ReplicaMarks}, which are exact but not synced, and from other
 * hosts. Thread-safe.
 *
 * <p>While the host serves, only what running replicas report raises a mark. So one host's wrong
 * file cannot stop the shards of the others.
 */
final class MarkFile implements MarkRecorder {
  private static final long SAVE_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  private final ProcessGroup group;
  private final PrintWriter out;
  private final ReplicaMarks replicaMarks;

  /** Guards {@link #savedMarks}, so that no reader of the marks waits for a sync. */
  private final Object saveLock = new Object();

  private volatile ChainMarks marks;
  private volatile ChainMarks observedMarks;

  /** What the replicas of other hosts have reported since this one started. */
  private ChainMarks remoteMarks = ChainMarks.NONE;

  private ChainMarks savedMarks;
  private volatile boolean hasFailed;

  MarkFile(ClusterData data, ProcessGroup group, PrintWriter out) {
    this.group = group;
    this.out = out;
    replicaMarks = ReplicaMarks.forOutputDirectory(group.getDirectory().getPath().toAbsolutePath());
    marks = data.getMarks();
    savedMarks = data.getSavedMarks();
    observedMarks = marks.withoutShards();
  }

  ChainMarks getMarks() {
    return marks;
  }

  /** Returns the marks that this host's replicas have reported since it started. */
  ChainMarks getObservedMarks() {
    return observedMarks;
  }

  /**
   * Returns the marks that a starting host adopts. A stored mark that a leader has not reached can
   * no longer keep its shard from serving, and may be of a copy. So it stays on this host.
   *
   * @param servedShards those that have had a leader since this host started
   */
  synchronized ChainMarks getSharedMarks(Set<Integer> servedShards) {
    return marks.replaceMarks(servedShards, observedMarks.mergeWith(remoteMarks));
  }

  /** Reads the replicas' files first, since one that was just killed may have raised the mark. */
  @Override
  public HighWaterMark readMark(int shard) {
    tryFileTask(this::collectReplicaMarks);
    return marks.getMark(shard);
  }

  @Override
  public Path getMarkPath(String replicaName, int generation) {
    return replicaMarks.getPath(replicaName, generation);
  }

  /** Takes every mark that another host knows of, before this one starts its replicas. */
  synchronized void adoptMarks(ChainMarks other) {
    ChainMarks merged = marks.mergeWith(other);
    if (merged.restoredAtMillis() != marks.restoredAtMillis()) {
      tryFileTask(replicaMarks::deleteFiles);
    }
    marks = merged;
    observedMarks = observedMarks.mergeWith(marks.withoutShards());
  }

  /** Takes what the replicas of another host have observed, and any later restore. */
  synchronized void receiveReport(HostMessage.Report report) {
    if (marks.findContradiction(report.marks()).isEmpty()) {
      adoptMarks(report.observedMarks());
      remoteMarks = remoteMarks.mergeWith(report.observedMarks());
    }
  }

  /**
   * Saves the marks now, and from now on whenever they have changed. It must precede the start of
   * any replica, so that the replicas' files then hold only what this start has observed. Blocks.
   */
  void startSaving() {
    tryFileTask(
        () -> {
          writeMarks();
          replicaMarks.deleteFiles();
          Files.createDirectories(replicaMarks.directory());
        });
    group.getLoop().execute(this::scheduleSave);
  }

  /** Blocks. */
  void saveMarks() {
    hasFailed =
        !tryFileTask(
            () -> {
              collectReplicaMarks();
              writeMarks();
              if (!Files.isDirectory(replicaMarks.directory())) {
                Files.createDirectory(replicaMarks.directory());
              }
            });
  }

  private void scheduleSave() {
    group
        .getLoop()
        .schedule(
            SAVE_INTERVAL_NANOS, () -> group.runBlocking(this::saveMarks, this::scheduleSave));
  }

  private synchronized void collectReplicaMarks() throws IOException {
    List<ShardMark> reported = replicaMarks.readMarks();
    marks = marks.raiseMarks(reported);
    observedMarks = observedMarks.raiseMarks(reported);
  }

  private void writeMarks() throws IOException {
    synchronized (saveLock) {
      ChainMarks latest = marks;
      if (!latest.equals(savedMarks)) {
        JsonFiles.replaceFile(group.getDirectory().getPath().resolve(ChainMarks.FILE_NAME), latest);
        savedMarks = latest;
      }
    }
  }

  /** A failure is printed once and ends nothing, since the files only repeat what replicas hold. */
  private boolean tryFileTask(IORunnable task) {
    try {
      group.getDirectory().requireAtPath();
      task.run();
      return true;
    } catch (IOException failure) {
      if (!hasFailed) {
        out.printf("cannot update %s, and will try again: %s%n", ChainMarks.FILE_NAME, failure);
      }
      hasFailed = true;
      return false;
    }
  }
}
