package dev.marisol.controls.cache;

import dev.marisol.controls.RequestContext;
import java.util.concurrent.CompletionStage;

/**
 * A store whose lookups need no future. A {@link LookAsideCache} calls {@link #lookUp} directly,
 * and does not isolate it from a framework's cancellation of the current request.
 *
 * @param <K> the key type
 * @param <V> the value type
 */
public interface CallbackCacheStore<K, V> extends CacheStore<K, V> {
  /** As {@link #get}, but passes the outcome to {@code callback}. */
  void lookUp(K key, RequestContext context, CacheCallback<CacheLookup<V>> callback);

  @Override
  default CompletionStage<CacheLookup<V>> get(K key, RequestContext context) {
    CallbackFuture<CacheLookup<V>> lookup = new CallbackFuture<>();
    lookUp(key, context, lookup);
    return lookup;
  }
}
