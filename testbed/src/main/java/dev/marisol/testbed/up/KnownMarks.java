package dev.marisol.testbed.up;

import dev.marisol.node.process.ReplicaMarkFile.ShardMark;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.services.store.ledger.RequiredMarks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The marks that one host holds while it is up, by their origin. Thread-safe.
 *
 * <p>An <i>observed</i> mark comes from a running replica whose ledger includes every required
 * mark. Only such a mark raises the one that this host saves. A mark that another host has merely
 * <i>stored</i> may be of a copy that ran by itself. It is required beside the others while its
 * shard has no leader, and is never saved here, so it ends with that host's directory.
 */
final class KnownMarks {
  /** The latest shared marks of each other host, for the shards without a leader. */
  private final Map<Integer, Map<Integer, HighWaterMark>> storedMarksByHost = new TreeMap<>();

  /** The shards that have had a leader since this host started, or since their restore. */
  private final Set<Integer> servedShards = new TreeSet<>();

  private ChainMarks startMarks;
  private ChainMarks marks;
  private ChainMarks localObservedMarks;

  /** By the replicas of all hosts. */
  private ChainMarks observedMarks;

  /** {@code startMarks} are those in this host's directory. */
  KnownMarks(ChainMarks startMarks) {
    this.startMarks = startMarks;
    marks = startMarks;
    localObservedMarks = startMarks.withoutShards();
    observedMarks = localObservedMarks;
  }

  /** Returns the marks to save. */
  synchronized ChainMarks getMarks() {
    return marks;
  }

  /** Returns the marks that this host's replicas have reported since it started. */
  synchronized ChainMarks getLocalObservedMarks() {
    return localObservedMarks;
  }

  /**
   * Returns the marks to which other hosts hold a shard without a leader. Once a shard has served
   * beside this host, a stored mark that its leader lacked stays on this host.
   */
  synchronized ChainMarks getSharedMarks() {
    return marks.replaceMarks(servedShards, observedMarks);
  }

  synchronized RequiredMarks getRequiredMarks(int shard) {
    return new RequiredMarks(
        startMarks.getMark(shard),
        Stream.concat(
                Stream.of(
                    servedShards.contains(shard) ? HighWaterMark.NONE : startMarks.getMark(shard),
                    localObservedMarks.getMark(shard),
                    observedMarks.getMark(shard)),
                storedMarksByHost.values().stream()
                    .map(stored -> stored.getOrDefault(shard, HighWaterMark.NONE)))
            .filter(mark -> !mark.equals(HighWaterMark.NONE))
            .distinct()
            .toList());
  }

  /** Returns the booking count of this host's mark, and those of other hosts if any differs. */
  synchronized String describeMarks(int shard) {
    int ownCount = marks.getMark(shard).bookingCount();
    int highestCount = ownCount;
    List<String> otherMarks = new ArrayList<>();
    for (Map.Entry<Integer, Map<Integer, HighWaterMark>> entry : storedMarksByHost.entrySet()) {
      HighWaterMark mark = entry.getValue().get(shard);
      if (mark != null && !mark.equals(marks.getMark(shard))) {
        highestCount = Math.max(highestCount, mark.bookingCount());
        otherMarks.add("%d on host %d".formatted(mark.bookingCount(), entry.getKey()));
      }
    }
    return otherMarks.isEmpty()
        ? Integer.toString(ownCount)
        : "%d. The hosts' marks differ: %d on this host, %s"
            .formatted(highestCount, ownCount, String.join(", ", otherMarks));
  }

  synchronized void addLocalMarks(List<ShardMark> reported) {
    marks = marks.raiseMarks(reported);
    localObservedMarks = localObservedMarks.raiseMarks(reported);
    observedMarks = observedMarks.raiseMarks(reported);
  }

  /** Takes the restores that {@code other} knows of, and forgets every mark that they void. */
  synchronized void adoptRestores(ChainMarks other) {
    Predicate<Integer> isRestored =
        shard -> marks.getRestoreMillis(shard) < other.getRestoreMillis(shard);
    servedShards.removeIf(isRestored);
    storedMarksByHost.values().forEach(stored -> stored.keySet().removeIf(isRestored));
    startMarks = startMarks.adoptRestores(other);
    marks = marks.adoptRestores(other);
    localObservedMarks = localObservedMarks.adoptRestores(other);
    observedMarks = observedMarks.adoptRestores(other);
  }

  /** Takes the marks of a report of this chain, which knows of the same restores. */
  synchronized void addRemoteMarks(int host, ChainMarks shared, ChainMarks observed) {
    marks = marks.mergeWith(shared.withoutBookings()).mergeWith(observed);
    observedMarks = observedMarks.mergeWith(observed);
    storedMarksByHost.put(host, new TreeMap<>(shared.shards()));
  }

  /** Records that {@code shards} have a serving leader now, which no stored mark may stop. */
  synchronized void recordLeaders(Set<Integer> shards) {
    servedShards.addAll(shards);
    storedMarksByHost.values().forEach(stored -> stored.keySet().removeAll(shards));
  }
}
