package dev.marisol.testbed.up;

import dev.marisol.runtime.file.DurableFiles;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.testbed.cluster.NodeDisks;
import dev.marisol.testbed.repair.RepairFile;
import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.run.LockedDirectory;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.Target;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;

/**
 * The bookings that a directory of {@code marisol up} held when it was opened. Their layout is in
 * the replicas' files. The layout files record it too, for when those are missing.
 */
public final class ClusterData {
  private static final String SHARE_FILE_NAME = "host-replicas.json";

  private final Path path;
  private final Path dataDirectory;
  private final List<StoredReplica> replicas;
  private final Set<String> repairedReplicas;
  private final Optional<DataLayout> recordedLayout;
  private final Optional<HostReplicas> recordedShare;
  private final Optional<BackupDirectory.Manifest> backup;
  private final ChainMarks savedMarks;
  private final ChainMarks marks;

  /** The replicas of one host among several. A directory with only the other file has all. */
  record HostReplicas(int formatVersion, List<String> replicas) {
    HostReplicas {
      replicas = List.copyOf(replicas);
    }
  }

  /** Reads {@code path}, which need not exist, and changes nothing. */
  public ClusterData(Path path) throws IOException {
    this.path = path;
    dataDirectory = path.resolve(NodeDisks.DIRECTORY_NAME);
    replicas =
        new BackupDirectory(path).hasInterruptedRestore()
            ? List.of()
            : StoredReplica.listReplicas(dataDirectory);
    repairedReplicas = StoredReplica.listRepairedNames(dataDirectory);
    recordedLayout = readOwnFile(path.resolve(DataLayout.FILE_NAME), DataLayout.class);
    recordedShare = readOwnFile(path.resolve(SHARE_FILE_NAME), HostReplicas.class);
    backup = new BackupDirectory(path).findManifest();
    savedMarks =
        readOwnFile(path.resolve(ChainMarks.FILE_NAME), ChainMarks.class)
            .or(() -> backup.map(manifest -> ChainMarks.fromList(manifest.shards())))
            .orElse(ChainMarks.NONE);
    ReplicaMarks replicaMarks = ReplicaMarks.forOutputDirectory(path);
    if (Files.exists(replicaMarks.directory()) && !Files.isDirectory(replicaMarks.directory())) {
      throw new BadRequestException(
          replicaMarks.directory() + " must be a directory; move it, or give another --output");
    }
    marks = savedMarks.raiseMarks(replicaMarks.readMarks());
  }

  /**
   * Makes the next start in {@code path} serve its replicas' directories, whatever the chain has
   * had before. Returns the number of bookings in the marks that this discards.
   *
   * @param shards the shards to restore, or none for all
   */
  public static long acceptPresentData(Path path, Set<Integer> shards) throws IOException {
    if (!isOutputDirectory(path)) {
      throw new BadRequestException(
          "DIR must be the --output of marisol up, which holds %s/, or an empty directory, got %s"
              .formatted(NodeDisks.DIRECTORY_NAME, path));
    }
    try (LockedDirectory unusedLock = LockedDirectory.acquire(path)) {
      ClusterData data = new ClusterData(path);
      int shardCount = data.findLayout().map(DataLayout::storeShards).orElse(Integer.MAX_VALUE);
      for (int shard : shards) {
        if (shard < 0 || shard >= shardCount) {
          throw new BadRequestException(
              "--shard must be in [0, %d], got %d".formatted(shardCount - 1, shard));
        }
      }
      if (shards.isEmpty()) {
        // This file would keep the next start from restoring a backup. That start writes it.
        Files.deleteIfExists(path.resolve(DataLayout.FILE_NAME));
      }
      ChainMarks restored =
          data.marks
              .restoreAt(System.currentTimeMillis(), shards)
              .addFormerIds(data.backup.map(BackupDirectory.Manifest::shards).orElse(List.of()));
      data.saveRestores(restored);
      return countBookings(data.marks.shards().values())
          - countBookings(restored.shards().values());
    }
  }

