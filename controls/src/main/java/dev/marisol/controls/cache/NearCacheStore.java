package dev.marisol.controls.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * Answers from a small in-process store what it can, and from the main store the rest. Every entry
 * that passes is offered to {@code near}, whose admission policy keeps the most requested. A copy
 * keeps the age and the expiry of its original.
 *
 * @param touches selects the hits that are also reported to {@code main}, or null for none
 */
record NearCacheStore<K, V>(
    CacheStore<K, V> near,
    CacheStore<K, V> main,
    @Nullable TouchFilter touches,
    StalenessBound bound,
    NanoClock clock)
    implements CacheStore<K, V> {
  @Override
  public CompletionStage<CacheLookup<V>> get(K key, RequestContext context) {
    return near.get(key, context)
        .thenCompose(
            lookup -> {
              if (bound.findHit(lookup, context) == null) {
                return readMain(key, context, new HeldLookup<>(lookup, clock));
              }
              if (touches != null && touches.isFirstOfPeriod(key.hashCode())) {
                touchMain(key, context, new HeldLookup<>(lookup, clock));
              }
              return completedFuture(lookup);
            });
  }

  @Override
  public void put(K key, CacheEntry<V> entry) {
    near.put(key, entry);
    main.put(key, entry);
  }

  private CompletionStage<CacheLookup<V>> readMain(
      K key, RequestContext context, HeldLookup<V> copy) {
    return main.get(key, context)
        .thenApply(
            lookup -> {
              CacheEntry<V> entry = bound.findEntry(lookup, context);
              if (entry != null) {
                near.put(key, entry);
                return lookup;
              }
              CacheLookup<V> expiredCopy = copy.release();
              return bound.findEntry(expiredCopy, context) != null ? expiredCopy : lookup;
            });
  }

  /** Reads {@code key} in the background, and restores it if the main store has lost it. */
  private void touchMain(K key, RequestContext context, HeldLookup<V> copy) {
    Stages.subscribe(
        main.get(key, context),
        lookup -> {
          CacheEntry<V> entry = lookup instanceof CacheLookup.Miss ? copy.release().entry() : null;
          if (entry != null) {
            main.put(key, entry);
          }
        },
        failureThatNoCallerWaitsFor -> {});
  }
}
