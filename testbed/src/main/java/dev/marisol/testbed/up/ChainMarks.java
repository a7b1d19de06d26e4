package dev.marisol.testbed.up;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.marisol.node.process.ReplicaMarkFile.ShardMark;
import dev.marisol.services.store.ledger.HighWaterMark;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.Validate;

/**
 * The contents of {@code high-water-marks.json}: the id and the committed bookings of each shard,
 * as far as one host has heard. Together, the ids of the shards are the id of the chain.
 *
 * <p>A restore of a shard voids every mark of it that was taken under an earlier restore time, on
 * any host. Format version 1 has only {@code restoredAtMillis} and {@code shards}.
 *
 * @param restoredAtMillis the epoch time of the last {@code marisol restore} of all shards, or 0
 * @param shardsRestoredAtMillis by shard, the epoch time of a later restore of that shard alone
 * @param formerShardIds the ids in the marks that restores have voided. A restore can change a
 *     shard's id, and a host that missed it is still of this chain
 */
record ChainMarks(
    int formatVersion,
    long restoredAtMillis,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Integer, Long> shardsRestoredAtMillis,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Set<Long> formerShardIds,
    Map<Integer, HighWaterMark> shards) {
  static final String FILE_NAME = "high-water-marks.json";
  private static final int FORMAT_VERSION = 2;
  static final ChainMarks NONE = new ChainMarks(FORMAT_VERSION, 0, Map.of(), Set.of(), Map.of());

  ChainMarks {
    Validate.isTrue(
        formatVersion >= 1 && formatVersion <= FORMAT_VERSION,
        "format_version must be in [1, %d], got %d",
        FORMAT_VERSION,
        formatVersion);
    formatVersion = FORMAT_VERSION;
    shardsRestoredAtMillis = copySorted(shardsRestoredAtMillis);
    formerShardIds = Collections.unmodifiableSet(new TreeSet<>(formerShardIds));
    shards = copySorted(shards);
    // The highest time would leave none for the next restore.
    Stream.concat(Stream.of(restoredAtMillis), shardsRestoredAtMillis.values().stream())
        .forEach(millis -> Validate.inclusiveBetween(0, Long.MAX_VALUE / 2, millis.longValue()));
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

  /** Returns the epoch time of the last restore of {@code shard}, or 0. */
  long getRestoreMillis(int shard) {
    return Math.max(restoredAtMillis, shardsRestoredAtMillis.getOrDefault(shard, 0L));
  }

  /** Returns whether the operator has restored {@code shard}, and it has not run since. */
  boolean hasPendingRestore(int shard) {
    return getRestoreMillis(shard) > 0 && !shards.containsKey(shard);
  }

  /** Returns whether {@code other} knows of a restore that these marks do not. */
  boolean lacksRestoreOf(ChainMarks other) {
    return restoredAtMillis < other.restoredAtMillis
        || other.shardsRestoredAtMillis.keySet().stream()
            .anyMatch(shard -> getRestoreMillis(shard) < other.getRestoreMillis(shard));
  }

  /** Returns whether {@code shardId} is, or was before a restore, the id of {@code shard}. */
  boolean hasKnownId(int shard, long shardId) {
    return getMark(shard).shardId() == shardId || formerShardIds.contains(shardId);
  }

  /**
   * Returns the marks after a restore at {@code nowMillis}, which supersede these.
   *
   * @param restoredShards empty for all shards
   */
  ChainMarks restoreAt(long nowMillis, Set<Integer> restoredShards) {
    long latestMillis =
        shardsRestoredAtMillis.values().stream().reduce(restoredAtMillis, Math::max);
    long millis = Math.max(nowMillis, latestMillis + 1);
    return adoptRestores(
        new ChainMarks(
            FORMAT_VERSION,
            restoredShards.isEmpty() ? millis : 0,
            restoredShards.stream().collect(Collectors.toMap(shard -> shard, shard -> millis)),
            Set.of(),
            Map.of()));
  }

  /**
   * Returns these marks with the restores of {@code other}, and without the marks that they void.
   */
  ChainMarks adoptRestores(ChainMarks other) {
    long millis = Math.max(restoredAtMillis, other.restoredAtMillis);
    Map<Integer, Long> millisByShard = new TreeMap<>(shardsRestoredAtMillis);
    other.shardsRestoredAtMillis.forEach(
        (shard, otherMillis) -> millisByShard.merge(shard, otherMillis, Math::max));
    millisByShard.values().removeIf(shardMillis -> shardMillis <= millis);
    Set<Long> formerIds = new TreeSet<>(formerShardIds);
    formerIds.addAll(other.formerShardIds);
    Map<Integer, HighWaterMark> kept = new TreeMap<>();
    shards.forEach(
        (shard, mark) -> {
          if (getRestoreMillis(shard) < other.getRestoreMillis(shard)) {
            formerIds.add(mark.shardId());
          } else {
            kept.put(shard, mark);
          }
        });
    formerIds.remove(HighWaterMark.UNKNOWN_ID);
    return new ChainMarks(FORMAT_VERSION, millis, millisByShard, formerIds, kept);
  }

  /** Returns these marks, with the ids of {@code marks} among the former ones. */
  ChainMarks addFormerIds(List<HighWaterMark> marks) {
    Set<Long> formerIds = new TreeSet<>(formerShardIds);
    marks.forEach(mark -> formerIds.add(mark.shardId()));
    return new ChainMarks(
        FORMAT_VERSION, restoredAtMillis, shardsRestoredAtMillis, formerIds, shards);
  }

  ChainMarks withoutShards() {
    return withShards(Map.of());
  }

  /** Returns these marks with only the shards' ids, which every ledger of the chain includes. */
  ChainMarks withoutBookings() {
    Map<Integer, HighWaterMark> ids = new TreeMap<>(shards);
    ids.replaceAll((shard, mark) -> new HighWaterMark(mark.shardId(), 0, 0));
    return withShards(ids);
  }

  /** Returns these marks with {@code mark} included, or unchanged if it contradicts them. */
  ChainMarks raiseMark(int shard, HighWaterMark mark) {
    HighWaterMark previous = getMark(shard);
    if (previous.contradicts(mark) || previous.mergeWith(mark).equals(shards.get(shard))) {
      return this;
    }
    Map<Integer, HighWaterMark> raised = new TreeMap<>(shards);
    raised.put(shard, previous.mergeWith(mark));
    return withShards(raised);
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
    return withShards(replaced);
  }

  /** Returns a shard that shows that these marks and {@code other} are not of one chain. */
  Optional<Integer> findContradiction(ChainMarks other) {
    return shards.keySet().stream().filter(shard -> contradicts(other, shard)).findFirst();
  }

  /** Returns what these marks and {@code other} prove together, or these if they contradict. */
  ChainMarks mergeWith(ChainMarks other) {
    if (findContradiction(other).isPresent()) {
      return this;
    }
    ChainMarks merged = adoptRestores(other);
    for (Map.Entry<Integer, HighWaterMark> entry : other.shards.entrySet()) {
      if (other.getRestoreMillis(entry.getKey()) == merged.getRestoreMillis(entry.getKey())) {
        merged = merged.raiseMark(entry.getKey(), entry.getValue());
      }
    }
    return merged;
  }

  private boolean contradicts(ChainMarks other, int shard) {
    if (getRestoreMillis(shard) > other.getRestoreMillis(shard)) {
      return other.contradicts(this, shard);
    }
    HighWaterMark mark = getMark(shard);
    return getRestoreMillis(shard) == other.getRestoreMillis(shard)
        ? mark.contradicts(other.getMark(shard))
        : mark.hasOtherId(other.getMark(shard).shardId())
            && !other.hasKnownId(shard, mark.shardId());
  }

  private ChainMarks withShards(Map<Integer, HighWaterMark> newShards) {
    return new ChainMarks(
        FORMAT_VERSION, restoredAtMillis, shardsRestoredAtMillis, formerShardIds, newShards);
  }

  private static <V> Map<Integer, V> copySorted(Map<Integer, V> valuesByShard) {
    return Collections.unmodifiableMap(new TreeMap<>(Map.copyOf(valuesByShard)));
  }
}