  /** Saves {@code restored}, which are the marks of this directory after further restores. */
  void saveRestores(ChainMarks restored) throws IOException {
    ReplicaMarks.forOutputDirectory(path)
        .deleteFiles(shard -> !restored.shards().containsKey(shard));
    JsonFiles.replaceFile(path.resolve(ChainMarks.FILE_NAME), restored);
  }

  private static long countBookings(Collection<HighWaterMark> marks) {
    return marks.stream().mapToLong(HighWaterMark::bookingCount).sum();
  }

  /** A copy may have only the replicas' directories, and a refused start leaves only its lock. */
  private static boolean isOutputDirectory(Path path) throws IOException {
    return Files.isDirectory(path.resolve(NodeDisks.DIRECTORY_NAME))
        || Files.exists(path.resolve(LockedDirectory.LOCK_FILE))
        || (Files.isDirectory(path) && PathUtils.isEmptyDirectory(path));
  }

  /** Returns the marks without those that only the replicas' own files have. */
  ChainMarks getSavedMarks() {
    return savedMarks;
  }

  ChainMarks getMarks() {
    return marks;
  }

  /**
   * Checks that {@code path} suits the scenario. If it holds a backup, and no chain has started in
   * it, it then restores the replicas among {@code localNodes}.
   */
  static ClusterData openForStart(
      Path path, Scenario scenario, List<Integer> localNodes, PrintWriter out) throws IOException {
    ClusterData data = new ClusterData(path);
    BackupDirectory backupDirectory = new BackupDirectory(path);
    if (backupDirectory.hasInterruptedRestore()) {
      backupDirectory.requireOnlyRestoredFiles(data.backup.orElseThrow());
    }
    data.checkLayout(scenario, localNodes);
    if (data.backup.isEmpty()) {
      return data;
    }
    BackupDirectory.Manifest manifest = data.backup.get();
    data.requireOwnBackup(manifest);
    if (data.recordedLayout.isPresent() || !data.replicas.isEmpty()) {
      return data;
    }
    out.printf("Restoring the backup of %d bookings.%n", countBookings(manifest.shards()));
    backupDirectory.restoreReplicas(manifest, scenario, localNodes);
    return new ClusterData(path);
  }

  /**
   * Each backup gives its shards new ids, so the marks show which one this directory began with.
   */
  private void requireOwnBackup(BackupDirectory.Manifest manifest) {
    for (int shard = 0; shard < manifest.shards().size(); shard++) {
      long shardId = manifest.shards().get(shard).shardId();
      if (marks.shards().containsKey(shard)
          && !marks.hasKnownId(shard, shardId)
          && !replicas.isEmpty()) {
        throw new BadRequestException(
            ("%1$s holds a backup of %2$d bookings, but %3$s was not restored from it. To serve the"
                    + " backup, move %1$s into an empty --output. To serve %3$s, move %1$s away")
                .formatted(
                    path.resolve(BackupDirectory.NAME),
                    countBookings(manifest.shards()),
                    dataDirectory));
      }
    }
  }

  /** Reads {@code file} if it exists, and refuses one that {@code up} did not write. */
  static <T> Optional<T> readOwnFile(Path file, Class<T> type) throws IOException {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    Optional<T> value =
        Files.isRegularFile(file) ? JsonFiles.findValue(file, type) : Optional.empty();
    if (value.isEmpty()) {
      throw new BadRequestException(
          file
              + " is not the file of that name that marisol up writes; move it, or give another --output");
    }
    return value;
  }

  /** Returns the layout of most replicas, or without any, the recorded one or the backup's. */
  public Optional<DataLayout> findLayout() {
    List<DataLayout> layouts =
        replicas.stream().flatMap(replica -> replica.layout().stream()).toList();
    return layouts.stream()
        .max(Comparator.comparingInt(layout -> Collections.frequency(layouts, layout)))
        .or(() -> recordedLayout)
        .or(() -> backup.map(BackupDirectory.Manifest::layout));
  }

