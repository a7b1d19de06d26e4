package dev.marisol.testbed.cluster;

import dev.marisol.testbed.fault.DiskImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The data directories of the store replicas, and their saved copies. Every call may block. */
final class NodeDisks {
  private final Path rootDirectory;

  NodeDisks(Path clusterDirectory) {
    rootDirectory = clusterDirectory.toAbsolutePath().resolve("data");
  }

  boolean isEmpty() throws IOException {
    return !Files.exists(rootDirectory) || listFiles(rootDirectory).isEmpty();
  }

  Path getDataDirectory(String nodeName) {
    return rootDirectory.resolve(nodeName);
  }

  /** Copies the directory of a running replica, again if it deletes a file meanwhile. */
  void saveDisk(String nodeName) throws IOException {
    List<Path> files;
    do {
      files = listFiles(getDataDirectory(nodeName));
      try {
        replaceContents(getSavedDirectory(nodeName), files);
      } catch (NoSuchFileException deleted) {
        files = List.of();
      }
    } while (!files.equals(listFiles(getDataDirectory(nodeName))));
  }

  /** Gives a replica that is not running the contents of {@code image}. */
  void restoreDisk(String nodeName, DiskImage image) throws IOException {
    if (image != DiskImage.CURRENT) {
      replaceContents(
          getDataDirectory(nodeName),
          image == DiskImage.SAVED ? listFiles(getSavedDirectory(nodeName)) : List.of());
    }
  }

  private Path getSavedDirectory(String nodeName) {
    return rootDirectory.resolve(nodeName + ".saved");
  }

  private static void replaceContents(Path directory, List<Path> files) throws IOException {
    for (Path oldFile : listFiles(Files.createDirectories(directory))) {
      Files.delete(oldFile);
    }
    for (Path file : files) {
      Files.copy(file, directory.resolve(file.getFileName()));
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }
}
