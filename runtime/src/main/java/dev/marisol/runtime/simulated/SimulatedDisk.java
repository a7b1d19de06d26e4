package dev.marisol.runtime.simulated;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.marisol.runtime.FileChangedException;
import dev.marisol.runtime.Storage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Files in memory. Each durable operation blocks its loop for a seeded time. A power loss drops
 * unsynced appends, undoes the operations that had not finished, and may leave a prefix of the sync
 * that was in progress.
 */
public final class SimulatedDisk implements Storage {
  private static final long MIN_SYNC_NANOS = MICROSECONDS.toNanos(300);
  private static final long MAX_SYNC_NANOS = MICROSECONDS.toNanos(900);

  private final EventScheduler scheduler;
  private final SplittableRandom random;
  private final Map<String, Contents> syncedFiles = new TreeMap<>();
  private final Map<String, Contents> unsyncedBytes = new HashMap<>();
  private final ArrayDeque<Operation> recentOperations = new ArrayDeque<>();
  private long capacityBytes = Long.MAX_VALUE;
  private long addedLatencyNanos;

  private static final class Contents extends ByteArrayOutputStream {
    static Contents copyOf(byte[] bytes) {
      Contents contents = new Contents();
      contents.writeBytes(bytes);
      return contents;
    }

    void truncate(int size) {
      count = size;
    }

    byte[] copyStart(int size) {
      return Arrays.copyOf(buf, size);
    }

    void overwriteStart(byte[] bytes) {
      System.arraycopy(bytes, 0, buf, 0, bytes.length);
    }
  }

  /**
   * A durable operation, with the file and its size before it, the number of bytes that it
   * appended, and the bytes that it overwrote.
   */
  @SuppressWarnings("ArrayRecordComponent") // Operations are never compared.
  private record Operation(
      long startNanos,
      long endNanos,
      String name,
      @Nullable Contents previousFile,
      int previousSize,
      int appendedSize,
      byte[] previousStart) {}

  SimulatedDisk(EventScheduler scheduler, SplittableRandom random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(syncedFiles.keySet());
  }

  @Override
  public InputStream openFile(String name) throws IOException {
    Contents file = syncedFiles.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return new ByteArrayInputStream(file.toByteArray());
  }

  @Override
  public void append(String name, byte[] bytes) {
    unsyncedBytes.computeIfAbsent(name, unused -> new Contents()).writeBytes(bytes);
  }

  @Override
  public void sync(String name) throws IOException {
    Contents unsynced = unsyncedBytes.remove(name);
    if (unsynced != null) {
      requireSpace(name, unsynced.size());
      Contents file = syncedFiles.computeIfAbsent(name, unused -> new Contents());
      beginOperation(name, unsynced.size());
      unsynced.writeTo(file);
    }
  }

  @Override
  public void truncateFile(String name, long size) throws IOException {
    Contents file = Contents.copyOf(readFile(name));
    if (file.size() < size) {
      throw new IOException(name + " has " + file.size() + " bytes, expected at least " + size);
    }
    file.truncate((int) size);
    beginOperation(name, 0);
    unsyncedBytes.remove(name);
    syncedFiles.put(name, file);
  }

  @Override
  public void overwriteFileStart(String name, byte[] bytes) throws IOException {
    Contents file = syncedFiles.get(name);
    if (file == null || file.size() < bytes.length) {
      throw new FileChangedException(name);
    }
    byte[] previousStart = file.copyStart(bytes.length);
    beginOperation(name, 0, previousStart, 0);
    file.overwriteStart(bytes);
  }

  @Override
  public void replaceFile(String name, byte[] contents) throws IOException {
    requireSpace(name, contents.length);
    beginOperation(name, 0);
    unsyncedBytes.remove(name);
    syncedFiles.put(name, Contents.copyOf(contents));
  }

  /** Returns a copy of the synced files, by name. */
  public Map<String, byte[]> copyFiles() {
    Map<String, byte[]> copy = new TreeMap<>();
    syncedFiles.forEach((name, file) -> copy.put(name, file.toByteArray()));
    return copy;
  }

  /**
   * Replaces the contents of the disk of a killed node. An empty map wipes it; an earlier or edited
   * result of {@link #copyFiles} makes it old or corrupt.
   */
  public void restoreFiles(Map<String, byte[]> files) {
    syncedFiles.clear();
    files.forEach((name, contents) -> syncedFiles.put(name, Contents.copyOf(contents)));
  }

  /** Makes each sync or replacement fail that would take the disk past {@code newCapacityBytes}. */
  public void setCapacityBytes(long newCapacityBytes) {
    capacityBytes = newCapacityBytes;
  }

  /** Adds {@code latencyNanos} to each later sync and replacement. */
  public void setAddedLatency(long latencyNanos) {
    addedLatencyNanos = latencyNanos;
  }

  public long getUsedBytes() {
    return syncedFiles.values().stream().mapToLong(Contents::size).sum();
  }

  void losePower() {
    unsyncedBytes.clear();
    long nowNanos = scheduler.nanoTime();
    while (!recentOperations.isEmpty()) {
      Operation operation = recentOperations.removeLast();
      if (operation.endNanos() > nowNanos) {
        undoOperation(operation, operation.startNanos() <= nowNanos);
      }
    }
  }

  private void undoOperation(Operation operation, boolean inProgress) {
    Contents file = operation.previousFile();
    if (file == null) {
      syncedFiles.remove(operation.name());
      return;
    }
    int writtenSize = inProgress ? random.nextInt(operation.appendedSize() + 1) : 0;
    file.truncate(operation.previousSize() + writtenSize);
    file.overwriteStart(operation.previousStart());
    syncedFiles.put(operation.name(), file);
  }

  private void beginOperation(String name, int appendedSize) {
    beginOperation(name, appendedSize, new byte[0], addedLatencyNanos);
  }

  private void beginOperation(
      String name, int appendedSize, byte[] previousStart, long extraNanos) {
    recentOperations.removeIf(operation -> operation.endNanos() <= scheduler.getEventNanos());
    long startNanos = scheduler.nanoTime();
    scheduler.blockTask(random.nextLong(MIN_SYNC_NANOS, MAX_SYNC_NANOS) + extraNanos);
    Contents file = syncedFiles.get(name);
    int size = file == null ? 0 : file.size();
    recentOperations.add(
        new Operation(
            startNanos, scheduler.nanoTime(), name, file, size, appendedSize, previousStart));
  }

  private void requireSpace(String name, int byteCount) throws IOException {
    if (byteCount > capacityBytes - getUsedBytes()) {
      throw new IOException(
          "no space for %d bytes of %s: capacityBytes is %d"
              .formatted(byteCount, name, capacityBytes));
    }
  }
}
