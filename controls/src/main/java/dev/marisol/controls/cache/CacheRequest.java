package dev.marisol.controls.cache;

import dev.marisol.controls.RequestContext;
import org.jspecify.annotations.Nullable;

/**
 * One caller's request for a key. It ends at a hit of the near cache, or else with the result of a
 * {@link CacheRead}, which it may share with other requests.
 */
final class CacheRequest<K, V> implements CacheCallback<CacheRead.Result<V>> {
  private final CacheRead.Shared<K, V> shared;
  private final @Nullable RequestCoalescer<Object, CacheRead.Result<V>> coalescer;
  private final K key;
  private final RequestContext context;
  private final int requestCount;
  private final CacheCallback<CacheEntry<V>> callback;

  /** Whether this request has started the read, which then reports its hit or miss itself. */
  private boolean hasOwnRead;

  CacheRequest(
      CacheRead.Shared<K, V> shared,
      @Nullable RequestCoalescer<Object, CacheRead.Result<V>> coalescer,
      K key,
      RequestContext context,
      int requestCount,
      CacheCallback<CacheEntry<V>> callback) {
    this.shared = shared;
    this.coalescer = coalescer;
    this.key = key;
    this.context = context;
    this.requestCount = requestCount;
    this.callback = callback;
  }

  void start() {
    CacheStore<K, V> near = shared.stores().near();
    if (near == null) {
      joinOrStartRead(null);
    } else {
      Stages.lookUp(near, key, context, new NearLookup());
    }
  }

  @Override
  public void onValue(CacheRead.Result<V> result) {
    try {
      reportJoinedRead(result.toEvent());
    } catch (RuntimeException | Error failure) {
      callback.onFailure(failure);
      return;
    }
    callback.onValue(result.entry().withoutSkew());
  }

  @Override
  public void onFailure(Throwable failure) {
    try {
      reportJoinedRead(CacheEvent.MISS);
    } catch (RuntimeException | Error listenerFailure) {
      callback.onFailure(listenerFailure);
      return;
    }
    callback.onFailure(failure);
  }

  private void joinOrStartRead(@Nullable CacheLookup<V> nearLookup) {
    CacheCallback<CacheRead.Result<V>> completion =
        coalescer == null
            ? this
            : coalescer.addWaiter(shared.bound().floors().getSharingKey(key), this);
    if (completion != null) {
      hasOwnRead = true;
      new CacheRead<>(shared, key, context, requestCount, coalescer != null, nearLookup, completion)
          .start();
    }
  }

  private void reportJoinedRead(CacheEvent outcome) {
    if (!hasOwnRead) {
      shared.listener().accept(CacheEvent.COALESCED);
      shared.listener().accept(outcome);
    }
  }

  private final class NearLookup implements CacheCallback<CacheLookup<V>> {
    @Override
    public void onValue(CacheLookup<V> lookup) {
      CacheEntry<V> hit = shared.stores().findNearHit(key, lookup, context);
      if (hit == null) {
        joinOrStartRead(lookup);
      } else {
        shared.bound().floors().recordValue(key, hit.currentAtNanos());
        shared.listener().accept(CacheEvent.HIT);
        callback.onValue(hit.withoutSkew());
      }
    }

    @Override
    public void onFailure(Throwable failure) {
      callback.onFailure(failure);
    }
  }
}
