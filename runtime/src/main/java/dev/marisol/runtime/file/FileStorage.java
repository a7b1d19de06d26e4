package dev.marisol.runtime.file;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import dev.marisol.runtime.FileChangedException;
import dev.marisol.runtime.Storage;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Storage in a directory that one process holds at a time. Appended bytes stay in this process
 * until {@link #sync} or {@link #flush}, so killing it loses them as a power failure would.
 *
 * <p>Every call fails once the path no longer leads to the locked directory, since another process
 * may own the one that is there now.
 */
public final class FileStorage implements Storage, Closeable {
  private static final String LOCK_FILE = ".lock";
  private static final String TEMPORARY_FILE = ".replacement";
  private static final Pattern FILE_NAME = Pattern.compile("[\\w-][\\w.-]*");

  private record FileState(@Nullable Object key, long size) {}

  /** No other file can have {@code key} while {@code channel} is open. */
  private record OpenFile(FileChannel channel, @Nullable Object key) {
    static OpenFile of(FileChannel channel, Path path) throws IOException {
      return new OpenFile(channel, readState(path).key());
    }

    boolean isAt(Path path) throws IOException {
      FileState state = findState(path);
      return state != null && Objects.equals(key, state.key());
    }
  }

  private final Path directory;
  private final OpenFile openDirectory;
  private OpenFile lockFile;

  /** The state in which the last successful write left each file. */
  private final Map<String, FileState> writtenStates = new HashMap<>();

  private final Map<String, ByteArrayOutputStream> unsyncedBytes = new HashMap<>();
  private final Map<String, FileChannel> appendChannels = new HashMap<>();
  private volatile long addedLatencyNanos;

  private FileStorage(Path directory) throws IOException {
    this.directory = directory;
    this.lockFile = lockDirectory(directory, CREATE);
    this.openDirectory = OpenFile.of(FileChannel.open(directory, READ), directory);
  }

  /**
   * Creates {@code directory} if needed, and locks it until {@link #close} or the process's end.
   *
   * @throws IOException if another process holds the directory
   */
  public static FileStorage open(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    FileStorage storage = new FileStorage(directory);
    Files.deleteIfExists(directory.resolve(TEMPORARY_FILE));
    return storage;
  }

  @Override
  public List<String> listFiles() throws IOException {
    verifyDirectory();
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(FILE_NAME.asMatchPredicate())
          .sorted()
          .toList();
    }
  }

  @Override
  public InputStream openFile(String name) throws IOException {
    return new BufferedInputStream(Channels.newInputStream(openChannel(resolveFile(name), READ)));
  }

  @Override
  public void append(String name, byte[] bytes) throws IOException {
    openForAppend(name);
    unsyncedBytes.computeIfAbsent(name, unused -> new ByteArrayOutputStream()).writeBytes(bytes);
  }

  @Override
  public void flush(String name) throws IOException {
    FileChannel channel = openForAppend(name);
    ByteArrayOutputStream bytes = unsyncedBytes.remove(name);
    FileState previous = requireNonNull(writtenStates.get(name));
    if (bytes != null) {
      if (channel.size() != previous.size()) {
        throw new FileChangedException(name);
      }
      bytes.writeTo(Channels.newOutputStream(channel));
      writtenStates.put(name, new FileState(previous.key(), previous.size() + bytes.size()));
    }
  }

  @Override
  public void sync(String name) throws IOException {
    if (unsyncedBytes.containsKey(name)) {
      waitForAddedLatency();
    }
    flush(name);
    openForAppend(name).force(false);
    verifyDirectory();
    verifyFile(name);
  }

  @Override
  public void truncateFile(String name, long size) throws IOException {
    closeFile(name);
    waitForAddedLatency();
    try (FileChannel channel = openChannel(resolveFile(name), WRITE)) {
      if (channel.size() < size) {
        throw new IOException(
            name + " has " + channel.size() + " bytes, expected at least " + size);
      }
      channel.truncate(size).force(true);
    }
    recordState(name);
  }

  @Override
  public void overwriteFileStart(String name, byte[] bytes) throws IOException {
    try (FileChannel channel = openChannel(resolveFile(name), WRITE)) {
      verifyFile(name);
      Channels.newOutputStream(channel).write(bytes);
      channel.force(false);
    } catch (NoSuchFileException deleted) {
      throw new FileChangedException(name);
    }
    verifyDirectory();
    verifyFile(name);
  }

  @Override
  public void replaceFile(String name, byte[] contents) throws IOException {
    Path target = resolveFile(name);
    Path temporary = directory.resolve(TEMPORARY_FILE);
    waitForAddedLatency();
    try {
      try (FileChannel channel = openChannel(temporary, CREATE, WRITE)) {
        Channels.newOutputStream(channel.truncate(0)).write(contents);
        channel.force(false);
      }
      closeFile(name);
      verifyDirectory();
      Files.move(temporary, target, ATOMIC_MOVE);
    } catch (IOException failure) {
      // On a full disk, the partial copy would hold the space that other replicas need.
      try {
        verifyDirectory();
        Files.deleteIfExists(temporary);
      } catch (IOException deletionFailure) {
        failure.addSuppressed(deletionFailure);
      }
      throw failure;
    }
    recordState(name);
    DurableFiles.syncPath(directory);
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
    openDirectory.channel().close();
    lockFile.channel().close();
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
      if (writtenStates.containsKey(name)) {
        verifyDirectory();
        verifyFile(name);
        channel = openChannel(resolveFile(name), APPEND);
      } else {
        channel = openChannel(resolveFile(name), CREATE, APPEND);
        recordState(name);
      }
      appendChannels.put(name, channel);
      DurableFiles.syncPath(directory);
    }
    return channel;
  }

  /** The second check covers a directory that is replaced while the file is being opened. */
  private FileChannel openChannel(Path file, OpenOption... options) throws IOException {
    verifyDirectory();
    FileChannel channel = FileChannel.open(file, options);
    try {
      verifyDirectory();
    } catch (IOException failure) {
      channel.close();
      throw failure;
    }
    return channel;
  }

  /** Takes the lock again if only its file is gone, as after a cleanup of old files. */
  private void verifyDirectory() throws IOException {
    Path lockPath = directory.resolve(LOCK_FILE);
    if (lockFile.isAt(lockPath)) {
      return;
    }
    if (Files.exists(lockPath) || !openDirectory.isAt(directory) || hasChangedFile()) {
      throw new IOException(
          "data directory %s or its %s was removed or replaced; restart the process"
              .formatted(directory, LOCK_FILE));
    }
    OpenFile deletedLockFile = lockFile;
    lockFile = lockDirectory(directory, CREATE_NEW);
    deletedLockFile.channel().close();
  }

  private void verifyFile(String name) throws IOException {
    if (isChanged(name)) {
      throw new FileChangedException(name);
    }
  }

  private boolean hasChangedFile() throws IOException {
    for (String name : writtenStates.keySet()) {
      if (isChanged(name)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean isChanged(String name) throws IOException {
    return writtenStates.containsKey(name)
        && !Objects.equals(writtenStates.get(name), findState(directory.resolve(name)));
  }

  private void recordState(String name) throws IOException {
    writtenStates.put(name, readState(directory.resolve(name)));
  }

  private static OpenFile lockDirectory(Path directory, OpenOption creation) throws IOException {
    Path path = directory.resolve(LOCK_FILE);
    FileChannel channel = FileChannel.open(path, creation, WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("data directory " + directory + " is in use by another process");
    }
    return OpenFile.of(channel, path);
  }

  private static FileState readState(Path path) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    return new FileState(attributes.fileKey(), attributes.size());
  }

  private static @Nullable FileState findState(Path path) throws IOException {
    try {
      return readState(path);
    } catch (NoSuchFileException missing) {
      return null;
    }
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
}
