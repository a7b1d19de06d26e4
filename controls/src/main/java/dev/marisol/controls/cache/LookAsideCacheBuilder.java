package dev.marisol.controls.cache;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.Scheduler;
import dev.marisol.controls.admission.QueueDelayLimit;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Configures a {@link LookAsideCache}. Only {@link #ttl(Duration)} and {@link #maxStaleness} are
 * required. Not thread-safe.
 *
 * @param <K> the key type
 * @param <V> the value type
 */
public final class LookAsideCacheBuilder<K, V> {
  private static final Duration MAX_DURATION = Duration.ofDays(3650);
  private static final int DEFAULT_EXPECTED_KEY_COUNT = 32_768;

  final CacheLoader<K, V> loader;
  @Nullable ToLongFunction<? super V> ttlNanos;
  @Nullable ToLongFunction<? super V> currentAtNanos;
  Predicate<? super Throwable> isTransient = TransientFailures::isTransient;
  double ttlJitter = 0.15;
  boolean isPaced = true;
  @Nullable Function<? super K, ? extends BacklogSource> backlogs;
  @Nullable QueueDelayLimit queueDelayLimit;
  Scheduler scheduler = Scheduler.SYSTEM;
  RandomGenerator random = () -> ThreadLocalRandom.current().nextLong();
  Consumer<CacheEvent> listener = event -> {};

  private final CacheStore<K, V> store;
  private @Nullable CacheStore<K, V> fallback;
  private @Nullable CacheStore<K, V> near;
  private NearCacheMode nearCacheMode = NearCacheMode.READ_FIRST;
  private long maxStalenessNanos;
  private int maxTrackedKeyCount =
      (int) Math.min(Integer.MAX_VALUE, Runtime.getRuntime().maxMemory() / 2048);
  private Expiry expiry = Expiry.DEFERRED;
  private boolean isCoalescing = true;
  private Supplier<@Nullable PopularityEstimator> popularity =
      () -> new PopularityEstimator(DEFAULT_EXPECTED_KEY_COUNT);
  private OptionalLong loadTimeoutNanos = OptionalLong.empty();
  private OptionalLong storeTimeoutNanos = OptionalLong.of(MILLISECONDS.toNanos(100));

  LookAsideCacheBuilder(CacheStore<K, V> store, CacheLoader<K, V> loader) {
    this.store = requireNonNull(store, "store");
    this.loader = requireNonNull(loader, "loader");
  }

  /** Sets how long after its load an entry is due to be loaded again. */
  public LookAsideCacheBuilder<K, V> ttl(Duration ttl) {
    long nanos = toNanos("ttl", ttl);
    return ttlNanos(value -> nanos);
  }

  /** Takes the TTL from each loaded value, in place of {@link #ttl(Duration)}. */
  public LookAsideCacheBuilder<K, V> ttlNanos(ToLongFunction<? super V> ttlNanos) {
    this.ttlNanos = requireNonNull(ttlNanos, "ttlNanos");
    return this;
  }

  /** Sets the share, in [0, 1), by which each TTL varies either way. The default is 0.15. */
  public LookAsideCacheBuilder<K, V> ttlJitter(double ttlJitter) {
    if (!(ttlJitter >= 0 && ttlJitter < 1)) {
      throw new IllegalArgumentException("ttlJitter must be in [0, 1), got " + ttlJitter);
    }
    this.ttlJitter = ttlJitter;
    return this;
  }

  /**
   * Sets the age that no returned value exceeds. Unless the store proves entries current by other
   * means, only the time between the TTL and this bound is available to bridge an overload.
   */
  public LookAsideCacheBuilder<K, V> maxStaleness(Duration maxStaleness) {
    this.maxStalenessNanos = toNanos("maxStaleness", maxStaleness);
    return this;
  }

  /**
   * Takes from each loaded value the time, on the cache's clock, at which it was current, for a
   * source that reports it, such as a lagging replica. The default is the start of its load. A read
   * fails with {@link StaleValueException} if its value predates an earlier invalidation or value,
   * unless an expired entry may be served.
   */
  public LookAsideCacheBuilder<K, V> currentAtNanos(ToLongFunction<? super V> currentAtNanos) {
    this.currentAtNanos = requireNonNull(currentAtNanos, "currentAtNanos");
    return this;
  }

  /**
   * Sets which of the loader's exceptions leave an expired entry in use, besides sheds, timeouts
   * and connection failures. Any other exception removes the entry, since its row may be deleted.
   *
   * <p>These always count as transient: a shed, a timeout, a cancellation, a rejected task, a
   * socket error, a closed JDBC connection, a transient or recoverable {@code SQLException},
   * SQLSTATE 55P03 or class 08, 40, 53 or 57, an I/O error or 429, 502, 503 or 504 from Spring's
   * HTTP clients, and gRPC's {@code CANCELLED}, {@code DEADLINE_EXCEEDED}, {@code
   * RESOURCE_EXHAUSTED} or {@code UNAVAILABLE}.
   */
  public LookAsideCacheBuilder<K, V> staleOn(Predicate<? super Throwable> isTransient) {
    requireNonNull(isTransient, "isTransient");
    this.isTransient =
        failure -> TransientFailures.isTransient(failure) || isTransient.test(failure);
    return this;
  }

  /** Sets the treatment of expired entries. The default is {@link Expiry#DEFERRED}. */
  public LookAsideCacheBuilder<K, V> expiry(Expiry expiry) {
    this.expiry = requireNonNull(expiry, "expiry");
    return this;
  }

  /** Sets an in-process store for the entries that the main store cannot take while it is away. */
  public LookAsideCacheBuilder<K, V> fallback(CacheStore<K, V> fallback) {
    this.fallback = requireNonNull(fallback, "fallback");
    return this;
  }

  /**
   * Sets a small in-process store for copies. It should admit and evict by frequency, so that the
   * most requested keys survive the loss of the main store.
   */
  public LookAsideCacheBuilder<K, V> nearCache(CacheStore<K, V> near) {
    this.near = requireNonNull(near, "near");
    return this;
  }

  /** Sets when the near cache answers. The default is {@link NearCacheMode#READ_FIRST}. */
  public LookAsideCacheBuilder<K, V> nearCacheMode(NearCacheMode mode) {
    this.nearCacheMode = requireNonNull(mode, "mode");
    return this;
  }

  /** Sets whether concurrent reads of a key share one lookup. The default is true. */
  public LookAsideCacheBuilder<K, V> coalescing(boolean isCoalescing) {
    this.isCoalescing = isCoalescing;
    return this;
  }

  /**
   * Sets the timeout of a shared lookup and of a refresh, which should be the longest of the
   * callers' timeouts. The default is 10 s, or the first caller's timeout if that is longer.
   */
  public LookAsideCacheBuilder<K, V> loadTimeout(Duration loadTimeout) {
    this.loadTimeoutNanos = OptionalLong.of(toNanos("loadTimeout", loadTimeout));
    return this;
  }

  /**
   * Sets how long the main store may take before a lookup goes on without it. After three failures
   * in a row it is bypassed until it answers a probe. The default is 100 ms.
   */
  public LookAsideCacheBuilder<K, V> storeTimeout(Duration storeTimeout) {
    this.storeTimeoutNanos = OptionalLong.of(toNanos("storeTimeout", storeTimeout));
    return this;
  }

  /** Leaves failure detection to a main store that reports {@link CacheLookup.Unavailable}. */
  public LookAsideCacheBuilder<K, V> withoutStoreTimeout() {
    this.storeTimeoutNanos = OptionalLong.empty();
    return this;
  }

  /** Sets whether loads are withheld while their source has a backlog. The default is true. */
  public LookAsideCacheBuilder<K, V> pacing(boolean isPaced) {
    this.isPaced = isPaced;
    return this;
  }

  /** Sets the backlog of each key's source. The default is one {@link MeasuredBacklog} for all. */
  public LookAsideCacheBuilder<K, V> backlog(
      Function<? super K, ? extends BacklogSource> backlogs) {
    this.backlogs = requireNonNull(backlogs, "backlogs");
    return this;
  }

  /**
   * Sets how much backlog a load may join. The default is {@link QueueDelayLimit#DEFAULT}, in
   * proportion higher for a caller whose timeout exceeds 1 s.
   */
  public LookAsideCacheBuilder<K, V> queueDelayLimit(QueueDelayLimit queueDelayLimit) {
    this.queueDelayLimit = requireNonNull(queueDelayLimit, "queueDelayLimit");
    return this;
  }

  /**
   * Sets the estimator that ranks loads by their key's popularity, or null to keep the callers'
   * priorities. The default is sized for 32,768 keys.
   */
  public LookAsideCacheBuilder<K, V> popularity(@Nullable PopularityEstimator estimator) {
    this.popularity = () -> estimator;
    return this;
  }

  /** Sets the receiver of events, for metrics. It must neither block nor throw. */
  public LookAsideCacheBuilder<K, V> listener(Consumer<CacheEvent> listener) {
    this.listener = requireNonNull(listener, "listener");
    return this;
  }

  /** Sets the clock and the timers. The default is {@link Scheduler#SYSTEM}. */
  public LookAsideCacheBuilder<K, V> scheduler(Scheduler scheduler) {
    this.scheduler = requireNonNull(scheduler, "scheduler");
    return this;
  }

  /** Sets the source of jitter. The default is {@link ThreadLocalRandom}. */
  public LookAsideCacheBuilder<K, V> random(RandomGenerator random) {
    this.random = requireNonNull(random, "random");
    return this;
  }

  /**
   * Sets for how many keys the cache remembers the date of the latest value, and for how many that
   * of an invalidation. Each takes about 70 bytes and the key, and a value of a {@link
   * KeyValueCacheStore} three times that. If over half as many are read within {@code
   * maxStaleness}, the least recently read are loaded again, since an older entry could not be told
   * from a newer one. The default is one key for each 2 KiB of the maximum heap size.
   */
  public LookAsideCacheBuilder<K, V> maxTrackedKeyCount(int maxTrackedKeyCount) {
    if (maxTrackedKeyCount < 2) {
      throw new IllegalArgumentException(
          "maxTrackedKeyCount must be at least 2, got " + maxTrackedKeyCount);
    }
    this.maxTrackedKeyCount = maxTrackedKeyCount;
    return this;
  }

  /**
   * Creates the cache.
   *
   * @throws IllegalStateException if {@code ttl} or {@code maxStaleness} is not set
   */
  public LookAsideCache<K, V> build() {
    if (ttlNanos == null || maxStalenessNanos == 0) {
      throw new IllegalStateException(
          (maxStalenessNanos == 0 ? "maxStaleness" : "ttl") + " must be set");
    }
    FreshnessFloors<K> floors =
        new FreshnessFloors<>(
            scheduler, maxStalenessNanos, maxTrackedKeyCount, !store.followsChanges());
    StalenessBound<K> bound = new StalenessBound<>(maxStalenessNanos, floors);
    // From the innermost store outward.
    CacheStore<K, V> stores =
        store instanceof KeyValueCacheStore<K, V> shared
            ? new ReloadKeepingStore<>(shared, bound, maxTrackedKeyCount)
            : store;
    if (storeTimeoutNanos.isPresent()) {
      stores = new TimeoutCacheStore<>(stores, storeTimeoutNanos.getAsLong(), scheduler, listener);
    }
    if (fallback != null) {
      stores = new FailoverCacheStore<>(stores, fallback, bound);
    }
    CacheStores<K, V> allStores = new CacheStores<>(stores, near, nearCacheMode, bound);
    LoadContexts contexts =
        new LoadContexts(
            loadTimeoutNanos.orElse(SECONDS.toNanos(10)), loadTimeoutNanos.isEmpty(), scheduler);
    return new LookAsideCache<>(
        new CacheRead.Shared<>(
            allStores,
            new CacheFiller<>(this, allStores, floors, contexts),
            bound,
            expiry,
            contexts,
            new LoadRanker(),
            scheduler,
            listener),
        popularity.get(),
        isCoalescing);
  }

  private static long toNanos(String name, Duration duration) {
    if (duration.isNegative() || duration.isZero() || duration.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException(
          name
              + " must be positive and at most "
              + MAX_DURATION.toDays()
              + " days, got "
              + duration);
    }
    return duration.toNanos();
  }
}
