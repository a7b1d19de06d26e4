package dev.marisol.testbed.up;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.repair.RepairReport;
import dev.marisol.testbed.repair.ReplicaLocations;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The one place that decides what the report of another host may change. Confined to the event
 * loop.
 *
 * <ul>
 *   <li>A report of another chain, or from before a restore that this host knows of, changes
 *       nothing.
 *   <li>A host's locations of a shard are <i>confirmed</i> while the shard has a leader, once they
 *       have been compared with those of the leader's host. Confirmed locations are raised only by
 *       confirmed ones. So a {@code repairs.json} counts only for a shard without a leader, which
 *       may need it to start.
 *   <li>A restore under which a shard has already run may be that of a copy. It is taken only from
 *       a host that serves, or from a {@link RestoreQuorum}.
 *   <li>A host that knows more than the chain has the directory of a copy, or of the time before a
 *       restore. It must start again with the chain's state. So a serving chain takes no resize,
 *       retirement or saved added host from a host that starts.
 * </ul>
 */
final class ReportFilter {
  /** Longer than an election, so that none lets a stored location in. */
  private static final long LEADER_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /**
   * The parts of a {@link HostMessage.Report} that show its sender's history.
   *
   * @param isOfRunningChain whether the sender serves, or a quorum shares a restore that this host
   *     lacks
   */
  record Claims(
      ChainMarks marks,
      Set<Integer> confirmedShards,
      RepairReport repairs,
      boolean isOfRunningChain) {}

  /** What this host knows beyond a report. The hosts of its {@code --added-hosts} do not count. */
  record LaterMembership(boolean hasResize, boolean hasAddedHost) {}

  /** What to do with a report. */
  sealed interface Decision {}

  /** The sender's marks of {@code shard} are of another chain, or ran apart since a restore. */
  record Foreign(int shard, boolean hasLaterRestore) implements Decision {}

  /** The sender has yet to hear of a restore. */
  record Outdated() implements Decision {}

  /** This host must start again, with {@code repairs} and the sender's restores and membership. */
  record Superseded(RepairReport repairs) implements Decision {}

  /** The report counts, with {@code repairs} in place of its own. */
  record Accepted(RepairReport repairs) implements Decision {}

  private final Topology topology;
  private final ChainMarks startMarks;
  private final LongSupplier nanoClock;
  private final Map<Integer, Long> leaderSeenNanosByShard = new TreeMap<>();

  /** The shards of which this host has no location that only a file vouches for. */
  private final Set<Integer> comparedShards = new TreeSet<>();

  /** Whether this host serves, or has compared its resizes and retirements with one that does. */
  private boolean hasJoined;

  /** {@code startMarks} are those in this host's directory. */
  ReportFilter(Topology topology, ChainMarks startMarks, LongSupplier nanoClock) {
    this.startMarks = startMarks;
    this.topology = topology;
    this.nanoClock = nanoClock;
  }

  /** Returns whether a host with the marks {@code other} is of this chain and its last restore. */
  static boolean isOfSameHistory(ChainMarks marks, ChainMarks other) {
    return marks.findContradiction(other).isEmpty()
        && !other.lacksRestoreOf(marks)
        && !hasRunSinceRestore(other, marks);
  }

  /** Returns whether a shard has run by {@code other}, under a restore that {@code marks} lack. */
  static boolean hasRunSinceRestore(ChainMarks other, ChainMarks marks) {
    return !listShardsRunSinceRestore(other, marks).isEmpty();
  }

  /** Records that {@code shard} has a serving leader, which {@code isLocal} puts on this host. */
  void recordLeader(int shard, boolean isLocal) {
    leaderSeenNanosByShard.put(shard, nanoClock.getAsLong());
    if (isLocal) {
      comparedShards.add(shard);
    }
  }

  void recordServing() {
    hasJoined = true;
  }

  Set<Integer> listConfirmedShards() {
    return comparedShards.stream().filter(this::hasRecentLeader).collect(Collectors.toSet());
  }

