package dev.marisol.testbed.up;

import dev.marisol.runtime.file.DurableFiles;
import dev.marisol.runtime.file.FileStorage;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.disk.DataDirectoryException;
import dev.marisol.services.store.disk.LedgerBackup;
import dev.marisol.services.store.disk.ReplicaIdentity;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.testbed.cluster.NodeDisks;
import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.run.LockedDirectory;
import dev.marisol.testbed.scenario.Scenario;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.Validate;

/**
 * The {@code ledger-backup} directory that {@code marisol backup} writes into its destination: one
 * {@link LedgerBackup} for each shard, the scenario, and a manifest. The directory is created first
 * and the manifest last, so a backup without one is incomplete. A restore changes none of them.
 */
public final class BackupDirectory {
  static final String NAME = "ledger-backup";
  private static final String MANIFEST_NAME = "manifest.json";
  private static final String SCENARIO_NAME = "scenario.yaml";

  private final Path outputDirectory;
  private final Path path;

  /** The contents of {@code manifest.json}, with one mark for each shard. */
  record Manifest(int formatVersion, DataLayout layout, List<HighWaterMark> shards) {
    static final int FORMAT_VERSION = 1;

    Manifest {
      shards = List.copyOf(shards);
      Validate.isTrue(formatVersion == FORMAT_VERSION && shards.size() == layout.storeShards());
    }
  }

  /** Refers to the backup in {@code outputDirectory}. Neither needs to exist. */
  public BackupDirectory(Path outputDirectory) {
    this.outputDirectory = outputDirectory;
    path = outputDirectory.resolve(NAME);
  }

  /** Returns the file with the effective scenario of the chain that was copied, if there is one. */
  public Optional<Path> findScenarioFile() throws IOException {
    return findManifest().map(manifest -> path.resolve(SCENARIO_NAME)).filter(Files::exists);
  }

  /** Returns the manifest, or nothing without a backup. It refuses an incomplete backup. */
  Optional<Manifest> findManifest() throws IOException {
    if (isIncomplete()) {
      throw new BadRequestException(
          "%s is an incomplete backup: it has no %s. Run marisol backup again, or give another --output"
              .formatted(path, MANIFEST_NAME));
    }
    return ClusterData.readOwnFile(path.resolve(MANIFEST_NAME), Manifest.class);
  }

  /**
   * Creates the directory and locks it. The output directory must be missing or empty, or hold only
   * an incomplete backup, which the new one replaces.
   */
  FileStorage createBackup() throws IOException {
    requireNoOtherFiles();
    FileStorage storage = FileStorage.open(path);
    try {
      // Another backup may have finished between the first check and the lock.
      requireNoOtherFiles();
      return storage;
    } catch (IOException | RuntimeException refusal) {
      storage.close();
      throw refusal;
    }
  }

  /** Completes the backup in {@code storage}, whose ledgers must be durable. */
  void finishBackup(FileStorage storage, StoreDescription store, List<HighWaterMark> shards)
      throws IOException {
    storage.replaceFile(SCENARIO_NAME, store.scenarioYaml().getBytes(StandardCharsets.UTF_8));
    storage.replaceFile(
        MANIFEST_NAME,
        JsonFiles.encodeValue(new Manifest(Manifest.FORMAT_VERSION, store.layout(), shards)));
  }

  /**
   * Writes the files of each replica in {@code localNodes}. Any of their directories may be a mount
   * point, so no rename can complete that. Until it is complete, {@link #getRestoreMarker} exists.
   */
  void restoreReplicas(Manifest manifest, Scenario scenario, List<Integer> localNodes)
      throws IOException {
    Path dataDirectory = outputDirectory.resolve(NodeDisks.DIRECTORY_NAME);
    boolean isNewDirectory = !Files.exists(dataDirectory);
    DurableFiles.createDirectories(dataDirectory);
    Files.write(getRestoreMarker(), new byte[0]);
    DurableFiles.syncPath(dataDirectory);
    Topology topology = scenario.topology();
    try {
      for (int node : localNodes) {
        if (topology.getTier(node) == Tier.STORE) {
          ReplicaIdentity identity = ReplicaIdentity.of(topology, scenario.inventory(), node);
          try (FileStorage destination =
              FileStorage.open(dataDirectory.resolve(topology.getNodeName(node)))) {
            LedgerBackup.restoreReplica(
                this::openFile, destination, identity, manifest.shards().get(identity.shard()));
          }
        }
      }
    } catch (DataDirectoryException damage) {
      for (int node : localNodes) {
        for (Path file :
            StoredReplica.listFiles(dataDirectory.resolve(topology.getNodeName(node)))) {
          Files.delete(file);
        }
      }
      deleteRestoreMarker();
      if (isNewDirectory) {
        FileUtils.deleteDirectory(dataDirectory.toFile());
      }
      throw new BadRequestException("cannot restore " + path + ": " + damage.getMessage(), damage);
    }
    deleteRestoreMarker();
  }

