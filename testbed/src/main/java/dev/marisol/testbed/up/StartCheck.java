package dev.marisol.testbed.up;

import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.cluster.ClusterLayout;
import dev.marisol.testbed.cluster.ProcessGroup;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.up.HostMessage.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Compares this host's directory with those of the other hosts, before any replica starts. */
record StartCheck(
    Topology topology,
    ClusterLayout layout,
    ProcessGroup group,
    ClusterData data,
    MarkFile markFile,
    OtherHosts otherHosts) {
  /**
   * Adopts the marks of the other hosts. Throws {@link BadRequestException} if they are of another
   * chain, or if a shard that has run would start without any files.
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
    for (Report report : reports) {
      Optional<Integer> shard = markFile.getMarks().findContradiction(report.marks());
      if (shard.isPresent()) {
        return CompletableFuture.completedFuture(
            Optional.of(
                "host %d and host %d have directories of different chains: their marks of store-%d contradict. Give the host with the wrong one its own directory, or an empty --output"
                    .formatted(layout.hostIndex(), report.host(), shard.get())));
      }
      markFile.adoptMarks(report.marks());
    }
    if (data.getMarks().hasPendingRestore()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Optional<String> replacedShard = describeReplacedShard(reports);
    if (replacedShard.isPresent()) {
      return CompletableFuture.completedFuture(replacedShard);
    }
    Set<Integer> lostShards = data.listLostShards(topology, layout.listLocalNodes());
    return otherHosts
        .findShardWithoutFiles(lostShards)
        .thenApply(
            shard ->
                shard.map(
                    "no host has files of store-%d; put them back, or to start that shard without its bookings, delete any damaged files of it and run marisol restore DIR on every host"
                        ::formatted));
  }

  /** A new directory cannot tell a new chain from one whose shard has its only files elsewhere. */
  private Optional<String> describeReplacedShard(List<Report> reports) {
    boolean hasChainRun =
        reports.stream()
            .anyMatch(report -> report.isServing() || !report.nodesWithFiles().isEmpty());
    return data.findNewShard(topology, layout.listLocalNodes())
        .filter(shard -> hasChainRun)
        .map(
            shard ->
                "the chain has run on another host, but %1$s has no files of store-%2$d, which only this host holds; give this host's earlier --output, or to start that shard without its bookings, run marisol restore %1$s"
                    .formatted(group.getDirectory().getPath(), shard));
  }
}
