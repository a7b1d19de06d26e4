package dev.marisol.testbed.up;

import dev.marisol.testbed.cluster.ClusterFile;
import dev.marisol.testbed.cluster.NodeDisks;
import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.run.LockedDirectory;
import dev.marisol.testbed.run.PinnedDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** The directory of {@code marisol up}, held by one process at a time. */
final class ClusterDirectory implements Closeable {
  /** The files that tell clients that the cluster serves. */
  static final List<String> ADDRESS_FILES =
      List.of(ClusterFile.FILE_NAME, ControlEndpoint.FILE_NAME);

  private final PinnedDirectory directory;
  private final LockedDirectory lock;

  private ClusterDirectory(PinnedDirectory directory, LockedDirectory lock) {
    this.directory = directory;
    this.lock = lock;
  }

  /** Locks {@code path}, creating it if needed. It refuses to replace a file of the user's. */
  static ClusterDirectory open(Path path) throws IOException {
    LockedDirectory lock = LockedDirectory.acquire(path);
    try {
      // The replicas of a run hold their own locks, but not that of the run's directory.
      LockedDirectory.requireUnused(path.resolve(NodeDisks.DIRECTORY_NAME));
      ClusterData.readOwnFile(path.resolve(ClusterFile.FILE_NAME), ClusterFile.class);
      Path controlFile = path.resolve(ControlEndpoint.FILE_NAME);
      // A crash between its creation and its write leaves it empty.
      if (Files.exists(controlFile) && Files.size(controlFile) > 0) {
        ClusterData.readOwnFile(controlFile, ControlEndpoint.class);
      }
      ClusterDirectory opened = new ClusterDirectory(new PinnedDirectory(path), lock);
      opened.deleteAddresses();
      return opened;
    } catch (IOException | RuntimeException refusal) {
      lock.close();
      throw refusal;
    }
  }

  void writeControlEndpoint(ControlEndpoint endpoint) throws IOException {
    directory.requireAtPath();
    Path file = directory.getPath().resolve(ControlEndpoint.FILE_NAME);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    JsonFiles.writeFile(file, endpoint);
  }

  void deleteAddresses() throws IOException {
    directory.deleteFiles(ADDRESS_FILES);
  }

  @Override
  public void close() throws IOException {
    try (lock;
        directory) {
      deleteAddresses();
    }
  }
}
