package dev.marisol.testbed.up;

import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.cluster.ClusterFile;
import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.run.LockedDirectory;
import dev.marisol.testbed.scenario.Scenario;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The directory of {@code marisol up}, held by one process at a time. */
final class ClusterDirectory implements Closeable {
  private static final String LAYOUT_FILE_NAME = "data-layout.json";
  private static final String SHARE_FILE_NAME = "host-replicas.json";
  private static final int LAYOUT_VERSION = 1;

  private final Path path;
  private final LockedDirectory lock;

  /** The scenario values that give the stored bookings their meaning. */
  record DataLayout(
      int formatVersion, int storeShards, int replicas, int trains, int days, int seats) {
    static DataLayout fromScenario(Scenario scenario) {
      return new DataLayout(
          LAYOUT_VERSION,
          scenario.topology().storeShards(),
          scenario.topology().replicas(),
          scenario.inventory().trains(),
          scenario.inventory().days(),
          scenario.inventory().seats());
    }

    String describeLayout() {
      return "store_shards %d, replicas %d, trains %d, days %d, seats %d"
          .formatted(storeShards, replicas, trains, days, seats);
    }
  }

  /** The replicas of one host among several. A directory without this file has all. */
  record HostReplicas(int formatVersion, List<String> replicas) {}

  private ClusterDirectory(Path path, LockedDirectory lock) {
    this.path = path;
    this.lock = lock;
  }

  /** Locks {@code path}, creating it if needed. */
  static ClusterDirectory open(Path path) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(path, LockedDirectory.acquire(path));
    directory.deleteAddresses();
    return directory;
  }

  /** Records the layout of a new directory, and refuses to reopen one with another layout. */
  void checkLayout(Scenario scenario, List<Integer> localNodes) throws IOException {
    Path file = path.resolve(LAYOUT_FILE_NAME);
    DataLayout layout = DataLayout.fromScenario(scenario);
    Topology topology = scenario.topology();
    Path shareFile = path.resolve(SHARE_FILE_NAME);
    HostReplicas share = listReplicas(topology, localNodes.stream());
    HostReplicas all = listReplicas(topology, IntStream.range(0, topology.countNodes()).boxed());
    if (!Files.exists(file)) {
      Files.deleteIfExists(shareFile);
      if (!share.equals(all)) {
        JsonFiles.replaceFile(shareFile, share);
      }
      JsonFiles.replaceFile(file, layout);
    }
    DataLayout stored = JsonFiles.readFile(file, DataLayout.class);
    if (!stored.equals(layout)) {
      throw new BadRequestException(
          "%s holds bookings for %s, got %s; use the same scenario and --scale, or another --output"
              .formatted(path, stored.describeLayout(), layout.describeLayout()));
    }
    // Replicas that moved would start empty, and a majority of them would lose their shard's data.
    HostReplicas storedShare =
        Files.exists(shareFile) ? JsonFiles.readFile(shareFile, HostReplicas.class) : all;
    if (!storedShare.equals(share)) {
      throw new BadRequestException(
          "%s holds the replicas %s, got %s; use the same --hosts, --host-index and topology, or another --output"
              .formatted(path, storedShare.replicas(), share.replicas()));
    }
  }

  private static HostReplicas listReplicas(Topology topology, Stream<Integer> nodes) {
    return new HostReplicas(
        LAYOUT_VERSION,
        nodes
            .filter(node -> topology.getTier(node) == Tier.STORE)
            .map(topology::getNodeName)
            .toList());
  }

  void writeControlEndpoint(String url) throws IOException {
    Path file = path.resolve(ControlEndpoint.FILE_NAME);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    JsonFiles.writeFile(file, new ControlEndpoint(ControlEndpoint.FORMAT_VERSION, url));
  }

  /** Deletes the files that tell clients that the cluster serves. */
  void deleteAddresses() throws IOException {
    Files.deleteIfExists(path.resolve(ClusterFile.FILE_NAME));
    Files.deleteIfExists(path.resolve(ControlEndpoint.FILE_NAME));
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      deleteAddresses();
    }
  }
}
