package dev.marisol.runtime.file;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Changes of directory entries that survive a power loss, which needs a sync of the parent. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Creates {@code directory} and its missing parents. */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }

  /** Renames {@code source} atomically. It replaces a file at {@code target}. */
  public static void renamePath(Path source, Path target) throws IOException {
    Files.move(source, target, ATOMIC_MOVE);
    syncPath(target.toAbsolutePath().resolveSibling(""));
  }

  /** Syncs the contents of a file, or the entries of a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }
}