  /** Refuses a start at which {@code localNodes} would misread bookings, or not find them. */
  private void checkLayout(Scenario scenario, List<Integer> localNodes) throws IOException {
    if (!StoredReplica.listReplicas(path).isEmpty() && replicas.isEmpty()) {
      throw new BadRequestException(
          "%s holds replicas' directories; move them into %s".formatted(path, dataDirectory));
    }
    DataLayout layout = DataLayout.fromScenario(scenario);
    requireLayout(
        path,
        findLayout(),
        layout,
        "use the scenario, --scale and --set that created it, or another --output");
    for (StoredReplica replica : replicas) {
      requireLayout(
          dataDirectory.resolve(replica.name()),
          replica.layout(),
          layout,
          "move it out of " + dataDirectory);
    }
    List<String> share = listReplicaNames(scenario.topology(), localNodes);
    // That file has been checked in place of the share, which its repairs have changed.
    if (!Files.exists(path.resolve(RepairFile.FILE_NAME))) {
      checkShare(scenario.topology(), share);
    }
    for (int shard = 0; shard < layout.storeShards(); shard++) {
      checkShard(scenario.topology(), shard, share);
    }
  }

  /** Creates the directories of {@code localNodes}, so that a crash leaves no shard without any. */
  void prepareStart(Topology topology, List<Integer> localNodes) throws IOException {
    new BackupDirectory(path).deleteRestoreMarker();
    for (String name : listReplicaNames(topology, localNodes)) {
      DurableFiles.createDirectories(dataDirectory.resolve(name));
    }
    // Releases up to 0.3.0 left a copy of each replica, which their next start overwrote.
    for (StoredReplica replica : replicas) {
      FileUtils.deleteDirectory(dataDirectory.resolve(replica.name() + ".saved").toFile());
    }
  }

  /** Records the layout, once every shard has started. */
  void recordLayout(Scenario scenario, List<Integer> localNodes) throws IOException {
    HostReplicas share =
        new HostReplicas(
            DataLayout.FORMAT_VERSION, listReplicaNames(scenario.topology(), localNodes));
    if (recordedShare.isEmpty()
        && !share.replicas().equals(listReplicaNames(scenario.topology(), "store"))) {
      JsonFiles.replaceFile(path.resolve(SHARE_FILE_NAME), share);
    }
    DataLayout layout = DataLayout.fromScenario(scenario);
    if (!recordedLayout.equals(Optional.of(layout))) {
      JsonFiles.replaceFile(path.resolve(DataLayout.FILE_NAME), layout);
    }
  }

  /** Returns those of {@code localNodes} that are replicas with a log whose header is valid. */
  Set<Integer> listNodesWithFiles(Topology topology, List<Integer> localNodes) {
    return localNodes.stream()
        .filter(node -> hasLog(topology.getNodeName(node)))
        .collect(Collectors.toSet());
  }

  /** Returns the shards that {@code localNodes} have served, and now have no valid files of. */
  Set<Integer> listLostShards(Topology topology, List<Integer> localNodes) {
    Set<Integer> shards =
        localNodes.stream()
            .filter(node -> topology.getTier(node) == Tier.STORE)
            .filter(
                node ->
                    hasRun(List.of(topology.getNodeName(node)))
                        || findReplica(topology.getNodeName(node)).isPresent()
                        || (!replicas.isEmpty()
                            && !Files.isDirectory(
                                dataDirectory.resolve(topology.getNodeName(node)))))
            .map(topology::getShard)
            .collect(Collectors.toCollection(TreeSet::new));
    listNodesWithFiles(topology, localNodes).stream()
        .map(topology::getShard)
        .forEach(shards::remove);
    return shards;
  }

