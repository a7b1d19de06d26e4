package dev.marisol.controls.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One lookup: the store, then the loader if the store has nothing that may be served. */
final class CacheRead<K, V> {
  /** The longest that a caller waits for a refresh while it could have the expired entry. */
  private static final long MAX_REFRESH_WAIT_NANOS = MILLISECONDS.toNanos(100);

  /** Allows for a variation in a replica's lag between two loads. */
  private static final long REPLICA_WAIT_MARGIN_NANOS = MILLISECONDS.toNanos(10);

  /** What all reads of one cache share. */
  record Shared<K, V>(
      CacheStore<K, V> store,
      CacheFiller<K, V> filler,
      StalenessBound<K> bound,
      Expiry expiry,
      LoadContexts contexts,
      LoadRanker ranker,
      Scheduler scheduler,
      Consumer<CacheEvent> listener) {}

  /** An entry, and whether it came from a store. */
  record Result<V>(CacheEntry<V> entry, boolean isHit) {
    CacheEvent toEvent() {
      return isHit ? CacheEvent.HIT : CacheEvent.MISS;
    }
  }

  private final Shared<K, V> shared;
  private final K key;
  private final RequestContext callerContext;
  private final RequestContext context;

  private final boolean isCoalesced;
  private final CompletableFuture<Result<V>> result = new CompletableFuture<>();
  private final int requestCount;
  private boolean isStarted;

  /** The key's last invalidation before the start. A lagging replica can give an earlier value. */
  private long invalidationNanos;

  /** The same for the key's latest value. */
  private long minOrderedNanos;

  /** Whether that time is only an upper bound, and the read has not yet waited for a replica. */
  private boolean mayWaitForReplica;

  CacheRead(
      Shared<K, V> shared,
      K key,
      RequestContext callerContext,
      int requestCount,
      boolean isCoalesced) {
    this.shared = shared;
    this.key = key;
    this.callerContext = callerContext;
    this.context = isCoalesced ? shared.contexts().detach(callerContext) : callerContext;
    this.requestCount = requestCount;
    this.isCoalesced = isCoalesced;
  }

  /** Returns, to the thread that created this read, whether it has called {@link #start}. */
  boolean isStarted() {
    return isStarted;
  }

  /** Starts with {@code lookup}, which asks the stores in the context that it is given. */
  CompletableFuture<Result<V>> start(
      Function<RequestContext, CompletionStage<CacheLookup<V>>> lookup) {
    isStarted = true;
    invalidationNanos = shared.bound().floors().getInvalidationNanos(key);
    minOrderedNanos = shared.bound().floors().getMinOrderedNanos(key);
    mayWaitForReplica = shared.bound().floors().isSkewed(key, minOrderedNanos);
    Stages.subscribe(
        Stages.startIsolated(() -> lookup.apply(context)),
        this::onLookup,
        result::completeExceptionally);
    return result;
  }

  private void onLookup(CacheLookup<V> lookup) {
    CacheEntry<V> entry = findServable(lookup);
    if (entry == null) {
      // A miss counts when it is known, since in a collapse it may never finish.
      shared.listener().accept(CacheEvent.MISS);

      if (lookup instanceof CacheLookup.Unavailable<V> silence && silence.retry() != null) {
        raceStore(silence.retry().get());
      } else {
        loadValue(rankLoad(), result::completeExceptionally);
      }
    } else if (entry.ttlNanos() > 0) {
      finishRead(new Result<>(entry, true));
    } else {
      Stages.subscribe(
          resolveExpired(entry),
          this::finishRead,
          failure -> {
            shared.listener().accept(CacheEvent.MISS);
            result.completeExceptionally(failure);
          });
    }
  }

  private @Nullable CacheEntry<V> findServable(CacheLookup<V> lookup) {
    return shared.expiry() == Expiry.STRICT
        ? shared.bound().findHit(key, lookup, context)
        : shared.bound().findEntry(key, lookup, context);
  }

  /**
   * Takes the first answer of the loader and a silent store. A key that a silent store probably
   * holds must not displace true misses, so it uses only the source's idle capacity.
   */
  private void raceStore(CompletionStage<CacheLookup<V>> retry) {
    CompletableFuture<Boolean> isAnswered = new CompletableFuture<>();
    Stages.subscribe(
        retry,
        lookup -> {
          CacheEntry<V> entry = findServable(lookup);
          if (entry != null) {
            completeIfFresh(new Result<>(entry, true));
          }
          isAnswered.complete(entry != null);
        },
        result::completeExceptionally);
    loadValue(
        context.withPriority(Priority.BACKGROUND),
        failure ->
            Stages.subscribe(
                isAnswered,
                answered -> {
                  if (!answered) {
                    repeatLoad(failure);
                  }
                },
                result::completeExceptionally));
  }

