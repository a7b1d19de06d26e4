package dev.marisol.controls.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.NanoClock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * For each key, the earliest time at which an entry that may still be used was current. An
 * invalidation raises it, and so does each value that is loaded or returned, so that reads do not
 * go back in time. Thread-safe.
 */
final class FreshnessFloors<K> {
  /** Earlier than any entry, and near enough for differences not to overflow. */
  private static final long NO_FLOOR_AGE_NANOS = Long.MAX_VALUE / 4;

  /** {@link KeyValueCacheStore} dates an entry up to this much earlier than its load did. */
  private static final long STORE_RESOLUTION_NANOS = MILLISECONDS.toNanos(5);

  private static final int MAX_GENERATION_SIZE = 1 << 17;
  private static final int SLOT_BITS = 16;

  private record Floor(Object key, long currentAtNanos) {}

  /** The invalidations since {@code startNanos}. Forgotten ones precede {@code baseNanos}. */
  private record Generation<K>(
      long baseNanos, long startNanos, Map<K, Long> floors, Map<K, Long> previousFloors) {}

  private final NanoClock clock;
  private final long maxAgeNanos;
  private final long noFloorNanos;

  /** Direct-mapped: a collision forgets the latest value of the other key. */
  private final @Nullable AtomicReferenceArray<@Nullable Floor> latestValues;

  private volatile Generation<K> generation;
  private long previousEndNanos;
  private long latestFloorNanos;

  /** With {@code ordersValues} false, only invalidations raise a floor. */
  FreshnessFloors(NanoClock clock, long maxAgeNanos, boolean ordersValues) {
    long nowNanos = clock.nanoTime();
    this.clock = clock;
    this.maxAgeNanos = maxAgeNanos;
    this.noFloorNanos = nowNanos - NO_FLOOR_AGE_NANOS;
    this.latestValues = ordersValues ? new AtomicReferenceArray<>(1 << SLOT_BITS) : null;
    this.generation = new Generation<>(noFloorNanos, nowNanos, new ConcurrentHashMap<>(), Map.of());
    this.previousEndNanos = noFloorNanos;
    this.latestFloorNanos = noFloorNanos;
  }

  /** Rules out every entry of {@code key} that was current only until now. */
  synchronized void invalidate(K key) {
    long nowNanos = clock.nanoTime();
    Generation<K> current = generation;
    if (current.floors().size() >= MAX_GENERATION_SIZE
        || nowNanos - current.startNanos() > maxAgeNanos) {
      generation =
          new Generation<>(previousEndNanos, nowNanos, new ConcurrentHashMap<>(), current.floors());
      previousEndNanos = latestFloorNanos;
    }
    // Strictly increasing, since a load may have started within the same tick of the clock.
    latestFloorNanos = chooseLater(nowNanos, latestFloorNanos) + 1;
    generation.floors().put(key, latestFloorNanos);
  }

  /** Notes that the source had a value of {@code key}, or none, at {@code currentAtNanos}. */
  void recordValue(K key, long currentAtNanos) {
    while (latestValues != null) {
      Floor latest = latestValues.get(getSlot(key));
      if ((latest != null
              && latest.key().equals(key)
              && latest.currentAtNanos() - currentAtNanos >= 0)
          || latestValues.compareAndSet(getSlot(key), latest, new Floor(key, currentAtNanos))) {
        return;
      }
    }
  }

  /** Returns the time by which to date a load of {@code key} that starts now. */
  long dateLoad(K key) {
    return chooseLater(clock.nanoTime(), getInvalidationNanos(key));
  }

  /** Returns whether a value that was loaded at {@code currentAtNanos} may be stored. */
  boolean mayStore(K key, long currentAtNanos) {
    return currentAtNanos - getFloorNanos(key) >= 0;
  }

  /** Returns whether {@code entry}, which comes from a store, may be served. */
  boolean mayServe(K key, CacheEntry<?> entry) {
    return entry.currentAtNanos() - getInvalidationNanos(key) >= 0
        && entry.currentAtNanos() + STORE_RESOLUTION_NANOS - getLatestValueNanos(key) >= 0;
  }

  /** Returns a key under which only reads with the same floor share their work. */
  Object getSharingKey(K key) {
    long floorNanos = getFloorNanos(key);
    return floorNanos == noFloorNanos ? key : new Floor(key, floorNanos);
  }

  private long getFloorNanos(K key) {
    return chooseLater(getInvalidationNanos(key), getLatestValueNanos(key));
  }

  private long getInvalidationNanos(K key) {
    Generation<K> current = generation;
    Long floorNanos = current.floors().get(key);
    if (floorNanos == null) {
      floorNanos = current.previousFloors().get(key);
    }
    return floorNanos == null ? current.baseNanos() : floorNanos;
  }

  private long getLatestValueNanos(K key) {
    Floor latest = latestValues == null ? null : latestValues.get(getSlot(key));
    return latest != null && latest.key().equals(key) ? latest.currentAtNanos() : noFloorNanos;
  }

  private static int getSlot(Object key) {
    return (key.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
  }

  private static long chooseLater(long firstNanos, long secondNanos) {
    return firstNanos - secondNanos > 0 ? firstNanos : secondNanos;
  }
}