  /**
   * Decides on {@code report}. The caller must then do what the decision says.
   *
   * @param marks this host's
   * @param repairs this host's
   */
  Decision filterReport(
      Claims report, ChainMarks marks, RepairReport repairs, LaterMembership later) {
    Optional<Integer> foreignShard = marks.findContradiction(report.marks());
    if (foreignShard.isPresent()) {
      return new Foreign(foreignShard.get(), false);
    }
    Optional<Integer> divergedShard =
        listShardsRunSinceRestore(startMarks, report.marks()).stream()
            .filter(report.marks().shards()::containsKey)
            .findFirst();
    if (divergedShard.isPresent()) {
      return new Foreign(divergedShard.get(), false);
    }
    List<Integer> missedShards = listShardsRunSinceRestore(report.marks(), marks);
    if (!missedShards.isEmpty() && !report.isOfRunningChain()) {
      return new Foreign(missedShards.get(0), true);
    }
    boolean isOutdated = report.marks().lacksRestoreOf(marks);
    Predicate<Integer> isDecidedByReport =
        shard ->
            missedShards.contains(shard)
                || (!isOutdated
                    && report.confirmedShards().contains(shard)
                    && !comparedShards.contains(shard));
    ReplicaLocations own = repairs.locations();
    ReplicaLocations reported = report.repairs().locations();
    boolean hasLaterChange = later.hasResize() || own.hasLaterRetirement(reported);
    boolean joinsChain = !hasJoined && !isOutdated && report.isOfRunningChain();
    hasJoined |= joinsChain;
    boolean hasOtherHistory =
        listShardsAhead(own, reported).stream().anyMatch(isDecidedByReport)
            || (!missedShards.isEmpty()
                && !marks.equals(ChainMarks.NONE)
                && (hasLaterChange || later.hasAddedHost()))
            || (joinsChain
                && (hasLaterChange
                    // A later location may be on that host. A leader decides on such a location.
                    || (later.hasAddedHost() && listShardsAhead(own, reported).isEmpty())));
    if (hasOtherHistory) {
      return new Superseded(
          repairs.replaceNodes(
              node -> isDecidedByReport.test(topology.getShard(node)), report.repairs()));
    }
    return isOutdated ? new Outdated() : acceptRepairs(report, own);
  }

  private Accepted acceptRepairs(Claims report, ReplicaLocations own) {
    Set<Integer> confirmedShards = listConfirmedShards();
    ReplicaLocations reported = report.repairs().locations();
    ReplicaLocations accepted =
        reported.filterNodes(
            node ->
                !confirmedShards.contains(topology.getShard(node))
                    || report.confirmedShards().contains(topology.getShard(node)));
    if (hasJoined && !report.isOfRunningChain()) {
      accepted = new ReplicaLocations(accepted.generationsByNode(), Map.of());
    }
    listShardsAhead(accepted, own).stream()
        .filter(shard -> !report.confirmedShards().contains(shard))
        .forEach(comparedShards::remove);
    report.confirmedShards().stream()
        .filter(shard -> !listShardsAhead(own, reported).contains(shard))
        .forEach(comparedShards::add);
    return new Accepted(report.repairs().withLocations(accepted));
  }

  /**
   * Returns the shards that have a mark in {@code first}, under a restore that {@code second}
   * lacks.
   */
  private static List<Integer> listShardsRunSinceRestore(ChainMarks first, ChainMarks second) {
    return first.shards().keySet().stream()
        .filter(shard -> first.getRestoreMillis(shard) > second.getRestoreMillis(shard))
        .toList();
  }

  /** Returns the shards in which {@code first} has a higher generation than {@code second}. */
  private Set<Integer> listShardsAhead(ReplicaLocations first, ReplicaLocations second) {
    return first.generationsByNode().keySet().stream()
        .filter(node -> first.getGeneration(node) > second.getGeneration(node))
        .map(topology::getShard)
        .collect(Collectors.toSet());
  }

  private boolean hasRecentLeader(int shard) {
    Long seenNanos = leaderSeenNanosByShard.get(shard);
    return seenNanos != null && nanoClock.getAsLong() - seenNanos < LEADER_TIMEOUT_NANOS;
  }
}
