package dev.marisol.testbed.up;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.settings.Tier;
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

/**
 * Reports the replicas whose data directory contradicts their shard or its high-water mark.
 * Confined to the loop.
 */
record ConflictMonitor(Topology topology, EventLoop loop, LatestSamples samples, KnownMarks marks) {
  private static final long POLL_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Much longer than the election of a shard whose replicas all run. */
  private static final long ELECTION_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** Returns a line for each present conflict. */
  List<String> describeConflicts() {
    return describeConflicts(samples.getSamples());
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
    List<String> conflicts = describeConflicts();
    conflicts.stream().filter(conflict -> !printed.contains(conflict)).forEach(out::println);
    loop.schedule(POLL_INTERVAL_NANOS, () -> printConflicts(out, conflicts));
  }

  private void pollConflicts(CompletableFuture<?> elections) {
    List<String> conflicts = describeConflicts(listBlockedSamples());
    if (!conflicts.isEmpty()) {
      elections.completeExceptionally(
          new BadRequestException(String.join(System.lineSeparator(), conflicts)));
    } else if (!elections.isDone()) {
      loop.schedule(POLL_INTERVAL_NANOS, () -> pollConflicts(elections));
    }
  }

  /**
   * Beside a majority that contradicts the mark, a replica in conflict may hold the shard's own
   * directory. The advice to move that one away is left out.
   */
  private List<String> describeConflicts(Collection<Sample> candidates) {
    Set<Integer> shardsAgainstMark =
        candidates.stream()
            .filter(sample -> getConflict(sample).concernsMark())
            .map(sample -> topology.getShard(sample.node()))
            .collect(Collectors.toSet());
    return candidates.stream()
        .filter(sample -> getConflict(sample) != DirectoryConflict.NONE)
        .filter(
            sample ->
                getConflict(sample).concernsMark()
                    || !shardsAgainstMark.contains(topology.getShard(sample.node())))
        .map(this::describeConflict)
        .toList();
  }

  /** Where the operator must choose between directories, each comes with its booking count. */
  private String describeConflict(Sample sample) {
    DirectoryConflict conflict = getConflict(sample);
    String description = conflict.describeConflict(topology, sample.node());
    if (conflict.concernsMark() || conflict == DirectoryConflict.LOG_LOST) {
      return "%s. %s has %d bookings, and the high-water mark is %s%s"
          .formatted(
              description,
              topology.getNodeName(sample.node()),
              sample.getValue(Metric.STORE_BOOKINGS),
              marks.describeMarks(topology.getShard(sample.node())),
              conflict == DirectoryConflict.LOG_LOST
                  ? describeMatchingReplicas(topology.getShard(sample.node()))
                  : "");
    }
    return conflict == DirectoryConflict.UNDECIDED || conflict == DirectoryConflict.SKIPPED_ENTRIES
        ? "%s. Bookings that %s knows to be committed: %d"
            .formatted(
                description,
                topology.getNodeName(sample.node()),
                sample.getValue(Metric.STORE_BOOKINGS))
        : description;
  }

  /** A directory whose files match has no conflict, yet may be the one with the most bookings. */
  private String describeMatchingReplicas(int shard) {
    return samples.getSamples().stream()
        .filter(
            sample ->
                topology.getTier(sample.node()) == Tier.STORE
                    && topology.getShard(sample.node()) == shard)
        .filter(sample -> getConflict(sample) == DirectoryConflict.NONE)
        .map(
            sample ->
                ". The files of %s match, and have at least %d bookings"
                    .formatted(
                        topology.getNodeName(sample.node()),
                        sample.getValue(Metric.STORE_BOOKINGS)))
        .collect(Collectors.joining());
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
