package dev.marisol.testbed.up;

import dev.marisol.services.store.disk.DataDirectoryException;
import dev.marisol.services.store.disk.ReplicaIdentity;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/**
 * A replica's directory that holds files.
 *
 * @param layout the layout in the header of its files, unless every header is damaged
 * @param hasLog whether {@code raft.log} has a valid header. It is created first and atomically, so
 *     a replica with files but no log has lost data
 */
record StoredReplica(String name, Optional<DataLayout> layout, boolean hasLog) {
  private static final int MAX_HEADER_BYTES = 4096;

  /** Returns the replicas' directories in {@code parent} that hold files, by name. */
  static List<StoredReplica> listReplicas(Path parent) throws IOException {
    List<StoredReplica> replicas = new ArrayList<>();
    for (Path directory : listEntries(parent, "store-[0-9]+-[0-9]")) {
      List<Path> files = listFiles(directory);
      if (!files.isEmpty()) {
        boolean hasLog = readLayout(listEntries(directory, "raft\\.log")).isPresent();
        replicas.add(
            new StoredReplica(directory.getFileName().toString(), readLayout(files), hasLog));
      }
    }
    return replicas;
  }

  /**
   * Returns the replicas of which a repair has left a directory under another name in {@code
   * parent}.
   */
  static Set<String> listRepairedNames(Path parent) throws IOException {
    return listEntries(parent, "store-[0-9]+-[0-9]\\.(replaced-by-)?[0-9-]+").stream()
        .map(directory -> StringUtils.substringBefore(directory.getFileName().toString(), '.'))
        .collect(Collectors.toSet());
  }

  static List<Path> listFiles(Path directory) throws IOException {
    return listEntries(directory, "(bookings|raft)\\.log");
  }

  private static List<Path> listEntries(Path directory, String regex) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .filter(entry -> entry.getFileName().toString().matches(regex))
          .sorted()
          .toList();
    }
  }

  private static Optional<DataLayout> readLayout(List<Path> files) throws IOException {
    for (Path file : files) {
      try (InputStream input = Files.newInputStream(file)) {
        Optional<ReplicaIdentity> identity =
            ReplicaIdentity.parseFileStart(file.toString(), input.readNBytes(MAX_HEADER_BYTES));
        if (identity.isPresent()) {
          return identity.map(DataLayout::fromIdentity);
        }
      } catch (DataDirectoryException unknownVersion) {
        throw new BadRequestException(String.valueOf(unknownVersion.getMessage()), unknownVersion);
      }
    }
    return Optional.empty();
  }
}
