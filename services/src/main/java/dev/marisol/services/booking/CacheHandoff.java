package dev.marisol.services.booking;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.cache.CacheEntry;
import dev.marisol.controls.cache.CacheLookup;
import dev.marisol.controls.cache.CacheStore;
import dev.marisol.runtime.EventLoop;
import dev.marisol.services.availability.AvailabilityTable;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Topology;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;

/**
 * A booking node's fallback store, with hinted handoff: when a cache node becomes available, it is
 * sent the entries that it missed and, if it was emptied, every entry of its keys that this node
 * holds. So the next fault finds two copies again. See journal/cache-handoff.md.
 */
final class CacheHandoff implements CacheStore<Integer, SeatSnapshot> {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final int BATCH_SIZE = 256;

  private final Topology topology;
  private final EventLoop loop;
  private final CacheStore<Integer, SeatSnapshot> cacheTier;
  private final AvailabilityTable near;
  private final AvailabilityTable fallback;

  /** By cache node, the keys to send. Only nodes with such keys have a set, and a timer. */
  private final Map<Integer, IntLinkedOpenHashSet> pendingKeys = new HashMap<>();

  /** By cache node, when all its keys were last added. */
  private final long[] restoredAtNanos;

  CacheHandoff(
      Topology topology,
      EventLoop loop,
      CacheStore<Integer, SeatSnapshot> cacheTier,
      AvailabilityTable near,
      AvailabilityTable fallback) {
    this.topology = topology;
    this.loop = loop;
    this.cacheTier = cacheTier;
    this.near = near;
    this.fallback = fallback;
    this.restoredAtNanos = new long[topology.cacheNodes()];
    Arrays.fill(restoredAtNanos, loop.nanoTime());
  }

  @Override
  public CompletionStage<CacheLookup<SeatSnapshot>> get(Integer key, RequestContext context) {
    return fallback.get(key, context);
  }

  @Override
  public void put(Integer key, CacheEntry<SeatSnapshot> entry) {
    fallback.put(key, entry);
    addKey(key);
  }

  @Override
  public void invalidate(Integer key) {
    fallback.invalidate(key);
  }

  /** Notes a cache node's report of when it lost its entries. */
  void recordEmptying(int cacheIndex, long emptiedAtNanos) {
    if (emptiedAtNanos > restoredAtNanos[cacheIndex]) {
      restoredAtNanos[cacheIndex] = loop.nanoTime();
      IntStream.concat(near.streamKeys(), fallback.streamKeys())
          .filter(key -> Placement.getCacheNode(key, topology) == cacheIndex)
          .forEach(this::addKey);
    }
  }

  /** Forgets the pending keys, and takes every cache node to be complete. */
  void reset() {
    pendingKeys.values().forEach(IntLinkedOpenHashSet::clear);
    Arrays.fill(restoredAtNanos, loop.nanoTime());
  }

  private void addKey(int key) {
    int cacheIndex = Placement.getCacheNode(key, topology);
    IntLinkedOpenHashSet keys = pendingKeys.get(cacheIndex);
    if (keys == null) {
      keys = new IntLinkedOpenHashSet();
      pendingKeys.put(cacheIndex, keys);
      scheduleBatch(cacheIndex, keys);
    }
    keys.addAndMoveToLast(key);
    if (keys.size() > near.countRows() + fallback.countRows()) {
      keys.removeFirstInt();
    }
  }

  private void scheduleBatch(int cacheIndex, IntLinkedOpenHashSet keys) {
    loop.schedule(
        INTERVAL_NANOS,
        () -> {
          sendBatch(keys);
          if (keys.isEmpty()) {
            pendingKeys.remove(cacheIndex);
          } else {
            scheduleBatch(cacheIndex, keys);
          }
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A lookup of the cache tier does not fail.
  private void sendBatch(IntLinkedOpenHashSet keys) {
    for (int count = 0; count < BATCH_SIZE && !keys.isEmpty(); count++) {
      int key = keys.firstInt();
      if (!cacheTier.isAvailable(key)) {
        // Only a miss shows that the node takes fills, and this node may have no reads for it.
        keys.addAndMoveToLast(key);
        cacheTier
            .get(key, RequestContext.DEFAULT)
            .thenAccept(
                lookup -> {
                  CacheEntry<SeatSnapshot> entry = lookup.entry();
                  if (entry != null && entry.ttlNanos() > 0) {
                    keys.remove(key);
                  }
                });
        return;
      }
      keys.removeFirstInt();
      SeatSnapshot value = near.peekValue(key);
      value = value == null ? fallback.peekValue(key) : value;
      if (value != null) {
        cacheTier.put(key, value.toEntry(loop));
      }
    }
  }
}
