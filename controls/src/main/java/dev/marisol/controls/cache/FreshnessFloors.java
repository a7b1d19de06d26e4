package dev.marisol.controls.cache;

import static dev.marisol.controls.cache.FloorTable.chooseLater;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.NanoClock;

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

  private record SharingKey(Object key, long invalidationNanos, long latestValueNanos) {}

  private final NanoClock clock;
  private final long noFloorNanos;
  private final boolean ordersValues;
  private final FloorTable<K> invalidations;
  private final FloorTable<K> latestValues;

  /** The latest values whose dates are only upper bounds, because of clock skew. */
  private final FloorTable<K> skewedValues;

  /** With {@code ordersValues} false, only invalidations raise a floor. */
  FreshnessFloors(NanoClock clock, long maxAgeNanos, int maxKeyCount, boolean ordersValues) {
    this.clock = clock;
    this.noFloorNanos = clock.nanoTime() - NO_FLOOR_AGE_NANOS;
    this.ordersValues = ordersValues;
    this.invalidations = new FloorTable<>(clock, noFloorNanos, maxAgeNanos, maxKeyCount);
    this.latestValues = new FloorTable<>(clock, noFloorNanos, maxAgeNanos, maxKeyCount);
    this.skewedValues = new FloorTable<>(clock, noFloorNanos, maxAgeNanos, maxKeyCount);
  }

  /** Rules out every entry of {@code key} that was current only until now. */
  void invalidate(K key) {
    // Strictly increasing, since a load may have started within the same tick of the clock.
    invalidations.raiseAboveAll(key);
  }

  /** Notes that the source had a value of {@code key}, or none, at {@code currentAtNanos}. */
  void recordValue(K key, long currentAtNanos) {
    if (ordersValues) {
      latestValues.raiseFloor(key, currentAtNanos);
    }
  }

  /** Notes a value of another process, which was loaded at or before {@code latestNanos}. */
  void recordSkewedValue(K key, long latestNanos) {
    skewedValues.raiseFloor(key, latestNanos);
    recordValue(key, latestNanos);
  }

  /**
   * Notes that a caller gets the outcome of a load. That rules out a value of another process with
   * a later date, or one within the store's resolution, which may be the earlier one.
   */
  void recordLoad(K key, long currentAtNanos) {
    long skewedNanos = skewedValues.getFloorNanos(key);
    recordValue(key, chooseLater(currentAtNanos, skewedNanos + STORE_RESOLUTION_NANOS + 1));
  }

  /** Returns the time by which to date a load of {@code key} that starts now. */
  long dateLoad(K key) {
    return chooseLater(
        clock.nanoTime(), chooseLater(invalidations.getFloorNanos(key), getMinOrderedNanos(key)));
  }

  /** Returns whether a value that was loaded at {@code currentAtNanos} may be stored. */
  boolean mayStore(K key, long currentAtNanos) {
    return currentAtNanos - getFloorNanos(key) >= 0;
  }

  /** Returns whether {@code entry}, which comes from a store, may be served. */
  boolean mayServe(K key, CacheEntry<?> entry) {
    return entry.getEarliestNanos() - invalidations.getFloorNanos(key) >= 0
        && entry.currentAtNanos() - getMinOrderedNanos(key) >= 0;
  }

  /** Returns the earliest date of an entry that does not go back behind the latest value. */
  long getMinOrderedNanos(K key) {
    return latestValues.getFloorNanos(key) - STORE_RESOLUTION_NANOS;
  }

  /** Returns whether {@code minOrderedNanos} comes from the upper bound of a skewed date. */
  boolean isSkewed(K key, long minOrderedNanos) {
    return skewedValues.getFloorNanos(key) + 1 - minOrderedNanos >= 0;
  }

  long getInvalidationNanos(K key) {
    return invalidations.getFloorNanos(key);
  }

  boolean wasInvalidatedAfter(K key, long timeNanos) {
    return getInvalidationNanos(key) - timeNanos > 0;
  }

  /**
   * Returns a key under which only reads with the same floors share their work. The later floor
   * would not suffice: that of a value can be in the future, and hide an invalidation.
   */
  Object getSharingKey(K key) {
    long invalidationNanos = invalidations.getFloorNanos(key);
    long latestValueNanos = latestValues.getFloorNanos(key);
    return invalidationNanos == noFloorNanos && latestValueNanos == noFloorNanos
        ? key
        : new SharingKey(key, invalidationNanos, latestValueNanos);
  }

  private long getFloorNanos(K key) {
    return chooseLater(invalidations.getFloorNanos(key), latestValues.getFloorNanos(key));
  }
}
