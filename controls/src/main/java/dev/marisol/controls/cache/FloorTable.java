package dev.marisol.controls.cache;

import dev.marisol.controls.NanoClock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A time for each key that never decreases, in bounded memory. Thread-safe.
 *
 * <p>Keys are kept in two generations. When the older one is dropped, its latest time becomes that
 * of every key that is not kept. So an eviction can raise a key's time, but never lowers it.
 */
final class FloorTable<K> {
  /** The keys raised since {@code startNanos}. A key in neither map has {@code baseNanos}. */
  private record Generation<K>(
      long baseNanos, long startNanos, Map<K, Long> floors, Map<K, Long> previousFloors) {}

  private final NanoClock clock;
  private final long initialNanos;
  private final long maxAgeNanos;
  private final int maxGenerationSize;
  private volatile Generation<K> generation;

  /** Stays false in a cache that follows a change feed, whose reads then skip the maps. */
  private volatile boolean hasFloors;

  /** The latest time in any generation, and in any but the current one. */
  private long latestNanos;

  private long previousLatestNanos;

  /**
   * Creates a table in which every key has {@code initialNanos}. It keeps a key for at least {@code
   * maxAgeNanos}, unless that takes over {@code maxKeyCount} entries.
   */
  FloorTable(NanoClock clock, long initialNanos, long maxAgeNanos, int maxKeyCount) {
    this.clock = clock;
    this.initialNanos = initialNanos;
    this.maxAgeNanos = maxAgeNanos;
    this.maxGenerationSize = maxKeyCount / 2;
    this.generation =
        new Generation<>(initialNanos, clock.nanoTime(), new ConcurrentHashMap<>(), Map.of());
    this.latestNanos = initialNanos;
    this.previousLatestNanos = initialNanos;
  }

  long getFloorNanos(K key) {
    if (!hasFloors) {
      return initialNanos;
    }
    Generation<K> current = generation;
    Long floorNanos = current.floors().get(key);
    if (floorNanos == null) {
      floorNanos = current.previousFloors().get(key);
    }
    return floorNanos == null ? current.baseNanos() : floorNanos;
  }

  /** Raises the time of {@code key} to at least {@code floorNanos}. */
  void raiseFloor(K key, long floorNanos) {
    Long currentNanos = generation.floors().get(key);
    if (currentNanos == null || floorNanos - currentNanos > 0) {
      storeFloor(key, floorNanos);
    }
  }

  /** Raises the time of {@code key} above the clock's and above every time in the table. */
  synchronized void raiseAboveAll(K key) {
    storeFloor(key, chooseLater(clock.nanoTime(), latestNanos) + 1);
  }

  private synchronized void storeFloor(K key, long minNanos) {
    long floorNanos = chooseLater(minNanos, getFloorNanos(key));
    long nowNanos = clock.nanoTime();
    Generation<K> current = generation;
    if (current.floors().size() >= maxGenerationSize
        || nowNanos - current.startNanos() > maxAgeNanos) {
      generation =
          new Generation<>(
              previousLatestNanos, nowNanos, new ConcurrentHashMap<>(), current.floors());
      previousLatestNanos = latestNanos;
    }
    latestNanos = chooseLater(latestNanos, floorNanos);
    generation.floors().put(key, floorNanos);
    hasFloors = true;
  }

  static long chooseLater(long firstNanos, long secondNanos) {
    return firstNanos - secondNanos > 0 ? firstNanos : secondNanos;
  }
}
