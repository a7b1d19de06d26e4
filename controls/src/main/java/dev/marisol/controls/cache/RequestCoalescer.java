package dev.marisol.controls.cache;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.RejectedExecutionException;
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
  private final ConcurrentMap<K, Waiter<V>> newestWaiters = new ConcurrentHashMap<>();

  private record Waiter<V>(CompletableFuture<V> future, @Nullable Waiter<V> previous, int count) {}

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
   * thread. The loader needs a timeout of its own, not that of its first caller.
   *
   * @return the load's result, or a {@link RejectedExecutionException} if it has too many waiters
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback passes every outcome to the waiters.
  public CompletableFuture<V> load(K key, Supplier<? extends CompletionStage<V>> loader) {
    CompletableFuture<V> future = new CompletableFuture<>();
    Waiter<V> newest =
        newestWaiters.compute(key, (unused, previous) -> addWaiter(previous, future));
    if (newest.future() != future) {
      future.completeExceptionally(
          new RejectedExecutionException(
              "a load already has maxWaitersPerKey=" + maxWaitersPerKey + " waiters"));
    } else if (newest.previous() == null) {
      try {
        loader.get().whenComplete((value, failure) -> completeWaiters(key, value, failure));
      } catch (RuntimeException | Error failure) {
        completeWaiters(key, null, failure);
      }
    }
    return future;
  }

  /** Returns the number of loads in progress. */
  public int getLoadCount() {
    return newestWaiters.size();
  }

  private Waiter<V> addWaiter(@Nullable Waiter<V> previous, CompletableFuture<V> future) {
    if (previous == null) {
      return new Waiter<>(future, null, 1);
    }
    return previous.count() < maxWaitersPerKey
        ? new Waiter<>(future, previous, previous.count() + 1)
        : previous;
  }

  private void completeWaiters(K key, @Nullable V value, @Nullable Throwable failure) {
    for (Waiter<V> waiter = newestWaiters.remove(key); waiter != null; waiter = waiter.previous()) {
      if (failure == null) {
        waiter.future().complete(value);
      } else {
        waiter.future().completeExceptionally(failure);
      }
    }
  }
}
