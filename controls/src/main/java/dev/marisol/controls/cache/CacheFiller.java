package dev.marisol.controls.cache;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.RequestContext.Scope;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Loads keys within the headroom of their source, and stores the values with a jittered TTL. */
final class CacheFiller<K, V> {
  private final CacheStore<K, V> store;
  private final CacheLoader<K, V> loader;
  private final Function<? super K, ? extends BacklogSource> backlogs;
  private final QueueDelayLimit limit;
  private final boolean isPaced;
  private final ToLongFunction<? super V> ttlNanos;
  private final double ttlJitter;
  private final @Nullable ToLongFunction<? super V> currentAtNanos;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Consumer<CacheEvent> listener;
  private final Set<K> refreshingKeys = ConcurrentHashMap.newKeySet();

  CacheFiller(LookAsideCacheBuilder<K, V> builder, CacheStore<K, V> store) {
    BacklogSource measured = new MeasuredBacklog(builder.scheduler);
    this.store = store;
    this.loader = builder.loader;
    this.backlogs = builder.backlogs == null ? key -> measured : builder.backlogs;
    this.limit = builder.queueDelayLimit;
    this.isPaced = builder.isPaced;
    this.ttlNanos = Objects.requireNonNull(builder.ttlNanos);
    this.ttlJitter = builder.ttlJitter;
    this.currentAtNanos = builder.currentAtNanos;
    this.scheduler = builder.scheduler;
    this.random = builder.random;
    this.listener = builder.listener;
  }

  /** Returns whether the source of {@code key} has room for work that no caller needs. */
  boolean isIdle(K key) {
    return new RefillLimiter(limit, backlogs.apply(key))
        .hasHeadroom(Priority.BACKGROUND, Deadline.NONE);
  }

  /** Starts a load of a key that can still be served, or returns null if one is in progress. */
  @Nullable CompletableFuture<CacheEntry<V>> tryRefresh(K key, RequestContext context) {
    if (!refreshingKeys.add(key)) {
      return null;
    }
    CompletableFuture<CacheEntry<V>> refresh =
        fill(key, context.withPriority(Priority.BACKGROUND), /* failsAtDeadline= */ true);
    Stages.subscribe(
        refresh, entry -> refreshingKeys.remove(key), failure -> refreshingKeys.remove(key));
    return refresh;
  }

  /**
   * Loads and stores {@code key}.
   *
   * @param failsAtDeadline whether to stop waiting at the deadline; a later value is still stored
   */
  CompletableFuture<CacheEntry<V>> fill(K key, RequestContext context, boolean failsAtDeadline) {
    BacklogSource backlog = backlogs.apply(key);
    if (isPaced
        && !new RefillLimiter(limit, backlog).hasHeadroom(context.priority(), context.deadline())) {
      listener.accept(CacheEvent.LOAD_PACED);
      return failedFuture(new ShedException(ShedReason.QUEUE_DELAY));
    }
    long startNanos = scheduler.nanoTime();
    CompletableFuture<CacheEntry<V>> loaded = new CompletableFuture<>();
    backlog.recordStart();
    Stages.subscribe(
        Stages.start(() -> startLoad(key, context)),
        value -> loaded.complete(storeValue(key, value, startNanos)),
        loaded::completeExceptionally);
    if (failsAtDeadline) {
      Stages.runIfIncomplete(
          loaded,
          scheduler,
          context.deadline().getRemainingNanos(),
          () -> loaded.completeExceptionally(new ShedException(ShedReason.DEADLINE_EXPIRED)));
    }
    CompletableFuture<CacheEntry<V>> recorded = new CompletableFuture<>();
    Stages.subscribe(
        loaded,
        entry -> {
          backlog.recordEnd(scheduler.nanoTime() - startNanos, true);
          recorded.complete(entry);
        },
        failure -> {
          backlog.recordEnd(scheduler.nanoTime() - startNanos, false);
          recorded.completeExceptionally(failure);
        });
    return recorded;
  }

  /** An interceptor inside the loader must not find the caller's context on this thread. */
  private CompletionStage<V> startLoad(K key, RequestContext context) {
    try (Scope unused = context.attach()) {
      return loader.load(key, context);
    }
  }

  private CacheEntry<V> storeValue(K key, V value, long startNanos) {
    // Without jitter, the entries of a refill would expire together.
    double factor = ttlJitter == 0 ? 1 : random.nextDouble(1 - ttlJitter, 1 + ttlJitter);
    CacheEntry<V> entry =
        new CacheEntry<>(
            value,
            scheduler,
            currentAtNanos == null ? startNanos : currentAtNanos.applyAsLong(value),
            scheduler.nanoTime() + (long) (factor * (double) ttlNanos.applyAsLong(value)));
    store.put(key, entry);
    return entry;
  }
}
