package dev.marisol.controls.cache;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.RequestContext.Scope;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.ShedRecord;
import java.time.Duration;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Loads keys within the headroom of their source, and stores the values with a jittered TTL. */
final class CacheFiller<K, V> {
  private final CacheStores<K, V> stores;
  private final CacheLoader<K, V> loader;
  private final Function<? super K, ? extends BacklogSource> backlogs;
  private final @Nullable QueueDelayLimit configuredLimit;
  private final boolean isPaced;
  private final LoadPacer pacer;
  private final ToLongFunction<? super V> ttlNanos;
  private final double ttlJitter;
  private final @Nullable ToLongFunction<? super V> currentAtNanos;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Consumer<CacheEvent> listener;
  private final FreshnessFloors<K> floors;
  private final LoadContexts contexts;
  private final Predicate<? super Throwable> isTransient;
  private final AtomicBoolean isRefreshFailing = new AtomicBoolean();
  private final Set<K> refreshingKeys = ConcurrentHashMap.newKeySet();

  CacheFiller(
      LookAsideCacheBuilder<K, V> builder,
      CacheStores<K, V> stores,
      FreshnessFloors<K> floors,
      LoadContexts contexts) {
    BacklogSource measured = new MeasuredBacklog(builder.scheduler);
    this.stores = stores;
    this.floors = floors;
    this.contexts = contexts;
    this.isTransient = builder.isTransient;
    this.loader = builder.loader;
    this.backlogs = builder.backlogs == null ? key -> measured : builder.backlogs;
    this.configuredLimit = builder.queueDelayLimit;
    this.isPaced = builder.isPaced;
    this.pacer = new LoadPacer(builder.scheduler);
    this.ttlNanos = Objects.requireNonNull(builder.ttlNanos);
    this.ttlJitter = builder.ttlJitter;
    this.currentAtNanos = builder.currentAtNanos;
    this.scheduler = builder.scheduler;
    this.random = builder.random;
    this.listener = builder.listener;
  }

  /** Returns whether the source of {@code key} has room for work that no caller needs. */
  boolean isIdle(K key) {
    return new RefillLimiter(getLimit(Deadline.NEVER), backlogs.apply(key))
        .hasHeadroom(Priority.BACKGROUND, Deadline.NONE);
  }

  /**
   * Starts a load of a key that can still be served. Returns false, and never calls {@code
   * callback}, if one is in progress.
   */
  boolean tryRefresh(K key, RequestContext context, CacheCallback<CacheEntry<V>> callback) {
    if (!refreshingKeys.add(key)) {
      return false;
    }
    fill(
        key,
        context.withPriority(Priority.BACKGROUND),
        Deadline.NEVER,
        /* failsAtDeadline= */ true,
        new CacheCallback<>() {
          @Override
          public void onValue(CacheEntry<V> entry) {
            refreshingKeys.remove(key);
            if (isRefreshFailing.get()) {
              isRefreshFailing.set(false);
            }
            callback.onValue(entry);
          }

          @Override
          public void onFailure(Throwable failure) {
            refreshingKeys.remove(key);
            try {
              if (mayMeanAbsence(failure)) {
                stores.invalidate(key);
              }
              if (!(failure instanceof NoSuchElementException)) {
                reportFailedRefresh(failure);
              }
            } finally {
              callback.onFailure(failure);
            }
          }
        });
    return true;
  }

  /** Returns whether {@code failure} could be the source's answer that the key has no value. */
  boolean mayMeanAbsence(Throwable failure) {
    return failure instanceof NoSuchElementException || !isTransient.test(failure);
  }

  /**
   * Loads and stores {@code key}.
   *
   * @param failsAtDeadline whether to stop waiting at the deadline; a later value is still stored
   */
  void fill(
      K key,
      RequestContext context,
      long callerTimeoutNanos,
      boolean failsAtDeadline,
      CacheCallback<CacheEntry<V>> callback) {
    BacklogSource backlog = backlogs.apply(key);
    if (isPaced
        && !pacer.tryAdmitLoad(
            new RefillLimiter(getLimit(callerTimeoutNanos), backlog),
            context,
            callerTimeoutNanos)) {
      listener.accept(CacheEvent.LOAD_PACED);
      callback.onFailure(new UnsentLoadException());
      return;
    }
    BacklogSource.Call call =
        failsAtDeadline || !isPaced ? backlog.recordStart() : recordBoundedCall(backlog, context);
    new Load(key, context, failsAtDeadline, call, callback).start();
  }

  /** One call of the loader. It ends with the loader's outcome, or at its deadline. */
  private final class Load extends OnceCallback<V> {
    private final K key;
    private final RequestContext context;
    private final boolean failsAtDeadline;
    private final BacklogSource.Call call;
    private final CacheCallback<CacheEntry<V>> callback;
    private volatile long startNanos;

    Load(
        K key,
        RequestContext context,
        boolean failsAtDeadline,
        BacklogSource.Call call,
        CacheCallback<CacheEntry<V>> callback) {
      this.key = key;
      this.context = context;
      this.failsAtDeadline = failsAtDeadline;
      this.call = call;
      this.callback = callback;
      this.startNanos = floors.dateLoad(key);
    }

