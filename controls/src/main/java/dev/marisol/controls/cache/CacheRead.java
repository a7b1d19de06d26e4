package dev.marisol.controls.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One lookup: the store, then the loader if the store has nothing that may be served. */
final class CacheRead<K, V> extends OnceCallback<CacheLookup<V>> {
  /** The longest that a caller waits for a refresh while it could have the expired entry. */
  private static final long MAX_REFRESH_WAIT_NANOS = MILLISECONDS.toNanos(100);

  /** Allows for a variation in a replica's lag between two loads. */
  private static final long REPLICA_WAIT_MARGIN_NANOS = MILLISECONDS.toNanos(10);

  /** What all reads of one cache share. */
  record Shared<K, V>(
      CacheStores<K, V> stores,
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
  private final @Nullable CacheLookup<V> nearLookup;
  private final CacheCallback<Result<V>> callback;
  private final int requestCount;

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
      boolean isCoalesced,
      @Nullable CacheLookup<V> nearLookup,
      CacheCallback<Result<V>> callback) {
    this.shared = shared;
    this.key = key;
    this.callerContext = callerContext;
    this.context = isCoalesced ? shared.contexts().detach(callerContext) : callerContext;
    this.requestCount = requestCount;
    this.isCoalesced = isCoalesced;
    this.nearLookup = nearLookup;
    this.callback = callback;
  }

  void start() {
    try {
      invalidationNanos = shared.bound().floors().getInvalidationNanos(key);
      minOrderedNanos = shared.bound().floors().getMinOrderedNanos(key);
      mayWaitForReplica = shared.bound().floors().isSkewed(key, minOrderedNanos);
      Stages.lookUp(shared.stores().main(), key, context, this);
    } catch (RuntimeException | Error failure) {
      onFailure(failure);
    }
  }

  /** Receives the lookup of the main store. */
  @Override
  public void onValue(CacheLookup<V> lookup) {
    try {
      onLookup(shared.stores().mergeLookups(key, context, lookup, nearLookup));
    } catch (RuntimeException | Error failure) {
      onFailure(failure);
    }
  }

  /** Ends the read. Every exception leads here, or the coalescer would keep the read forever. */
  @Override
  public void onFailure(Throwable failure) {
    if (tryFinish()) {
      callback.onFailure(failure);
    }
  }

  private void onLookup(CacheLookup<V> lookup) {
    CacheEntry<V> entry = findServable(lookup);
    if (entry == null) {
      // A miss counts when it is known, since in a collapse it may never finish.
      shared.listener().accept(CacheEvent.MISS);

      if (lookup instanceof CacheLookup.Unavailable<V> silence && silence.retry() != null) {
        raceStore(silence.retry().get());
      } else {
        loadValue(rankLoad(), this::onFailure);
      }
    } else if (entry.ttlNanos() > 0) {
      finishRead(new Result<>(entry, true));
    } else {
      new Refresh(entry).start();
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
        this::onFailure);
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
                this::onFailure));
  }

  /**
   * A load after one that reached the source is a retry. If it fails too, {@code firstFailure} is
   * reported, since a denied retry would claim that the source was not called.
   */
  private void repeatLoad(Throwable firstFailure) {
    if (firstFailure instanceof UnsentLoadException) {
      loadValue(rankLoad(), this::onFailure);
    } else {
      loadValue(
          rankLoad().asRetry(),
          failure -> onFailure(shared.filler().mayMeanAbsence(failure) ? failure : firstFailure));
    }
  }

  private RequestContext rankLoad() {
    return context.withPriority(shared.ranker().rankLoad(context.priority(), requestCount));
  }

  private void loadValue(RequestContext loadContext, Consumer<Throwable> onLoadFailure) {
    long startNanos = shared.scheduler().nanoTime();
    shared
        .filler()
        .fill(
            key,
            loadContext,
            callerContext.deadline().getTimeoutNanos(),
            isCoalesced,
            new CacheCallback<>() {
              @Override
              public void onValue(CacheEntry<V> entry) {
                try {
                  onLoad(entry);
                } catch (RuntimeException | Error failure) {
                  CacheRead.this.onFailure(failure);
                }
              }

              @Override
              public void onFailure(Throwable failure) {
                boolean isStaleAbsence =
                    failure instanceof NoSuchElementException
                        && shared.scheduler().nanoTime() - startNanos > shared.bound().maxNanos();
                onLoadFailure.accept(isStaleAbsence ? new StaleValueException() : failure);
              }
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
      runIfUnfinished(shared.scheduler(), waitNanos, this::reloadFromReplica);
    } else {
      completeIfFresh(new Result<>(entry, false));
    }
  }

  private void reloadFromReplica() {
    try {
      repeatLoad(new StaleValueException());
    } catch (RuntimeException | Error failure) {
      onFailure(failure);
    }
  }

  /**
   * Ends the read with a new value if a refresh supplies one promptly, or else with the old one.
   */
  private final class Refresh extends OnceCallback<CacheEntry<V>> {
    private final CacheEntry<V> expired;
    private final boolean isAwaited = shared.expiry() == Expiry.DEFERRED;

    Refresh(CacheEntry<V> expired) {
      this.expired = expired;
    }

    void start() {
      boolean isStarted =
          (!isAwaited || shared.filler().isIdle(key))
              && shared.filler().tryRefresh(key, shared.contexts().detach(callerContext), this);
      if (!isStarted || !isAwaited) {
        serveExpired();
        return;
      }
      long slackNanos =
          Math.min(
              callerContext.deadline().getRemainingNanos(),
              shared.bound().maxNanos() - expired.ageNanos());
      runIfUnfinished(
          shared.scheduler(), Math.min(MAX_REFRESH_WAIT_NANOS, slackNanos / 8), this::serveExpired);
    }

    @Override
    public void onValue(CacheEntry<V> entry) {
      if (isAwaited) {
        serveResult(isOrdered(entry) ? new Result<>(entry, false) : new Result<>(expired, true));
      }
    }

    @Override
    public void onFailure(Throwable failure) {
      if (!isAwaited) {
        return;
      }
      if (!shared.filler().mayMeanAbsence(failure)) {
        serveExpired();
      } else if (tryFinish()) {
        try {
          shared.listener().accept(CacheEvent.MISS);
        } finally {
          CacheRead.this.onFailure(failure);
        }
      }
    }

    private void serveExpired() {
      serveResult(new Result<>(expired, true));
    }

    private void serveResult(Result<V> result) {
      try {
        if (tryFinish()) {
          finishRead(result);
        }
      } catch (RuntimeException | Error failure) {
        CacheRead.this.onFailure(failure);
      }
    }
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
      if (tryFinish()) {
        callback.onValue(outcome);
      }
    } else {
      onFailure(new StaleValueException());
    }
  }
}
