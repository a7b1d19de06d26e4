package dev.marisol.controls.caffeine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.cache.CacheEntry;
import dev.marisol.controls.cache.CacheLookup;
import dev.marisol.controls.cache.CacheStore;
import java.util.concurrent.CompletionStage;

/**
 * An in-process {@link CacheStore} that admits and evicts by frequency. It keeps expired entries
 * until they are evicted, so that they can bridge an overload. Thread-safe.
 *
 * @param <K> the key type
 * @param <V> the value type
 */
public final class CaffeineCacheStore<K, V> implements CacheStore<K, V> {
  private record Stored<V>(CacheEntry<V> entry, long storedAtNanos) {
    CacheEntry<V> getEntryAt(long nowNanos) {
      return entry.plusAge(nowNanos - storedAtNanos);
    }

    /** A slow load must not replace the value of a later one. */
    Stored<V> chooseFresher(Stored<V> other) {
      return getEntryAt(other.storedAtNanos).ageNanos() < other.entry.ageNanos() ? this : other;
    }
  }

  private final Cache<K, Stored<V>> entries;
  private final NanoClock clock;

  /** Creates a store of at most {@code maxEntries} on the system clock. */
  public CaffeineCacheStore(long maxEntries) {
    this(maxEntries, NanoClock.SYSTEM);
  }

  /** Creates a store of at most {@code maxEntries}, whose entries age by {@code clock}. */
  public CaffeineCacheStore(long maxEntries, NanoClock clock) {
    if (maxEntries < 1) {
      throw new IllegalArgumentException("maxEntries must be at least 1, got " + maxEntries);
    }
    this.entries = Caffeine.newBuilder().maximumSize(maxEntries).executor(Runnable::run).build();
    this.clock = clock;
  }

  @Override
  public CompletionStage<CacheLookup<V>> get(K key, RequestContext context) {
    Stored<V> stored = entries.getIfPresent(key);
    return completedFuture(
        CacheLookup.of(stored == null ? null : stored.getEntryAt(clock.nanoTime())));
  }

  @Override
  public void put(K key, CacheEntry<V> entry) {
    entries.asMap().merge(key, new Stored<>(entry, clock.nanoTime()), Stored::chooseFresher);
  }

  /** Removes the entry of {@code key}. A load that is in progress may store it again. */
  public void invalidate(K key) {
    entries.invalidate(key);
  }

  /** Returns the approximate number of entries, expired ones included. */
  public long getEntryCount() {
    return entries.estimatedSize();
  }
}
