package dev.marisol.testbed.run;

import dev.marisol.checker.events.EventLog;
import dev.marisol.runtime.file.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * An output directory that no other command writes to until it is closed. Earlier results in it are
 * moved to a subdirectory, and never overwritten.
 */
public final class LockedDirectory implements Closeable {
  /** The file by which {@code marisol up} marks a directory whose bookings it reopens. */
  public static final String LAYOUT_FILE = "data-layout.json";

  public static final String LOCK_FILE = ".marisol.lock";

  private static final String REPLICA_LOCK_FILE = ".lock";
  private static final String ARCHIVE_NAME = "previous";
  private static final Pattern REPORT_FILE =
      Pattern.compile("result\\.json|report\\.html|junit\\.xml|timeline-[0-9]+\\.csv");

  private final Path path;
  private final FileChannel lockFile;

  private LockedDirectory(Path path, FileChannel lockFile) {
    this.path = path;
    this.lockFile = lockFile;
  }

  /**
   * Locks {@code path}, creating it if needed. The kernel drops the lock with this process.
   *
   * @throws OutputDirectoryException if another command holds the lock
   */
  public static LockedDirectory acquire(Path path) throws IOException {
    DurableFiles.createDirectories(path);
    FileChannel lockFile =
        FileChannel.open(
            path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock(lockFile, false)) {
      lockFile.close();
      throw createInUseError(path);
    }
    return new LockedDirectory(path, lockFile);
  }

  /**
   * Checks that no command or store replica holds a directory at or under {@code root}.
   *
   * @throws OutputDirectoryException if one does
   */
  public static void requireUnused(Path root) throws IOException {
    if (!Files.isDirectory(root)) {
      return;
    }
    Files.walkFileTree(
        root.toRealPath(),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            if (attributes.isRegularFile()
                && Files.isReadable(file)
                && (file.endsWith(LOCK_FILE) || file.endsWith(REPLICA_LOCK_FILE))) {
              try (FileChannel channel = FileChannel.open(file)) {
                if (!tryLock(channel, true)) {
                  throw createInUseError(file.resolveSibling(""));
                }
              }
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException unreadable) {
            return FileVisitResult.CONTINUE;
          }
        });
  }

  private static OutputDirectoryException createInUseError(Path directory) {
    return new OutputDirectoryException(
        directory + " is in use by another marisol command; give another --output");
  }

  private static boolean tryLock(FileChannel file, boolean isShared) throws IOException {
    try {
      return file.tryLock(0, Long.MAX_VALUE, isShared) != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }

  /** Returns whether the relative path {@code file} is under a directory of earlier results. */
  public static boolean isArchived(Path file) {
    Path parent = file.getParent();
    return parent != null
        && (String.valueOf(parent.getFileName()).matches(ARCHIVE_NAME + "(-[0-9]+)?")
            || isArchived(parent));
  }

  public Path getPath() {
    return path;
  }

  /** Archives the files of an earlier report, and leaves its runs. */
  public void archiveReport() throws IOException {
    moveToArchive(listEntries(LockedDirectory::isReportFile), List.of());
  }

  /** Archives the reports and runs, so that no check mixes old and new runs. */
  public void archiveRuns(List<String> newRunNames, List<Path> inputFiles) throws IOException {
    moveToArchive(
        listEntries(
            entry ->
                isReportFile(entry)
                    || entry.endsWith(OutputDirectory.SCENARIO_FILE)
                    || newRunNames.stream().anyMatch(entry::endsWith)
                    || isRunDirectory(entry)),
        inputFiles);
  }

  /** Archives a report, and the output directories of a benchmark's runs. */
  public void archiveBenchmark(List<Path> inputFiles) throws IOException {
    moveToArchive(
        listEntries(
            entry ->
                isReportFile(entry)
                    || (Files.exists(entry.resolve(OutputDirectory.SUMMARY_FILE))
                        && Files.exists(entry.resolve(OutputDirectory.SCENARIO_FILE)))),
        inputFiles);
  }

  /** Archives a report, and those of {@code names} that exist. */
  public void archiveEntries(List<String> names, List<Path> inputFiles) throws IOException {
    moveToArchive(
        listEntries(entry -> isReportFile(entry) || names.stream().anyMatch(entry::endsWith)),
        inputFiles);
  }

  private static boolean isReportFile(Path entry) {
    return REPORT_FILE.matcher(String.valueOf(entry.getFileName())).matches();
  }

  private static boolean isRunDirectory(Path entry) throws IOException {
    return Files.isDirectory(entry)
        && Files.isReadable(entry)
        && !EventLog.findLogs(entry).isEmpty();
  }

  private List<Path> listEntries(DirectoryStream.Filter<Path> filter) throws IOException {
    List<Path> entries = new ArrayList<>();
    try (DirectoryStream<Path> children = Files.newDirectoryStream(path, filter)) {
      children.forEach(entries::add);
    }
    return entries;
  }

  /**
   * Moves nothing if one of {@code entries} is in use, holds the bookings of {@code marisol up}, or
   * is or holds a file that the command reads.
   */
  private void moveToArchive(List<Path> entries, List<Path> inputFiles) throws IOException {
    for (Path entry : entries) {
      requireUnused(entry);
      if (Files.exists(entry.resolve(LAYOUT_FILE))) {
        throw new OutputDirectoryException(
            entry + " holds the bookings of marisol up; give another --output");
      }
      for (Path input : inputFiles) {
        if (Files.exists(entry) && input.toRealPath().startsWith(entry.toRealPath())) {
          throw new OutputDirectoryException(
              "the results in %s would replace the input file %s; give another --output"
                  .formatted(path, input));
        }
      }
    }
    if (!entries.isEmpty()) {
      Path archive = OutputDirectory.createUnique(path, ARCHIVE_NAME);
      for (Path entry : entries) {
        Files.move(entry, archive.resolve(entry.getFileName()));
      }
    }
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }
}
