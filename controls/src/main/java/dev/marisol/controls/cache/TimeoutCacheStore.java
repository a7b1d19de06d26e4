package dev.marisol.controls.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Turns the failures and the silence of a store into {@link CacheLookup.Unavailable}. After several
 * in a row the store is bypassed, except for one lookup per timeout, until it answers again.
 */
final class TimeoutCacheStore<K, V> implements CacheStore<K, V> {
  private static final int MAX_CONSECUTIVE_FAILURES = 3;

  private final CacheStore<K, V> store;
  private final long timeoutNanos;
  private final Scheduler scheduler;
  private final Consumer<CacheEvent> listener;
  private final AtomicInteger failureCount = new AtomicInteger();
  private final AtomicLong probeDueNanos = new AtomicLong();

  TimeoutCacheStore(
      CacheStore<K, V> store,
      long timeoutNanos,
      Scheduler scheduler,
      Consumer<CacheEvent> listener) {
    this.store = store;
    this.timeoutNanos = timeoutNanos;
    this.scheduler = scheduler;
    this.listener = listener;
  }

  @Override
  public CompletionStage<CacheLookup<V>> get(K key, RequestContext context) {
    if (isBypassed() && !tryAcquireProbe()) {
      return completedFuture(new CacheLookup.Unavailable<>());
    }
    CompletableFuture<CacheLookup<V>> reply = new CompletableFuture<>();
    Stages.subscribe(
        Stages.start(() -> store.get(key, context)), reply::complete, reply::completeExceptionally);
    Stages.runIfIncomplete(
        reply,
        scheduler,
        timeoutNanos,
        () ->
            reply.completeExceptionally(
                new TimeoutException(
                    "no reply within storeTimeout=" + Duration.ofNanos(timeoutNanos))));
    return reply.handle(
        (lookup, failure) -> {
          if (failure != null) {
            recordFailure(failure);
            return new CacheLookup.Unavailable<>();
          }
          if (failureCount.get() != 0) {
            failureCount.set(0);
          }
          return lookup;
        });
  }

  @Override
  public void put(K key, CacheEntry<V> entry) {
    try {
      if (!isBypassed()) {
        store.put(key, entry);
      }
    } catch (RuntimeException failure) {
      recordFailure(failure);
    }
  }

  /** Is tried even during a bypass, since other processes may still reach the store. */
  @Override
  public void invalidate(K key) {
    try {
      store.invalidate(key);
    } catch (RuntimeException failure) {
      recordFailure(failure);
    }
  }

  @Override
  public boolean isAvailable(K key) {
    return failureCount.get() == 0 && store.isAvailable(key);
  }

  private boolean isBypassed() {
    return failureCount.get() >= MAX_CONSECUTIVE_FAILURES;
  }

  private boolean tryAcquireProbe() {
    long nowNanos = scheduler.nanoTime();
    long dueNanos = probeDueNanos.get();
    return nowNanos - dueNanos >= 0
        && probeDueNanos.compareAndSet(dueNanos, nowNanos + timeoutNanos);
  }

  private void recordFailure(Throwable failure) {
    listener.accept(CacheEvent.STORE_FAILED);
    int previousCount =
        failureCount.getAndUpdate(count -> Math.min(count + 1, MAX_CONSECUTIVE_FAILURES));
    if (previousCount == MAX_CONSECUTIVE_FAILURES - 1) {
      probeDueNanos.set(scheduler.nanoTime() + timeoutNanos);
      System.getLogger(LookAsideCache.class.getName())
          .log(System.Logger.Level.WARNING, "bypassing the cache store until it answers", failure);
    }
  }
}
