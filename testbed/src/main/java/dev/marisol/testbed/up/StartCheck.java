package dev.marisol.testbed.up;

import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.cluster.ClusterLayout;
import dev.marisol.testbed.cluster.ProcessGroup;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.repair.RepairFile;
import dev.marisol.testbed.up.HostMessage.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Compares this host's directory with those of the other hosts, before any replica starts. */
record StartCheck(
    Topology topology,
    ClusterLayout layout,
    ProcessGroup group,
    ClusterData data,
    KnownMarks marks,
    OtherHosts otherHosts) {
  /**
   * Waits for the reports of the other hosts. Throws {@link BadRequestException} if they are of
   * another chain, or if a shard that has run would start without its files.
   */
  void requireOwnData(Duration timeout) throws IOException, InterruptedException {
    Optional<String> refusal =
        group.runOnLoop(
            () ->
                Futures.limitTime(
                    group.getLoop(),
                    timeout,
                    "the wait for the other hosts",
                    otherHosts.waitForReports().thenCompose(this::findRefusal)));
    if (refusal.isPresent()) {
      throw new BadRequestException(refusal.get());
    }
  }

  private CompletableFuture<Optional<String>> findRefusal(List<Report> reports) {
    if (otherHosts.findHostConflict().isPresent()) {
      return CompletableFuture.completedFuture(otherHosts.findHostConflict());
    }
    Optional<String> refusal =
        describeUnusedReplica(reports).or(() -> describeReplacedShard(reports));
    if (refusal.isPresent()) {
      return CompletableFuture.completedFuture(refusal);
    }
    Set<Integer> lostShards = new TreeSet<>(data.listLostShards(topology, layout.listLocalNodes()));
    lostShards.removeIf(data.getMarks()::hasPendingRestore);
    return otherHosts
        .findShardWithoutFiles(lostShards)
        .thenApply(
            shard ->
                shard.map(
                    "no host has files of store-%1$d; put them back, or to start that shard without its bookings, delete any damaged files of it and run marisol restore DIR --shard %1$d on every host"
                        ::formatted));
  }

  /**
   * Finds a directory that may hold bookings, and that no replica would read. That is safe only if
   * its shard has a leader, or if a mark would stop a shard that lacks them.
   */
  private Optional<String> describeUnusedReplica(List<Report> reports) {
    return data.listUnusedReplicas(topology, layout.listLocalNodes()).stream()
        .filter(node -> !marks.getMarks().shards().containsKey(topology.getShard(node)))
        .filter(
            node ->
                reports.stream()
                    .noneMatch(
                        report -> report.confirmedShards().contains(topology.getShard(node))))
        .findFirst()
        .map(
            node ->
                ("%1$s/data/%2$s would not be served, since a %3$s puts that replica on host %4$d."
                        + " Stop every host, and give each the %3$s that was copied with its data/,"
                        + " or none. If a repair has replaced that directory, move it away")
                    .formatted(
                        group.getDirectory().getPath(),
                        topology.getNodeName(node),
                        RepairFile.FILE_NAME,
                        layout.hostsByNode().get(node)));
  }

  /** A new directory cannot tell a new chain from one whose shard has its only files elsewhere. */
  private Optional<String> describeReplacedShard(List<Report> reports) {
    boolean hasChainRun =
        reports.stream()
            .anyMatch(report -> report.isServing() || !report.nodesWithFiles().isEmpty());
    return data.listNewShards(topology, layout.listLocalNodes()).stream()
        .filter(shard -> hasChainRun && !data.getMarks().hasPendingRestore(shard))
        .findFirst()
        .map(
            shard ->
                "the chain has run on another host, but %1$s has no files of store-%2$d, which only this host holds; give this host's earlier --output, or to start that shard without its bookings, run marisol restore %1$s --shard %2$d"
                    .formatted(group.getDirectory().getPath(), shard));
  }
}
