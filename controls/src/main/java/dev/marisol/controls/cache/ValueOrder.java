package dev.marisol.controls.cache;

import dev.marisol.controls.RequestContext;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps in order the values that one process takes from a {@link KeyValueCacheStore}. Clock skew
 * makes an entry's date an interval. Another value may follow only if its interval starts after
 * that of the last one has ended. Not thread-safe. See journal/clock-skew-undoes-invalidation.md.
 */
final class ValueOrder<K> {
  /** The last value of a key, and a time by which it had been loaded. */
  private record LastValue(long valueHash, long currentAtNanos) {}

  private final StalenessBound<K> bound;
  private final int maxKeyCount;

  /** In access order. An eviction can cost a load, since the key's floor stays. */
  private final Map<K, LastValue> lastValues = new LinkedHashMap<>(16, 0.75f, true);

  ValueOrder(StalenessBound<K> bound, int maxKeyCount) {
    this.bound = bound;
    this.maxKeyCount = maxKeyCount;
  }

  /**
   * Returns {@code entry} with a date that orders it among this process's values, or null if it may
   * not be served.
   */
  <V> @Nullable CacheEntry<V> tryAccept(
      K key, CacheEntry<V> entry, long valueHash, RequestContext context) {
    LastValue last = lastValues.get(key);
    boolean isUnchanged = last != null && last.valueHash() == valueHash;
    CacheEntry<V> dated =
        entry.withDate(
            last != null && isUnchanged
                ? FloorTable.chooseLater(last.currentAtNanos(), entry.getEarliestNanos())
                : entry.getEarliestNanos());
    if (bound.findEntry(key, CacheLookup.of(dated), context) == null) {
      return null;
    }
    CacheEntry<V> accepted = isUnchanged ? dated : entry.withDate(entry.getLatestNanos());
    // A concurrent lookup must find the floor before this entry reaches its caller.
    if (isUnchanged) {
      bound.floors().recordValue(key, accepted.currentAtNanos());
    } else {
      bound.floors().recordSkewedValue(key, accepted.currentAtNanos());
    }
    recordValue(key, accepted, valueHash);
    return accepted;
  }

  /** Notes the latest value of {@code key}. */
  void recordValue(K key, CacheEntry<?> entry, long valueHash) {
    lastValues.put(key, new LastValue(valueHash, entry.currentAtNanos()));
    if (lastValues.size() > maxKeyCount) {
      lastValues.remove(lastValues.keySet().iterator().next());
    }
  }
}