  /** Returns whether a restore of this backup into {@code data/} has begun, and not ended. */
  boolean hasInterruptedRestore() {
    return Files.exists(getRestoreMarker()) && Files.exists(path);
  }

  /**
   * Refuses to repeat an interrupted restore unless that restore wrote all replicas' files in
   * {@code data/}. The operator may have copied others there since.
   */
  void requireOnlyRestoredFiles(Manifest manifest) throws IOException {
    Path dataDirectory = outputDirectory.resolve(NodeDisks.DIRECTORY_NAME);
    Set<String> otherNames = new TreeSet<>(StoredReplica.listRepairedNames(dataDirectory));
    for (StoredReplica replica : StoredReplica.listReplicas(dataDirectory)) {
      if (!hasOnlyRestoredData(manifest, replica, dataDirectory.resolve(replica.name()))) {
        otherNames.add(replica.name());
      }
    }
    if (!otherNames.isEmpty()) {
      throw new BadRequestException(
          ("%1$s shows that a restore of %2$s was interrupted, but %3$s has files of %4$s, which"
                  + " that restore did not write. To restore the backup, move them away. To serve"
                  + " them, move the backup away, and delete %1$s and the directories of all"
                  + " replicas that you did not put there")
              .formatted(getRestoreMarker(), path, dataDirectory, otherNames));
    }
  }

  private boolean hasOnlyRestoredData(Manifest manifest, StoredReplica replica, Path directory)
      throws IOException {
    Optional<ReplicaIdentity> identity = manifest.layout().findIdentity(replica.name());
    if (identity.isEmpty()) {
      return false;
    }
    try (FileStorage storage = FileStorage.open(directory)) {
      return LedgerBackup.hasOnlyRestoredData(
          this::openFile, storage, identity.get(), manifest.shards().get(identity.get().shard()));
    }
  }

  /** Must precede the start of any replica in {@code data/}. */
  void deleteRestoreMarker() throws IOException {
    if (Files.deleteIfExists(getRestoreMarker())) {
      DurableFiles.syncPath(getRestoreMarker().resolveSibling(""));
    }
  }

  private InputStream openFile(String name) throws IOException {
    if (!Files.exists(path.resolve(name))) {
      throw new DataDirectoryException(name + " is missing");
    }
    return new BufferedInputStream(Files.newInputStream(path.resolve(name)));
  }

  private Path getRestoreMarker() {
    return outputDirectory.resolve(NodeDisks.DIRECTORY_NAME).resolve("restoring");
  }

  private boolean isIncomplete() {
    return Files.exists(path) && !Files.exists(path.resolve(MANIFEST_NAME));
  }

  private void requireNoOtherFiles() throws IOException {
    if (Files.exists(outputDirectory)
        && !(Files.isDirectory(outputDirectory) && hasNoOtherEntry())) {
      throw new BadRequestException(
          "DESTINATION must be a new or empty directory, got " + outputDirectory);
    }
  }

  /** A refused {@code up} leaves its lock file, and a file system has {@code lost+found}. */
  private boolean hasNoOtherEntry() throws IOException {
    try (Stream<Path> entries = Files.list(outputDirectory)) {
      return entries.allMatch(
          entry ->
              (entry.equals(path) && isIncomplete())
                  || entry.endsWith(LockedDirectory.LOCK_FILE)
                  || entry.endsWith("lost+found"));
    }
  }
}
