package dev.marisol.testbed.up;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.file.DurableFiles;
import dev.marisol.services.store.ledger.RequiredMarks;
import dev.marisol.testbed.cluster.MarkRecorder;
import dev.marisol.testbed.cluster.ProcessGroup;
import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.apache.commons.io.function.IORunnable;

/**
 * Connects the {@link KnownMarks} of a host that is up to its directory. It collects them from the
 * {@link ReplicaMarks}, which are exact, and saves them. Thread-safe.
 */
final class MarkFile implements MarkRecorder {
  private static final long SAVE_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  private final ProcessGroup group;
  private final PrintWriter out;
  private final ReplicaMarks replicaMarks;

  /** Guards {@link #savedMarks}, so that no reader of the marks waits for a sync. */
  private final Object saveLock = new Object();

  private final KnownMarks marks;
  private ChainMarks savedMarks;
  private volatile boolean hasFailed;

  MarkFile(ClusterData data, ProcessGroup group, PrintWriter out) {
    this.group = group;
    this.out = out;
    replicaMarks = ReplicaMarks.forOutputDirectory(group.getDirectory().getPath().toAbsolutePath());
    marks = new KnownMarks(data.getMarks());
    savedMarks = data.getSavedMarks();
  }

  KnownMarks getKnownMarks() {
    return marks;
  }

  @Override
  public void collectMarks() {
    tryFileTask(this::collectReplicaMarks);
  }

  @Override
  public RequiredMarks getRequiredMarks(int shard) {
    return marks.getRequiredMarks(shard);
  }

  @Override
  public Path getMarkPath(String replicaName, int generation) {
    return replicaMarks.getPath(replicaName, generation);
  }

  /** Takes the restores that another host of this chain knows of. */
  synchronized void adoptRestores(ChainMarks other) {
    ChainMarks previous = marks.getMarks();
    if (previous.lacksRestoreOf(other)) {
      tryFileTask(
          () ->
              replicaMarks.deleteFiles(
                  shard -> previous.getRestoreMillis(shard) < other.getRestoreMillis(shard)));
    }
    marks.adoptRestores(other);
  }

  /**
   * Saves the marks now, and from now on whenever they have changed. It must precede the start of
   * any replica, so that the replicas' files then hold only what this start has observed. Blocks.
   *
   * @param onSaved runs on the event loop after each later attempt
   */
  void startSaving(Runnable onSaved) {
    tryFileTask(
        () -> {
          writeMarks();
          replicaMarks.deleteFiles(shard -> true);
          DurableFiles.createDirectories(replicaMarks.directory());
        });
    group.getLoop().execute(() -> scheduleSave(onSaved));
  }

  /** Blocks. */
  void saveMarks() {
    hasFailed =
        !tryFileTask(
            () -> {
              collectReplicaMarks();
              writeMarks();
              DurableFiles.createDirectories(replicaMarks.directory());
            });
  }

  private void scheduleSave(Runnable onSaved) {
    Runnable onDone =
        () -> {
          onSaved.run();
          scheduleSave(onSaved);
        };
    group.getLoop().schedule(SAVE_INTERVAL_NANOS, () -> group.runBlocking(this::saveMarks, onDone));
  }

  private synchronized void collectReplicaMarks() throws IOException {
    marks.addLocalMarks(replicaMarks.readMarks());
  }

  private void writeMarks() throws IOException {
    synchronized (saveLock) {
      ChainMarks latest = marks.getMarks();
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
