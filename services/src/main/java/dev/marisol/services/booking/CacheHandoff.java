package dev.marisol.services.booking;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.cache.CacheCallback;
import dev.marisol.controls.cache.CacheEntry;
import dev.marisol.controls.cache.CacheLookup;
import dev.marisol.controls.cache.CallbackCacheStore;
import dev.marisol.runtime.EventLoop;
import dev.marisol.services.availability.AvailabilityTable;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A booking node's fallback store, with hinted handoff: when a cache node becomes available, it is
 * sent the entries that it missed and, if it was emptied, every entry of its keys that this node
 * holds. So the next fault finds two copies again. See journal/cache-handoff.md.
 */
final class CacheHandoff implements CallbackCacheStore<Integer, SeatSnapshot> {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final int BATCH_SIZE = 256;

  /** A healthy node that gives no token to this many lookups has the keys, or is failing. */
  private static final int MAX_PROBE_COUNT = 50;

  /** The keys to send to one cache node. */
  private static final class Transfer {
    private final IntLinkedOpenHashSet keys = new IntLinkedOpenHashSet();
    private int probeCount;
  }

  private final EventLoop loop;
  private final RemoteCacheStore cacheTier;
  private final AvailabilityTable near;
  private final AvailabilityTable fallback;

  /** By cache node. Only a node with keys to send has one, and a timer. */
  private final Map<Integer, Transfer> transfers = new HashMap<>();

  /** By cache node, when all its keys were last added. */
  private final long[] restoredAtNanos;

  CacheHandoff(
      Topology topology,
      EventLoop loop,
      RemoteCacheStore cacheTier,
      AvailabilityTable near,
      AvailabilityTable fallback) {

    this.loop = loop;
    this.cacheTier = cacheTier;
    this.near = near;
    this.fallback = fallback;
    this.restoredAtNanos = new long[topology.countSlots(Tier.CACHE)];
    Arrays.fill(restoredAtNanos, loop.nanoTime());
  }

  @Override
  public void lookUp(
      Integer key, RequestContext context, CacheCallback<CacheLookup<SeatSnapshot>> callback) {
    fallback.lookUp(key, context, callback);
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
          .filter(key -> cacheTier.getCacheIndex(key) == cacheIndex)
          .forEach(this::addKey);
    }
  }

  /** Forgets the pending keys, and takes every cache node to be complete. */
  void reset() {
    transfers.values().forEach(transfer -> transfer.keys.clear());
    Arrays.fill(restoredAtNanos, loop.nanoTime());
  }

  private void addKey(int key) {
    int cacheIndex = cacheTier.getCacheIndex(key);
    Transfer transfer = transfers.get(cacheIndex);
    if (transfer == null) {
      transfer = new Transfer();
      transfers.put(cacheIndex, transfer);
      scheduleBatch(cacheIndex, transfer);
    }
    transfer.keys.addAndMoveToLast(key);
    transfer.probeCount = 0;
    if (transfer.keys.size() > near.countRows() + fallback.countRows()) {
      transfer.keys.removeFirstInt();
    }
  }

  private void scheduleBatch(int cacheIndex, Transfer transfer) {
    loop.schedule(
        INTERVAL_NANOS,
        () -> {
          sendBatch(transfer);
          if (transfer.keys.isEmpty() || transfer.probeCount >= MAX_PROBE_COUNT) {
            transfers.remove(cacheIndex);
          } else {
            scheduleBatch(cacheIndex, transfer);
          }
        });
  }

  private void sendBatch(Transfer transfer) {
    for (int count = 0; count < BATCH_SIZE && !transfer.keys.isEmpty(); count++) {
      int key = transfer.keys.firstInt();
      if (!cacheTier.acceptsFills(key)) {
        if (cacheTier.tryRequestToken(key)) {
          transfer.probeCount++;
          transfer.keys.addAndMoveToLast(key);
        }
        return;
      }
      transfer.keys.removeFirstInt();
      SeatSnapshot value = near.peekValue(key);
      value = value == null ? fallback.peekValue(key) : value;
      if (value != null) {
        cacheTier.put(key, value.toEntry(loop));
      }
    }
  }
}