  /**
   * A load after one that reached the source is a retry. If it fails too, {@code firstFailure} is
   * reported, since a denied retry would claim that the source was not called.
   */
  private void repeatLoad(Throwable firstFailure) {
    if (firstFailure instanceof UnsentLoadException) {
      loadValue(rankLoad(), result::completeExceptionally);
    } else {
      loadValue(
          rankLoad().asRetry(),
          failure ->
              result.completeExceptionally(
                  shared.filler().mayMeanAbsence(failure) ? failure : firstFailure));
    }
  }

  private RequestContext rankLoad() {
    return context.withPriority(shared.ranker().rankLoad(context.priority(), requestCount));
  }

  private void loadValue(RequestContext loadContext, Consumer<Throwable> onFailure) {
    long startNanos = shared.scheduler().nanoTime();
    Stages.subscribe(
        shared
            .filler()
            .fill(key, loadContext, callerContext.deadline().getTimeoutNanos(), isCoalesced),
        this::onLoad,
        failure -> {
          boolean isStaleAbsence =
              failure instanceof NoSuchElementException
                  && shared.scheduler().nanoTime() - startNanos > shared.bound().maxNanos();
          onFailure.accept(isStaleAbsence ? new StaleValueException() : failure);
        });
  }

  /**
   * A replica's value may be later than that of another process although clock skew dates it
   * earlier. The order is certain once the replica has advanced by the difference.
   */
  private void onLoad(CacheEntry<V> entry) {
    long waitNanos = minOrderedNanos - entry.currentAtNanos() + REPLICA_WAIT_MARGIN_NANOS;
    if (mayWaitForReplica
        && !isOrdered(entry)
        && entry.ageNanos() <= shared.bound().maxNanos()
        && waitNanos < callerContext.deadline().getRemainingNanos()
        && waitNanos < context.deadline().getRemainingNanos()) {
      mayWaitForReplica = false;
      Stages.runIfIncomplete(result, shared.scheduler(), waitNanos, this::reloadFromReplica);
    } else {
      completeIfFresh(new Result<>(entry, false));
    }
  }

  private void reloadFromReplica() {
    try {
      repeatLoad(new StaleValueException());
    } catch (RuntimeException | Error failure) {
      // A timer has no caller, and the coalescer would keep this read forever.
      result.completeExceptionally(failure);
    }
  }

  /** Returns a new value if a refresh supplies one promptly, and {@code expired} otherwise. */
  private CompletionStage<Result<V>> resolveExpired(CacheEntry<V> expired) {
    boolean isDeferred = shared.expiry() == Expiry.DEFERRED;

    CompletableFuture<Result<V>> choice = new CompletableFuture<>();
    Runnable serveExpired = () -> choice.complete(new Result<>(expired, true));
    CompletableFuture<CacheEntry<V>> refresh =
        isDeferred && !shared.filler().isIdle(key)
            ? null
            : shared.filler().tryRefresh(key, shared.contexts().detach(callerContext));
    if (refresh == null || !isDeferred) {
      serveExpired.run();
      return choice;
    }
    Stages.subscribe(
        refresh,
        entry ->
            choice.complete(
                isOrdered(entry) ? new Result<>(entry, false) : new Result<>(expired, true)),
        failure -> {
          if (shared.filler().mayMeanAbsence(failure)) {
            choice.completeExceptionally(failure);
          } else {
            serveExpired.run();
          }
        });
    long slackNanos =
        Math.min(
            callerContext.deadline().getRemainingNanos(),
            shared.bound().maxNanos() - expired.ageNanos());
    Stages.runIfIncomplete(
        choice, shared.scheduler(), Math.min(MAX_REFRESH_WAIT_NANOS, slackNanos / 8), serveExpired);
    return choice;
  }

  private void finishRead(Result<V> outcome) {
    shared.listener().accept(outcome.toEvent());
    if (outcome.isHit() && outcome.entry().ttlNanos() <= 0) {
      shared.listener().accept(CacheEvent.EXPIRY_DEFERRED);
    }
    completeIfFresh(outcome);
  }

  private boolean isOrdered(CacheEntry<V> entry) {
    return entry.currentAtNanos() - minOrderedNanos >= 0;
  }

  private void completeIfFresh(Result<V> outcome) {
    if (outcome.entry().ageNanos() <= shared.bound().maxNanos()
        && outcome.entry().currentAtNanos() - invalidationNanos >= 0
        && isOrdered(outcome.entry())) {
      if (outcome.isHit()) {
        shared.bound().floors().recordValue(key, outcome.entry().currentAtNanos());
      } else {
        shared.bound().floors().recordLoad(key, outcome.entry().currentAtNanos());
      }
      result.complete(outcome);
    } else {
      result.completeExceptionally(new StaleValueException());
    }
  }
}
