package dev.marisol.testbed.cluster;

import dev.marisol.testbed.fault.DiskImage;
import dev.marisol.testbed.run.PinnedDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.file.PathUtils;

/** The data directories of the store replicas, and their saved images. Every call may block. */
public final class NodeDisks implements Closeable {
  public static final String DIRECTORY_NAME = "data";

  /**
   * The first {@code length} bytes of an open file. A replica only appends to a file or replaces
   * it, so they need no copy, and the kernel frees them with this process.
   */
  private record SavedFile(Path name, FileChannel channel, long length) {}

  private final Path rootDirectory;
  private final Map<String, Path> directoriesByNode = new ConcurrentHashMap<>();
  private final Map<String, List<SavedFile>> savedFilesByNode = new ConcurrentHashMap<>();
  private final Map<String, Optional<String>> lockKeysByNode = new ConcurrentHashMap<>();
  private final Queue<FileChannel> openChannels = new ConcurrentLinkedQueue<>();

  NodeDisks(Path clusterDirectory) {
    rootDirectory = clusterDirectory.toAbsolutePath().resolve(DIRECTORY_NAME);
  }

  boolean isEmpty() throws IOException {
    return !Files.exists(rootDirectory) || PathUtils.isEmptyDirectory(rootDirectory);
  }

  Path getDataDirectory(String nodeName) {
    return directoriesByNode.getOrDefault(nodeName, rootDirectory.resolve(nodeName));
  }

  void setDataDirectory(String nodeName, Path directory) {
    directoriesByNode.put(nodeName, directory);
  }

  /**
   * Returns the directory of a new {@code generation} that runs beside the replica's previous one.
   */
  Path getGenerationDirectory(String nodeName, int generation) {
    return rootDirectory.resolve(nodeName + "." + generation);
  }

  /**
   * Gives the directory of {@code generation}, if there is one, the name of its stopped replica.
   */
  void renameGeneration(String nodeName, int generation) throws IOException {
    Path directory = getGenerationDirectory(nodeName, generation);
    if (Files.exists(directory)) {
      retireDirectory(getDataDirectory(nodeName), nodeName, generation);
      Files.move(directory, getDataDirectory(nodeName));
    }
  }

  /**
   * Renames {@code directory}, if it exists, as that of a replica that {@code successorGeneration}
   * has replaced. It is kept, since it may be a foreign one that the operator still needs.
   */
  static void retireDirectory(Path directory, String nodeName, int successorGeneration)
      throws IOException {
    Path target = directory.resolveSibling(nodeName + ".replaced-by-" + successorGeneration);
    if (Files.exists(directory) && !Files.exists(target)) {
      Files.move(directory, target);
    }
  }

  /** Records which directory a replica that has just started holds. */
  void recordLockFile(String nodeName) {
    lockKeysByNode.put(nodeName, findLockKey(nodeName));
  }

  /**
   * Returns whether a replica's directory was replaced after {@link #recordLockFile}, or one of its
   * files is missing or empty. The replica itself notices only when it next writes. Reads only file
   * attributes.
   */
  boolean hasLostFiles(String nodeName) {
    return !findLockKey(nodeName).equals(lockKeysByNode.get(nodeName))
        || Stream.of("raft.log", "bookings.log")
            .anyMatch(name -> getDataDirectory(nodeName).resolve(name).toFile().length() == 0);
  }

  /** Returns whether a replica has a log, which is the first file that it creates. */
  boolean hasLog(String nodeName) {
    return getDataDirectory(nodeName).resolve("raft.log").toFile().length() > 0;
  }

  private Optional<String> findLockKey(String nodeName) {
    try {
      return Optional.of(PinnedDirectory.readKey(getDataDirectory(nodeName).resolve(".lock")));
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  /** Saves the present contents of a running replica's files. */
  void saveDisk(String nodeName) throws IOException {
    List<SavedFile> savedFiles = new ArrayList<>();
    for (Path file : listFiles(getDataDirectory(nodeName))) {
      try {
        FileChannel channel = FileChannel.open(file);
        openChannels.add(channel);
        savedFiles.add(new SavedFile(file.getFileName(), channel, channel.size()));
      } catch (NoSuchFileException renamed) {
        // It was the temporary file of a replacement.
      }
    }
    savedFilesByNode.put(nodeName, savedFiles);
  }

  /** Gives a replica that is not running the contents of {@code image}. */
  void restoreDisk(String nodeName, DiskImage image) throws IOException {
    if (image == DiskImage.CURRENT) {
      return;
    }
    Path directory = getDataDirectory(nodeName);
    FileUtils.forceMkdir(directory.toFile());
    for (Path file : listFiles(directory)) {
      Files.delete(file);
    }
    if (image == DiskImage.SAVED) {
      for (SavedFile saved : savedFilesByNode.getOrDefault(nodeName, List.of())) {
        try (FileChannel copy =
            FileChannel.open(
                directory.resolve(saved.name()),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.WRITE)) {
          copy.transferFrom(saved.channel().position(0), 0, saved.length());
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(openChannels.toArray(FileChannel[]::new));
  }

  /** Omits subdirectories, such as {@code lost+found}: a replica creates and reads none. */
  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> !Files.isDirectory(file)).sorted().toList();
    }
  }
}
