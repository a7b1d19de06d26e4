package dev.marisol.testbed.up;

import dev.marisol.node.process.ReplicaMarkFile.ShardMark;
import dev.marisol.services.store.ledger.HighWaterMark;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.commons.lang3.Validate;

/**
 * The contents of {@code high-water-marks.json}: the id and the committed bookings of each shard,
 * as far as one host has heard. Together, the ids of the shards are the id of the chain.
 *
 * @param restoredAtMillis the epoch time of the last {@code marisol restore}, or 0. It voids every
 *     mark that was taken under a lower value, on any host
 */
record ChainMarks(int formatVersion, long restoredAtMillis, Map<Integer, HighWaterMark> shards) {
  static final String FILE_NAME = "high-water-marks.json";
  private static final int FORMAT_VERSION = 1;

  static final ChainMarks NONE = new ChainMarks(FORMAT_VERSION, 0, Map.of());

  ChainMarks {
    Validate.isTrue(
        formatVersion == FORMAT_VERSION,
        "format_version must be %d, got %d",
        FORMAT_VERSION,
        formatVersion);
    // The highest time would leave none for the next restore.
    Validate.inclusiveBetween(0, Long.MAX_VALUE / 2, restoredAtMillis);
    shards = Collections.unmodifiableMap(new TreeMap<>(Map.copyOf(shards)));
  }

  /** Returns the marks of a chain that starts with {@code shards}, by shard index. */
  static ChainMarks fromList(List<HighWaterMark> shards) {
    ChainMarks marks = NONE;
    for (int shard = 0; shard < shards.size(); shard++) {
      marks = marks.raiseMark(shard, shards.get(shard));
    }
    return marks;
  }

  HighWaterMark getMark(int shard) {
    return shards.getOrDefault(shard, HighWaterMark.NONE);
  }

  /** Returns whether the operator has restored the chain, and no shard has run since. */
  boolean hasPendingRestore() {
    return restoredAtMillis > 0 && shards.isEmpty();
  }

  /** Returns the marks after a restore at {@code nowMillis}, which supersede these. */
  ChainMarks restoreAt(long nowMillis) {
    return new ChainMarks(FORMAT_VERSION, Math.max(nowMillis, restoredAtMillis + 1), Map.of());
  }

  ChainMarks withoutShards() {
    return new ChainMarks(FORMAT_VERSION, restoredAtMillis, Map.of());
  }

  /** Returns these marks with {@code mark} included, or unchanged if it contradicts them. */
  ChainMarks raiseMark(int shard, HighWaterMark mark) {
    HighWaterMark previous = getMark(shard);
    if (previous.contradicts(mark) || previous.mergeWith(mark).equals(shards.get(shard))) {
      return this;
    }
    Map<Integer, HighWaterMark> raised = new TreeMap<>(shards);
    raised.put(shard, previous.mergeWith(mark));
    return new ChainMarks(FORMAT_VERSION, restoredAtMillis, raised);
  }

  /** Returns these marks with each of {@code marks} that does not contradict them. */
  ChainMarks raiseMarks(List<ShardMark> marks) {
    ChainMarks raised = this;
    for (ShardMark mark : marks) {
      raised = raised.raiseMark(mark.shard(), mark.mark());
    }
    return raised;
  }

  /**
   * Returns these marks, with that of {@code other} for each of {@code shardIndexes} that it has.
   */
  ChainMarks replaceMarks(Set<Integer> shardIndexes, ChainMarks other) {
    Map<Integer, HighWaterMark> replaced = new TreeMap<>(shards);
    replaced.replaceAll(
        (shard, mark) ->
            shardIndexes.contains(shard) ? other.shards.getOrDefault(shard, mark) : mark);
    return new ChainMarks(FORMAT_VERSION, restoredAtMillis, replaced);
  }

  /** Returns a shard that shows that these marks and {@code other} are not of one chain. */
  Optional<Integer> findContradiction(ChainMarks other) {
    boolean isSameRestore = restoredAtMillis == other.restoredAtMillis;
    return shards.keySet().stream()
        .filter(
            shard ->
                isSameRestore
                    ? getMark(shard).contradicts(other.getMark(shard))
                    : getMark(shard).hasOtherId(other.getMark(shard).shardId()))
        .findFirst();
  }

  /** Returns what these marks and {@code other} prove together, or these if they contradict. */
  ChainMarks mergeWith(ChainMarks other) {
    if (other.restoredAtMillis < restoredAtMillis || findContradiction(other).isPresent()) {
      return this;
    }
    if (other.restoredAtMillis > restoredAtMillis) {
      return other;
    }
    ChainMarks merged = this;
    for (Map.Entry<Integer, HighWaterMark> entry : other.shards.entrySet()) {
      merged = merged.raiseMark(entry.getKey(), entry.getValue());
    }
    return merged;
  }
}
