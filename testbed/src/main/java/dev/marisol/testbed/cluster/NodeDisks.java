package dev.marisol.testbed.cluster;

import dev.marisol.runtime.file.DurableFiles;
import dev.marisol.services.store.disk.DataDirectoryException;
import dev.marisol.services.store.disk.Generations;
import dev.marisol.services.store.disk.RaftLogFile;
import dev.marisol.testbed.fault.DiskImage;
import dev.marisol.testbed.run.PinnedDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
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
   * Returns the highest generations that the logs of {@code nodeNames}, the replicas of one shard,
   * show to be committed. It includes the directories whose names end in a generation.
   */
  Generations readGenerations(List<String> nodeNames) throws IOException {
    Generations generations = Generations.ORIGINAL;
    if (Files.isDirectory(rootDirectory)) {
      String regex = "(%s)(\\.[0-9]+)?".formatted(String.join("|", nodeNames));
      try (DirectoryStream<Path> directories =
          Files.newDirectoryStream(
              rootDirectory, entry -> entry.getFileName().toString().matches(regex))) {
        for (Path directory : directories) {
          generations = generations.mergeWith(readGenerations(directory.resolve("raft.log")));
        }
      }
    }
    return generations;
  }

  /** An unreadable log shows none. Its replica reports that when it starts. */
  private static Generations readGenerations(Path log) {
    try {
      return RaftLogFile.parseGenerations(Files.readAllBytes(log));
    } catch (IOException | DataDirectoryException unreadable) {
      return Generations.ORIGINAL;
    }
  }

  /**
   * Gives the directory of {@code generation}, if there is one, the name of its stopped replica.
   */
  void renameGeneration(String nodeName, int generation) throws IOException {
    Path directory = getGenerationDirectory(nodeName, generation);
    if (!Files.exists(directory)) {
      return;
    }
    Path target = getDataDirectory(nodeName);
    retireDirectory(target, nodeName, generation);
    if (!Files.exists(target)) {
      DurableFiles.renamePath(directory, target);
      return;
    }
    // The target is a mount point. After a crash the copy starts anew, since the rename comes last.
    for (Path file : listFiles(directory)) {
      DurableFiles.syncPath(Files.copy(file, target.resolve(file.getFileName())));
    }
    DurableFiles.syncPath(target);
    retireDirectory(directory, nodeName, generation);
  }

  /**
   * Renames {@code directory}, if it exists, as that of a replica that {@code successorGeneration}
   * has replaced. It is kept, since it may be a foreign one that the operator still needs. A mount
   * point cannot be renamed, so its files move to a subdirectory of that name.
   */
  static void retireDirectory(Path directory, String nodeName, int successorGeneration)
      throws IOException {
    if (!Files.isDirectory(directory)) {
      return;
    }
    String name = nodeName + ".replaced-by-" + successorGeneration;
    try {
      DurableFiles.renamePath(directory, findUnusedPath(directory.resolveSibling(name)));
    } catch (FileSystemException mountPoint) {
      Path target = findUnusedPath(directory.resolve(name));
      for (Path file : listFiles(directory)) {
        DurableFiles.createDirectories(target);
        DurableFiles.renamePath(file, target.resolve(file.getFileName()));
      }
      DurableFiles.syncPath(directory);
    }
  }

  /**
   * Returns {@code path}, or if that exists, the first free one with a suffix such as {@code -2}.
   */
  private static Path findUnusedPath(Path path) {
    Path candidate = path;
    for (int number = 2; Files.exists(candidate, LinkOption.NOFOLLOW_LINKS); number++) {
      candidate = path.resolveSibling(path.getFileName() + "-" + number);
    }
    return candidate;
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

  /**
   * Closes the saved files of a replica that has been replaced, so that a deletion frees their
   * space.
   */
  void discardSavedDisk(String nodeName) throws IOException {
    for (SavedFile saved :
        Objects.requireNonNullElse(savedFilesByNode.remove(nodeName), List.<SavedFile>of())) {
      saved.channel().close();
    }
  }

  /** Gives a replica that is not running the contents of {@code image}. */
  void restoreDisk(String nodeName, DiskImage image) throws IOException {
    if (image == DiskImage.CURRENT) {
      return;
    }
    Path directory = getDataDirectory(nodeName);
    DurableFiles.createDirectories(directory);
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