  /** Returns the shards that have all replicas among {@code localNodes}, and no directory yet. */
  List<Integer> listNewShards(Topology topology, List<Integer> localNodes) {
    List<String> share = listReplicaNames(topology, localNodes);
    return IntStream.range(0, topology.storeShards())
        .boxed()
        .filter(
            shard ->
                listReplicaNames(topology, "store-" + shard).stream()
                    .allMatch(
                        name ->
                            share.contains(name)
                                && !Files.isDirectory(dataDirectory.resolve(name))))
        .toList();
  }

  /** Returns the replicas that have files here, although {@code localNodes} lacks them. */
  List<Integer> listUnusedReplicas(Topology topology, List<Integer> localNodes) {
    return Target.parse("store", topology).nodeIndexes().stream()
        .filter(node -> !localNodes.contains(node))
        .filter(node -> findReplica(topology.getNodeName(node)).isPresent())
        .toList();
  }

  /** Returns whether a file other than their own shows that one of {@code replicaNames} has run. */
  private boolean hasRun(List<String> replicaNames) {
    return recordedLayout.isPresent() || !Collections.disjoint(replicaNames, repairedReplicas);
  }

  private Optional<StoredReplica> findReplica(String name) {
    return replicas.stream().filter(replica -> replica.name().equals(name)).findFirst();
  }

  private boolean hasLog(String replicaName) {
    return findReplica(replicaName).filter(StoredReplica::hasLog).isPresent();
  }

  private static void requireLayout(
      Path holder, Optional<DataLayout> stored, DataLayout expected, String advice) {
    if (stored.isPresent() && !stored.get().equals(expected)) {
      throw new BadRequestException(
          "%s holds bookings for %s, got %s; %s"
              .formatted(holder, stored.get().describeLayout(), expected.describeLayout(), advice));
    }
  }

  /**
   * Replicas that moved would start empty, and a majority of them would lose their shard's data.
   */
  private void checkShare(Topology topology, List<String> share) {
    List<String> storedNames = replicas.stream().map(StoredReplica::name).toList();
    List<String> expectedShare =
        share.containsAll(storedNames)
            ? recordedShare
                .map(HostReplicas::replicas)
                .orElse(recordedLayout.isPresent() ? listReplicaNames(topology, "store") : share)
            : storedNames;
    if (!expectedShare.equals(share)) {
      throw new BadRequestException(
          "%s holds the replicas %s, got %s; use the same --hosts, --host-index and topology, or another --output"
              .formatted(path, expectedShare, share));
    }
  }

  /**
   * Refuses a shard that has run, and has no replica here or elsewhere to copy its bookings from.
   */
  private void checkShard(Topology topology, int shard, List<String> share) {
    String shardName = "store-" + shard;
    List<String> names = listReplicaNames(topology, shardName);
    if (!share.containsAll(names) || names.stream().anyMatch(this::hasLog)) {
      return;
    }
    boolean hasInvalidFiles = names.stream().map(this::findReplica).anyMatch(Optional::isPresent);
    boolean hasDirectory = names.stream().map(dataDirectory::resolve).anyMatch(Files::isDirectory);
    boolean hasRun = hasRun(names) || (!replicas.isEmpty() && !hasDirectory);
    if (hasInvalidFiles || (hasRun && !marks.hasPendingRestore(shard))) {
      throw new BadRequestException(
          "%s has no %s of %s; put them back, or to start that shard without its bookings, %srun marisol restore %s --shard %d"
              .formatted(
                  dataDirectory,
                  hasInvalidFiles ? "valid files" : "files",
                  shardName,
                  hasInvalidFiles ? "delete its files and " : "",
                  path,
                  shard));
    }
  }

  private static List<String> listReplicaNames(Topology topology, String target) {
    return listReplicaNames(topology, Target.parse(target, topology).nodeIndexes());
  }

  private static List<String> listReplicaNames(Topology topology, List<Integer> nodes) {
    return nodes.stream()
        .filter(node -> topology.getTier(node) == Tier.STORE)
        .map(topology::getNodeName)
        .toList();
  }
}
