package dev.marisol.testbed.up;

import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.repair.RepairFile;
import dev.marisol.testbed.up.HostMessage.TierRanges;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.apache.commons.lang3.Validate;

/**
 * The contents of {@code membership.json}, which a host writes at its chain's first resize or join.
 *
 * @param addedHosts the entries of {@code --added-hosts}, as far as this host has heard
 */
record MembershipFile(int formatVersion, List<String> addedHosts, List<Resize> resizes) {
  static final String FILE_NAME = "membership.json";

  private static final int FORMAT_VERSION = 1;

  /** The latest change of a tier whose {@code topology} had {@code initialCount} nodes. */
  record Resize(int initialCount, TierRanges change) {
    Resize {
      Objects.requireNonNull(change, "change");
    }
  }

  MembershipFile {
    Validate.isTrue(
        formatVersion == FORMAT_VERSION,
        "format_version must be %d, got %d",
        FORMAT_VERSION,
        formatVersion);
    addedHosts = List.copyOf(addedHosts);
    resizes = List.copyOf(resizes);
  }

  static MembershipFile create(
      List<String> addedHosts, Topology topology, List<TierRanges> changes) {
    return new MembershipFile(
        FORMAT_VERSION,
        addedHosts,
        changes.stream()
            .map(change -> new Resize(topology.countNodes(change.tier()), change))
            .toList());
  }

  /**
   * Returns an empty membership if {@code directory} has no such file. {@code repairs.json} may
   * know of further hosts, since a copy or a failed write can separate the two files.
   */
  static MembershipFile readFile(Path directory) throws IOException {
    MembershipFile saved =
        ClusterData.readOwnFile(directory.resolve(FILE_NAME), MembershipFile.class)
            .orElse(new MembershipFile(FORMAT_VERSION, List.of(), List.of()));
    List<String> repairHosts = RepairFile.readAddedHosts(directory);
    return repairHosts.size() > saved.addedHosts.size()
        ? new MembershipFile(FORMAT_VERSION, repairHosts, saved.resizes)
        : saved;
  }

  /** Leaves out the tiers whose count in {@code topology} the user has changed since. */
  List<TierRanges> listChanges(Topology topology) {
    return resizes.stream()
        .filter(resize -> resize.initialCount() == topology.countNodes(resize.change().tier()))
        .map(Resize::change)
        .toList();
  }
}
