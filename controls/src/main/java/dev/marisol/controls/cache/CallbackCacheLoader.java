package dev.marisol.controls.cache;

import dev.marisol.controls.RequestContext;
import java.util.concurrent.CompletionStage;

/**
 * A loader that needs no future. A {@link LookAsideCache} calls it directly: the load's context is
 * not made the current one, and a framework's cancellation of the current request is not kept out.
 *
 * @param <K> the key type
 * @param <V> the value type
 */
public interface CallbackCacheLoader<K, V> extends CacheLoader<K, V> {
  /**
   * As {@link #load}, but passes the outcome to {@code callback}. A key without a value is reported
   * by a {@link java.util.NoSuchElementException}.
   */
  void startLoad(K key, RequestContext context, CacheCallback<V> callback);

  @Override
  default CompletionStage<V> load(K key, RequestContext context) {
    CallbackFuture<V> value = new CallbackFuture<>();
    startLoad(key, context, value);
    return value;
  }
}
