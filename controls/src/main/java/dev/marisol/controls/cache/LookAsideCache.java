package dev.marisol.controls.cache;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.RequestFuture;
import dev.marisol.controls.admission.CurrentPermit;
import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.ShedRecord;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A cache in front of a source that its misses could overload. Concurrent reads of a key share one
 * lookup, loads are paced by the source's backlog with popular keys first, and an expired entry is
 * served while the source is busy. No value is ever older than {@code maxStaleness}.
 *
 * <p>Thread-safe, if the stores, the loader and the builder's other arguments are. Its work runs on
 * the threads that call it and that complete their stages, so it can be confined to an event loop.
 *
 * <p>An instance does not go back to a value that was loaded over 5 ms before one that it has
 * returned. If clock skew leaves the order of two values open, it loads the key again, after
 * waiting for a lagging replica if the deadline allows. In a gRPC service, the call of an
 * asynchronous loader is cancelled at the load's deadline.
 *
 * @param <K> the key type, with {@code equals} and {@code hashCode}
 * @param <V> the value type
 */
public final class LookAsideCache<K, V> {
  private static final int MAX_WAITERS_PER_KEY = 65_536;

  private final CacheRead.Shared<K, V> shared;
  private final @Nullable PopularityEstimator popularity;
  private final boolean isCoalescing;
  private final RequestCoalescer<Object, CacheRead.Result<V>> reads =
      new RequestCoalescer<>(MAX_WAITERS_PER_KEY);

  /** Apart, so that a critical read is never shed with the load of an ordinary one. */
  private final RequestCoalescer<Object, CacheRead.Result<V>> criticalReads =
      new RequestCoalescer<>(MAX_WAITERS_PER_KEY);

  /** Apart, so that no other read is shed with the load of a demoted one. */
  private final RequestCoalescer<Object, CacheRead.Result<V>> demotedReads =
      new RequestCoalescer<>(MAX_WAITERS_PER_KEY);

  LookAsideCache(
      CacheRead.Shared<K, V> shared,
      @Nullable PopularityEstimator popularity,
      boolean isCoalescing) {
    this.shared = shared;
    this.popularity = popularity;
    this.isCoalescing = isCoalescing;
  }

  /** Returns a builder of a cache that keeps in {@code store} the values of {@code loader}. */
  public static <K, V> LookAsideCacheBuilder<K, V> builder(
      CacheStore<K, V> store, CacheLoader<K, V> loader) {
    return new LookAsideCacheBuilder<>(store, loader);
  }

  /**
   * Returns the value of {@code key}, waiting at most until the deadline of the {@linkplain
   * RequestContext#getCurrent() current context}, or without one for {@code loadTimeout}. An
   * unchecked exception of the loader is rethrown, and a checked one is the cause of a {@link
   * CompletionException}.
   *
   * @throws java.util.NoSuchElementException if the loader returned null
   * @throws ShedException if the source has no room for the load, or no fresh value came in time
   * @throws CancellationException if the thread is interrupted; its interrupt status stays set
   */
  public V get(K key) {
    try {
      return awaitValue(key);
    } catch (ShedException shed) {
      throw ShedRecord.noteException(shed);
    }
  }

  private V awaitValue(K key) {
    RequestContext context = RequestContext.getCurrent();
    CompletableFuture<CacheEntry<V>> entry = getAsync(key, context);
    try {
      if (entry.isDone()) {
        return entry.get().value();
      }
      long timeoutNanos =
          context.deadline().getTimeoutNanos() == Deadline.NEVER
              ? shared.contexts().minTimeoutNanos()
              : context.deadline().getRemainingNanos();
      try (Permit unused = CurrentPermit.suspend()) {
        return entry.get(timeoutNanos, NANOSECONDS).value();
      }
    } catch (TimeoutException timeout) {
      throw new ShedException(ShedReason.DEADLINE_EXPIRED);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted while waiting for a cache lookup");
    } catch (ExecutionException failure) {
      // Without coalescing the loader has this deadline too, and its timer may run first.
      if (!isCoalescing
          && context.deadline().isExpired()
          && !(failure.getCause() instanceof ShedException)
          && !shared.filler().mayMeanAbsence(Objects.requireNonNull(failure.getCause()))) {
        throw new ShedException(ShedReason.DEADLINE_EXPIRED);
      }
      throw failure.getCause() instanceof RuntimeException unchecked
          ? unchecked
          : new CompletionException(failure.getCause());
    }
  }

  /**
   * Looks {@code key} up without blocking. The future fails as {@link #get} does, but it does not
   * time out at the deadline of {@code context}. Cancelling it affects no other caller.
   */
  public CompletableFuture<CacheEntry<V>> getAsync(K key, RequestContext context) {
    Objects.requireNonNull(key, "key");
    CallbackFuture<CacheEntry<V>> outcome = new CallbackFuture<>();
    readEntry(
        key,
        context,
        popularity == null ? LoadRanker.UNCOUNTED : popularity.recordRequest(key.hashCode()),
        outcome);
    if (outcome.isDone()) {
      return outcome;
    }
    CompletableFuture<CacheEntry<V>> entry = new RequestFuture<>();
    Stages.subscribe(outcome, entry::complete, entry::completeExceptionally);
    CurrentPermit.suspendWhilePending(entry, shared.scheduler());
    return entry;
  }

  /**
   * As {@link #getAsync}, but passes the outcome to {@code callback}. With a {@link
   * CallbackCacheStore} and a {@link CallbackCacheLoader}, it creates no future and reads no
   * thread-local state.
   *
   * @param requestCount the key's recent requests, which the caller counts itself. It ranks a load,
   *     which keeps the priority of {@code context} if it is 0
   */
  public void readEntry(
      K key, RequestContext context, int requestCount, CacheCallback<CacheEntry<V>> callback) {
    Objects.requireNonNull(key, "key");
    if (requestCount < 0) {
      throw new IllegalArgumentException("requestCount must not be negative, got " + requestCount);
    }
    var otherReads = context.priority().isDemoted() ? demotedReads : reads;
    var coalescer = context.priority().isCritical() ? criticalReads : otherReads;
    new CacheRequest<>(
            shared, isCoalescing ? coalescer : null, key, context, requestCount, callback)
        .start();
  }

  /**
   * Removes {@code key} from every store. No read of this cache that starts afterwards returns a
   * value whose load started before, and no such load is stored. Call it after the change commits.
   */
  public void invalidate(K key) {
    shared.bound().floors().invalidate(Objects.requireNonNull(key, "key"));
    shared.stores().invalidate(key);
  }
}
