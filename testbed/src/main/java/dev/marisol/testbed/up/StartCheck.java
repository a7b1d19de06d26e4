package dev.marisol.testbed.up;

import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.cluster.ClusterLayout;
import dev.marisol.testbed.cluster.ProcessGroup;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.repair.RepairFile;
import dev.marisol.testbed.up.HostMessage.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Compares this host's directory with those of the other hosts, before any replica starts. */
record StartCheck(
    Topology topology,
    ClusterLayout layout,
    ProcessGroup group,
    ClusterData data,
    KnownMarks marks,
    OtherHosts otherHosts,
    PrintWriter out) {
  private static final Duration NOTICE_INTERVAL = Duration.ofSeconds(5);

  /** {@code parent} describes the directory that holds the files of {@code node}. */
  private record UnusedReplica(int node, String parent) {}

  /**
   * Waits for the reports of the other hosts. Throws {@link BadRequestException} if they are of
   * another chain, or if a shard that has run would start without its files.
   */
  void requireOwnData(Duration timeout) throws IOException, InterruptedException {
    Optional<String> refusal = group.runOnLoop(() -> waitForRefusal(timeout));
    if (refusal.isPresent()) {
      throw new BadRequestException(refusal.get());
    }
  }

  private CompletableFuture<Optional<String>> waitForRefusal(Duration timeout) {
    CompletableFuture<Optional<String>> refusal =
        Futures.limitTime(
            group.getLoop(),
            timeout,
            "the wait for the other hosts",
            otherHosts.waitForReports().thenCompose(this::findRefusal));
    scheduleNotice(refusal, List.of());
    return refusal;
  }

  /** Until {@code wait} ends, prints each reason for it that is not among {@code printedLines}. */
  private void scheduleNotice(CompletableFuture<?> wait, List<String> printedLines) {
    Runnable printNotice =
        () -> {
          if (!wait.isDone()) {
            List<String> lines = otherHosts.describeAbsentHosts();
            lines.stream()
                .filter(line -> !printedLines.contains(line))
                .forEach(line -> out.printf("Still waiting: %s.%n", line));
            scheduleNotice(wait, lines);
          }
        };
    group.getLoop().schedule(NOTICE_INTERVAL.toNanos(), printNotice);
  }

  private CompletableFuture<Optional<String>> findRefusal(List<Report> reports) {
    if (otherHosts.findHostConflict().isPresent()) {
      return CompletableFuture.completedFuture(otherHosts.findHostConflict());
    }
    Optional<String> unusedReplica = describeUnusedReplica(reports);
    if (unusedReplica.isPresent()) {
      // Before this host exits, the others need the time to read its report, and exit too.
      return Futures.sleep(group.getLoop(), NetworkedHosts.SILENCE_TIMEOUT.toNanos())
          .thenApply(elapsed -> unusedReplica);
    }
    Optional<String> refusal = describeReplacedShard(reports);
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
   * Finds a directory on any host that may hold bookings, and that no replica would read. That is
   * safe only if its shard has a leader, or if a mark would stop a shard that lacks them.
   */
  private Optional<String> describeUnusedReplica(List<Report> reports) {
    Stream<UnusedReplica> local =
        data.listUnusedReplicas(topology, layout.listLocalNodes()).stream()
            .map(node -> new UnusedReplica(node, group.getDirectory().getPath() + "/data"));
    Stream<UnusedReplica> remote =
        reports.stream()
            .flatMap(
                report ->
                    report.unusedReplicas().stream()
                        .sorted()
                        .map(
                            node ->
                                new UnusedReplica(
                                    node, "on host %d, data".formatted(report.host()))));
    return Stream.concat(local, remote)
        .filter(replica -> !isProtected(topology.getShard(replica.node()), reports))
        .findFirst()
        .map(
            replica ->
                ("%1$s/%2$s would not be served, since a %3$s puts that replica on host %4$d."
                        + " Stop every host, and give each the %3$s that was copied with its data/,"
                        + " or none. If a repair has replaced that directory, move it away")
                    .formatted(
                        replica.parent(),
                        topology.getNodeName(replica.node()),
                        RepairFile.FILE_NAME,
                        layout.hostsByNode().get(replica.node())));
  }

  private boolean isProtected(int shard, List<Report> reports) {
    return marks.getMarks().shards().containsKey(shard)
        || reports.stream().anyMatch(report -> report.confirmedShards().contains(shard));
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
