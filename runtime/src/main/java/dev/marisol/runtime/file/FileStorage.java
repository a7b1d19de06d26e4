package dev.marisol.runtime.file;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.marisol.runtime.Storage;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Storage in a directory that one process holds at a time. Appended bytes stay in this process
 * until {@link #sync}, so killing it loses them as a power failure would.
 */
public final class FileStorage implements Storage, Closeable {
  private static final String LOCK_FILE = ".lock";
  private static final String TEMPORARY_FILE = ".replacement";
  private static final Pattern FILE_NAME = Pattern.compile("[\\w-][\\w.-]*");

  private final Path directory;
  private final FileChannel lockChannel;
  private final Map<String, ByteArrayOutputStream> unsyncedBytes = new HashMap<>();
  private final Map<String, FileChannel> appendChannels = new HashMap<>();
  private volatile long addedLatencyNanos;

  private FileStorage(Path directory, FileChannel lockChannel) {
    this.directory = directory;
    this.lockChannel = lockChannel;
  }

  /**
   * Creates {@code directory} if needed, and locks it until {@link #close} or the process's end.
   *
   * @throws IOException if another process holds the directory
   */
  public static FileStorage open(Path directory) throws IOException {
    createDirectoryDurably(directory.toAbsolutePath());
    FileChannel lockChannel = FileChannel.open(directory.resolve(LOCK_FILE), CREATE, WRITE);
    if (lockChannel.tryLock() == null) {
      lockChannel.close();
      throw new IOException("data directory " + directory + " is in use by another process");
    }
    return new FileStorage(directory, lockChannel);
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(FILE_NAME.asMatchPredicate())
          .sorted()
          .toList();
    }
  }

  @Override
  public byte[] readFile(String name) throws IOException {
    return Files.readAllBytes(resolveFile(name));
  }

  @Override
  public void append(String name, byte[] bytes) throws IOException {
    openForAppend(name);
    unsyncedBytes.computeIfAbsent(name, unused -> new ByteArrayOutputStream()).writeBytes(bytes);
  }

  @Override
  public void sync(String name) throws IOException {
    FileChannel channel = openForAppend(name);
    ByteArrayOutputStream bytes = unsyncedBytes.remove(name);
    if (bytes != null) {
      waitForAddedLatency();
      bytes.writeTo(Channels.newOutputStream(channel));
    }
    channel.force(false);
  }

  @Override
  public void replaceFile(String name, byte[] contents) throws IOException {
    Path target = resolveFile(name);
    Path temporary = directory.resolve(TEMPORARY_FILE);
    waitForAddedLatency();
    try (FileChannel channel = FileChannel.open(temporary, CREATE, WRITE, TRUNCATE_EXISTING)) {
      Channels.newOutputStream(channel).write(contents);
      channel.force(false);
    }
    closeFile(name);
    Files.move(temporary, target, ATOMIC_MOVE);
    syncDirectory(directory);
  }

  /** Adds {@code latencyNanos} to each later sync and replacement. Thread-safe. */
  public void setAddedLatency(long latencyNanos) {
    addedLatencyNanos = latencyNanos;
  }

  /** Drops unsynced bytes and releases the directory. */
  @Override
  public void close() throws IOException {
    for (String name : List.copyOf(appendChannels.keySet())) {
      closeFile(name);
    }
    lockChannel.close();
  }

  private void waitForAddedLatency() {
    long endNanos = System.nanoTime() + addedLatencyNanos;
    while (System.nanoTime() - endNanos < 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }

  private FileChannel openForAppend(String name) throws IOException {
    FileChannel channel = appendChannels.get(name);
    if (channel == null) {
      channel = FileChannel.open(resolveFile(name), CREATE, APPEND);
      appendChannels.put(name, channel);
      syncDirectory(directory);
    }
    return channel;
  }

  private void closeFile(String name) throws IOException {
    unsyncedBytes.remove(name);
    FileChannel channel = appendChannels.remove(name);
    if (channel != null) {
      channel.close();
    }
  }

  private Path resolveFile(String name) {
    if (!FILE_NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("name must match " + FILE_NAME + ", got " + name);
    }
    return directory.resolve(name);
  }

  private static void createDirectoryDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectoryDurably(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }
}
