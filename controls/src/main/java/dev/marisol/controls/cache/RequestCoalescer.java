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
   * thread. The load serves later callers too, so {@code loader} runs with {@link
   * RequestContext#DEFAULT} as the current context, and needs a timeout of its own.
   *
   * @return the load's result, or a {@link ShedException} if it has too many waiters
   */
  public CompletableFuture<V> load(K key, Supplier<? extends CompletionStage<V>> loader) {
    return joinOrStart(
        key,
        () -> {
          try (Scope unused = RequestContext.DEFAULT.attach()) {
            return loader.get();
          }
        });
  }

  /** As {@link #load}, for a {@code loader} that is given its context. */
  CompletableFuture<V> joinOrStart(K key, Supplier<? extends CompletionStage<V>> loader) {
    CompletableFuture<V> future = new CompletableFuture<>();
    Waiter<V> newest =
        newestWaiters.compute(key, (unused, previous) -> addWaiter(previous, future));
    if (newest.future() != future) {
      future.completeExceptionally(new ShedException(ShedReason.QUEUE_FULL));
    } else if (newest.previous() == null) {
      Stages.subscribe(
          Stages.start(loader),
          value -> completeWaiters(key, value, null),
          failure -> completeWaiters(key, null, failure));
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