    void start() {
      if (loader instanceof CallbackCacheLoader<K, V> callbackLoader) {
        try {
          callbackLoader.startLoad(key, context, this);
        } catch (RuntimeException | Error failure) {
          onFailure(failure);
        }
      } else {
        startWithFuture();
      }
      if (failsAtDeadline) {
        runIfUnfinished(
            scheduler,
            context.deadline().getRemainingNanos(),
            () -> failLoad(new ShedException(ShedReason.DEADLINE_EXPIRED)));
      }
    }

    @Override
    public void onValue(V value) {
      CacheEntry<V> entry;
      try {
        entry = storeValue(key, value, startNanos);
      } catch (RuntimeException | Error failure) {
        onFailure(failure);
        return;
      }
      if (tryFinish()) {
        call.recordEnd(true);
        callback.onValue(entry);
      }
    }

    @Override
    public void onFailure(Throwable failure) {
      if (mayMeanAbsence(failure)) {
        floors.recordLoad(key, startNanos);
      }
      // The loader's own timer for this deadline may run before that of this load.
      boolean isLate =
          failsAtDeadline
              && context.deadline().isExpired()
              && !(failure instanceof ShedException)
              && !mayMeanAbsence(failure);
      failLoad(isLate ? new ShedException(ShedReason.DEADLINE_EXPIRED) : failure);
    }

    private void startWithFuture() {
      CompletionStage<V> value =
          Stages.startIsolated(
              scheduler,
              getCancellationDelayNanos(context.deadline()),
              () -> startLoad(key, context));
      if (value instanceof QueuedLoad<V> queued) {
        queued.setStartListener(() -> startNanos = floors.dateLoad(key));
      }
      Stages.subscribe(
          value,
          loaded -> Stages.runIsolated(() -> onValue(loaded)),
          failure -> Stages.runIsolated(() -> onFailure(failure)));
    }

    private void failLoad(Throwable failure) {
      if (tryFinish()) {
        call.recordEnd(failure instanceof NoSuchElementException);
        callback.onFailure(failure);
      }
    }
  }

  /** After {@code deadline} the key can be loaded again, so hung calls would accumulate. */
  private static long getCancellationDelayNanos(Deadline deadline) {
    return deadline.getTimeoutNanos() == Deadline.NEVER
        ? Deadline.NEVER
        : Math.max(0, deadline.getRemainingNanos());
  }

  /**
   * Counts a call for at most the load timeout, since one that hangs would be a backlog forever.
   */
  private BacklogSource.Call recordBoundedCall(BacklogSource backlog, RequestContext context) {
    CompletableFuture<Boolean> isAnswered = new CompletableFuture<>();
    var unused = isAnswered.thenAccept(backlog.recordStart()::recordEnd);
    Stages.runIfIncomplete(
        isAnswered,
        scheduler,
        contexts.detach(context).deadline().getRemainingNanos(),
        () -> isAnswered.complete(false));
    return isAnswered::complete;
  }

  private QueueDelayLimit getLimit(long callerTimeoutNanos) {
    if (configuredLimit != null) {
      return configuredLimit;
    }
    QueueDelayLimit limit = QueueDelayLimit.DEFAULT;
    return callerTimeoutNanos == Deadline.NEVER
            || callerTimeoutNanos <= limit.defaultTimeout().toNanos()
        ? limit
        : new QueueDelayLimit(
            Duration.ofNanos(callerTimeoutNanos),
            limit.slowdownTolerance(),
            limit.promptShedTime());
  }

  /** An interceptor inside the loader must not find the caller's context on this thread. */
  private CompletionStage<V> startLoad(K key, RequestContext context) {
    // A shed load does not shed the request that started it, which may get an expired entry.
    try (Scope unusedContext = context.attach();
        Scope unusedRecord = ShedRecord.attach(null)) {
      return loader.load(key, context);
    }
  }

  /** Logs only the first failure of a series. A shed or late load is overload, not an error. */
  private void reportFailedRefresh(Throwable failure) {
    listener.accept(CacheEvent.REFRESH_FAILED);
    if (!(failure instanceof ShedException) && !isRefreshFailing.getAndSet(true)) {
      String outcome = mayMeanAbsence(failure) ? "was removed" : "stays in use";
      System.getLogger(LookAsideCache.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "a refresh failed; the expired entry " + outcome,
              failure);
    }
  }

  private CacheEntry<V> storeValue(K key, @Nullable V value, long startNanos) {
    if (value == null) {
      throw new NoSuchElementException("the loader has no value for the key");
    }
    // Without jitter, the entries of a refill would expire together.
    double factor = ttlJitter == 0 ? 1 : random.nextDouble(1 - ttlJitter, 1 + ttlJitter);
    CacheEntry<V> entry =
        new CacheEntry<>(
            value,
            scheduler,
            currentAtNanos == null ? startNanos : currentAtNanos.applyAsLong(value),
            scheduler.nanoTime() + (long) (factor * (double) ttlNanos.applyAsLong(value)));
    if (floors.mayStore(key, entry.currentAtNanos())) {
      floors.recordValue(key, entry.currentAtNanos());
      stores.put(key, entry);
      if (!floors.mayStore(key, entry.currentAtNanos())) {
        // Another thread's invalidation or later value may have reached the store before this one.
        stores.invalidate(key);
      }
      // A refresh has no caller that would record it.
      floors.recordLoad(key, entry.currentAtNanos());
    }
    return entry;
  }
}
