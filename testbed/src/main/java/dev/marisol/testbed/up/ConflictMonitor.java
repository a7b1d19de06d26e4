package dev.marisol.testbed.up;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.fault.LatestSamples;
import dev.marisol.testbed.fault.LatestSamples.Sample;
import java.io.PrintWriter;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reports the replicas whose data directory contradicts their shard. Confined to the loop. */
record ConflictMonitor(Topology topology, EventLoop loop, LatestSamples samples) {
  private static final long POLL_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Much longer than the election of a shard whose replicas all run. */
  private static final long ELECTION_TIMEOUT_NANOS = SECONDS.toNanos(10);

  static List<String> describeConflicts(Topology topology, Collection<Sample> samples) {
    return samples.stream()
        .filter(sample -> getConflict(sample) != DirectoryConflict.NONE)
        .map(sample -> describeConflict(topology, sample))
        .toList();
  }

  static DirectoryConflict getConflict(Sample sample) {
    return DirectoryConflict.fromCode(sample.getValue(Metric.STORE_DIRECTORY_CONFLICT));
  }

  /** Returns {@code elections}, which it fails if a conflict leaves a shard without a leader. */
  CompletableFuture<?> failIfBlocked(CompletableFuture<?> elections) {
    loop.schedule(ELECTION_TIMEOUT_NANOS, () -> pollConflicts(elections));
    return elections;
  }

  /** Prints each conflict that is not in {@code printed}, now and whenever one appears. */
  void printConflicts(PrintWriter out, List<String> printed) {
    List<String> conflicts = describeConflicts(topology, samples.getSamples());
    conflicts.stream().filter(conflict -> !printed.contains(conflict)).forEach(out::println);
    loop.schedule(POLL_INTERVAL_NANOS, () -> printConflicts(out, conflicts));
  }

  private void pollConflicts(CompletableFuture<?> elections) {
    List<String> conflicts = describeConflicts(topology, listBlockedSamples());
    if (!conflicts.isEmpty()) {
      elections.completeExceptionally(
          new BadRequestException(String.join(System.lineSeparator(), conflicts)));
    } else if (!elections.isDone()) {
      loop.schedule(POLL_INTERVAL_NANOS, () -> pollConflicts(elections));
    }
  }

  /** Where the operator must choose between directories, each comes with its booking count. */
  private static String describeConflict(Topology topology, Sample sample) {
    DirectoryConflict conflict = getConflict(sample);
    String description = conflict.describeConflict(topology, sample.node());
    return conflict == DirectoryConflict.UNDECIDED || conflict == DirectoryConflict.SKIPPED_ENTRIES
        ? "%s. Bookings that %s knows to be committed: %d"
            .formatted(
                description,
                topology.getNodeName(sample.node()),
                sample.getValue(Metric.STORE_BOOKINGS))
        : description;
  }

  private List<Sample> listBlockedSamples() {
    Set<Integer> shardsWithLeader =
        samples.getSamples().stream()
            .filter(sample -> sample.getValue(Metric.STORE_LEADER) == 1)
            .map(sample -> topology.getShard(sample.node()))
            .collect(Collectors.toSet());
    return samples.getSamples().stream()
        .filter(sample -> getConflict(sample) != DirectoryConflict.NONE)
        .filter(sample -> !shardsWithLeader.contains(topology.getShard(sample.node())))
        .filter(sample -> isElectionOverdue(topology.getShard(sample.node())))
        .toList();
  }

  /** A replica on a late host may yet decide a conflict, or complete a majority beside it. */
  private boolean isElectionOverdue(int shard) {
    long latestStartNanos = loop.nanoTime() - ELECTION_TIMEOUT_NANOS;
    return IntStream.range(0, topology.replicas())
        .map(replica -> topology.getStoreIndex(shard, replica))
        .allMatch(node -> samples.hasReportedBy(node, latestStartNanos));
  }
}
