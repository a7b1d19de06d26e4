package dev.marisol.controls.cache;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.RequestContext.Scope;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares one load among all concurrent requests for a key. Each caller gets its own future, so one
 * that cancels or times out affects neither the load nor the others. Thread-safe.
 *
 * @param <K> the key type
 * @param <V> the type of a loaded value
 */
public final class RequestCoalescer<K, V> {
  private final int maxWaitersPerKey;
  private final ConcurrentMap<K, Waiter> newestWaiters = new ConcurrentHashMap<>();

  /** One caller of a load. The first one receives the load's outcome, and passes it to all. */
  private final class Waiter implements CacheCallback<V> {
    private final K key;
    private final CacheCallback<V> callback;
    private final @Nullable Waiter previous;
    private final int count;

    Waiter(K key, CacheCallback<V> callback, @Nullable Waiter previous) {
      this.key = key;
      this.callback = callback;
      this.previous = previous;
      this.count = previous == null ? 1 : previous.count + 1;
    }

    @Override
    public void onValue(V value) {
      for (Waiter waiter = newestWaiters.remove(key); waiter != null; waiter = waiter.previous) {
        waiter.callback.onValue(value);
      }
    }

    @Override
    public void onFailure(Throwable failure) {
      for (Waiter waiter = newestWaiters.remove(key); waiter != null; waiter = waiter.previous) {
        waiter.callback.onFailure(failure);
      }
    }
  }

  /** Creates a coalescer that refuses more than {@code maxWaitersPerKey} callers of one load. */
  public RequestCoalescer(int maxWaitersPerKey) {
    if (maxWaitersPerKey < 1) {
      throw new IllegalArgumentException(
          "maxWaitersPerKey must be at least 1, got " + maxWaitersPerKey);
    }
    this.maxWaitersPerKey = maxWaitersPerKey;
  }

  /**
   * Joins the load in progress for {@code key}, or starts one by calling {@code loader} on this
   * thread. The load serves later callers too, so {@code loader} runs with {@link
   * RequestContext#DEFAULT} as the current context, and needs a timeout of its own.
   *
   * @return the load's result, or a {@link ShedException} if it has too many waiters
   */
  public CompletableFuture<V> load(K key, Supplier<? extends CompletionStage<V>> loader) {
    CallbackFuture<V> future = new CallbackFuture<>();
    CacheCallback<V> completion = addWaiter(key, future);
    if (completion != null) {
      Stages.subscribe(
          Stages.start(
              () -> {
                try (Scope unused = RequestContext.DEFAULT.attach()) {
                  return loader.get();
                }
              }),
          completion);
    }
    return future;
  }

  /** Returns the number of loads in progress. */
  public int getLoadCount() {
    return newestWaiters.size();
  }

  /**
   * Makes {@code callback} receive the outcome of the load of {@code key}. If none is in progress,
   * the caller must start it, and pass its outcome to the returned callback exactly once.
   */
  @Nullable CacheCallback<V> addWaiter(K key, CacheCallback<V> callback) {
    Waiter first = new Waiter(key, callback, null);
    while (true) {
      Waiter previous = newestWaiters.putIfAbsent(key, first);
      if (previous == null) {
        return first;
      }
      if (previous.count >= maxWaitersPerKey) {
        callback.onFailure(new ShedException(ShedReason.QUEUE_FULL));
        return null;
      }
      if (newestWaiters.replace(key, previous, new Waiter(key, callback, previous))) {
        return null;
      }
    }
  }
}
