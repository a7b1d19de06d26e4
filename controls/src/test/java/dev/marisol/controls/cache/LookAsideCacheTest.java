package dev.marisol.controls.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.ConcurrencyLimit;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.WorkerGate;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.http.HttpTimeoutException;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NoSuchElementException;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LookAsideCacheTest {
  private static final Duration TTL = Duration.ofSeconds(10);
  private static final Duration MAX_STALENESS = Duration.ofSeconds(30);

  private record Load(
      String key, RequestContext context, long startNanos, CompletableFuture<String> value) {}

  private final ManualClock clock = new ManualClock();
  private final FakeCacheStore store = new FakeCacheStore();
  private final FakeCacheStore local = new FakeCacheStore();
  private final ReportedBacklog backlog = new ReportedBacklog(clock);
  private final List<Load> loads = new ArrayList<>();
  private final List<CacheEvent> events = new ArrayList<>();
  private final LookAsideCacheBuilder<String, String> builder =
      LookAsideCache.builder(store, this::startLoad)
          .ttl(TTL)
          .ttlJitter(0)
          .maxStaleness(MAX_STALENESS)
          .backlog(key -> backlog)
          .scheduler(clock)
          .random(new SplittableRandom(1))
          .listener(events::add);
  private LookAsideCache<String, String> cache;

  @Test
  void concurrentMissesShareOneLoadAndLaterReadsHit() {
    List<CompletableFuture<String>> reads = List.of(readKey("a"), readKey("a"));
    loads.get(0).value().complete("1");

    assertThat(reads).allSatisfy(read -> assertThat(read).isCompletedWithValue("1"));
    assertThat(readKey("a")).isCompletedWithValue("1");
    assertThat(loads).hasSize(1);
    assertThat(events)
        .containsExactly(CacheEvent.MISS, CacheEvent.COALESCED, CacheEvent.MISS, CacheEvent.HIT);
  }

  @Test
  void sharedLoadInheritsNeitherDeadlineNorPriorityOfItsFirstCaller() {
    builder.popularity(null);
    RequestContext first =
        new RequestContext(clock.createDeadline(Duration.ofMillis(50)), Priority.BACKGROUND, true);
    getCache().getAsync("a", first).cancel(true);
    CompletableFuture<String> second = readKey("a");
    clock.advance(Duration.ofSeconds(9));

    RequestContext context = loads.get(0).context();
    assertThat(context.deadline().isExpired()).isFalse();
    assertThat(context.priority()).isEqualTo(Priority.NORMAL);
    assertThat(context.isRetry()).isTrue();
    loads.get(0).value().complete("1");
    assertThat(second).isCompletedWithValue("1");
  }

  @Test
  void continuationOfAJoinedReadRunsInItsOwnContext() {
    var unusedFirst = readKey("a");
    RequestContext context = RequestContext.DEFAULT.asRetry();
    CompletableFuture<RequestContext> seenContext;
    try (RequestContext.Scope unused = context.attach()) {
      seenContext =
          getCache().getAsync("a", context).thenApply(entry -> RequestContext.getCurrent());
    }

    loads.get(0).context().runTask(() -> loads.get(0).value().complete("1"));

    assertThat(seenContext).isCompletedWithValue(context);
  }

  @Test
  void blockingLoaderSeesTheContextOfTheLoad() {
    LookAsideCache<String, String> blocking =
        LookAsideCache.builder(
                store,
                CacheLoader.blocking(
                    RequestContext.wrapExecutor(Runnable::run),
                    key -> "" + RequestContext.getCurrent().deadline().getTimeoutNanos()))
            .ttl(TTL)
            .maxStaleness(MAX_STALENESS)
            .scheduler(clock)
            .build();

    RequestContext.DEFAULT
        .withDeadline(clock.createDeadline(Duration.ofMillis(50)))
        .runTask(() -> assertThat(blocking.get("a")).isEqualTo("10000000000"));
  }

  @Test
  void loadThatHangsReleasesItsKeyAndIsStoredIfItEnds() {
    CompletableFuture<String> read = readKey("a");
    clock.advance(Duration.ofSeconds(10));

    assertThatThrownBy(() -> read.getNow(null)).hasCauseInstanceOf(ShedException.class);
    loads.get(0).value().complete("1");
    assertThat(readKey("a")).isCompletedWithValue("1");
  }

  @Test
  void refusesAnAbsenceOlderThanTheBound() {
    builder.maxStaleness(Duration.ofSeconds(1));
    CompletableFuture<String> read = readKey("a");
    clock.advance(Duration.ofMillis(1001));
    loads.get(0).value().complete(null);

    assertThatThrownBy(() -> read.getNow(null)).hasCauseInstanceOf(StaleValueException.class);
  }

  @Test
  void readerDoesNotKeepAnAdaptiveGateFromItsLoader() throws InterruptedException {
    WorkerGate gate =
        WorkerGate.builder().limit(new ConcurrencyLimit(1, 1, 10)).scheduler(clock).build();
    LookAsideCache<String, String> gated =
        LookAsideCache.builder(
                store,
                CacheLoader.blocking(
                    task -> new Thread(task).start(), key -> gate.runCall(() -> "1")))
            .ttl(TTL)
            .maxStaleness(MAX_STALENESS)
            .build();

    assertThat(gate.<String, RuntimeException>runCall(() -> gated.get("a"))).isEqualTo("1");
    assertThat(
            gate.<String, RuntimeException>runCall(
                () -> gated.getAsync("b", RequestContext.DEFAULT).join().value()))
        .isEqualTo("1");
  }

  @Test
  void queuedLoadSupersedesAValueThatWasReadDuringItsWait() {
    List<Runnable> tasks = new ArrayList<>();
    cache =
        LookAsideCache.builder(store, CacheLoader.blocking(tasks::add, key -> "new"))
            .ttl(TTL)
            .maxStaleness(MAX_STALENESS)
            .scheduler(clock)
            .build();
    CompletableFuture<String> first = readKey("a");
    clock.advance(Duration.ofMillis(100));
    CacheEntry<String> otherInstanceEntry = createEntry("old", 0, TTL.toNanos());
    clock.advance(Duration.ofMillis(100));
    tasks.remove(0).run();
    store.put("a", otherInstanceEntry);

    CompletableFuture<String> second = readKey("a");
    tasks.forEach(Runnable::run);

    assertThat(List.of(first, second)).extracting(CompletableFuture::join).containsOnly("new");
  }

  @Test
  void hungLoadsWithoutCoalescingStopCountingAsABacklog() {
    MeasuredBacklog measured = new MeasuredBacklog(clock);
    builder.coalescing(false).backlog(key -> measured);
    for (int index = 0; index < 40; index++) {
      var unused = readKey("key" + index);
      if (index < 4) {
        clock.advance(Duration.ofMillis(5));
        loads.get(index).value().complete("1");
      }
    }
    clock.advance(Duration.ofSeconds(11));

    assertThat(readKey("a")).isNotDone();
    assertThat(loads).hasSize(41);
  }

  @Test
  void refusesALoadedValueOlderThanTheBound() {
    builder.maxStaleness(Duration.ofSeconds(1));
    CompletableFuture<String> read = readKey("a");
    clock.advance(Duration.ofMillis(1001));
    loads.get(0).value().complete("1");

    assertThatThrownBy(() -> read.getNow(null)).hasCauseInstanceOf(StaleValueException.class);
  }

  @Test
  void servesAnExpiredEntryWithoutALoadOnlyWhileTheSourceIsBusyAndTheBoundHolds() {
    putExpiredEntry();
    backlog.recordBacklog(SECONDS.toNanos(60));

    assertThat(readKey("a")).isCompletedWithValue("old");
    clock.advance(MAX_STALENESS.minus(TTL).plusNanos(1));
    assertThatThrownBy(() -> getCache().get("a")).isInstanceOf(ShedException.class);
    assertThat(loads).isEmpty();
  }

  @Test
  void waitsBrieflyForARefreshWhichThenContinuesAlone() {
    putExpiredEntry();
    CompletableFuture<String> read = readKey("a");
    assertThat(read).isNotDone();
    clock.advance(Duration.ofMillis(100));

    assertThat(read).isCompletedWithValue("old");
    assertThat(readKey("a")).isCompletedWithValue("old");
    assertThat(loads)
        .extracting(load -> load.context().priority())
        .containsExactly(Priority.BACKGROUND);
    loads.get(0).value().complete("new");
    assertThat(readKey("a")).isCompletedWithValue("new");
  }

  @Test
  void staleWhileRevalidateAnswersAtOnceAndRepeatsAFailedRefresh() {
    builder.expiry(Expiry.STALE_WHILE_REVALIDATE);
    putExpiredEntry();

    assertThat(readKey("a")).isCompletedWithValue("old");
    assertThat(readKey("a")).isCompletedWithValue("old");
    loads.get(0).value().completeExceptionally(new SocketTimeoutException());
    assertThat(readKey("a")).isCompletedWithValue("old");
    assertThat(loads).hasSize(2);
  }

  @Test
  void strictExpiryPassesTheLoadersFailureOn() {
    builder.expiry(Expiry.STRICT);
    putExpiredEntry();
    CompletableFuture<String> read = readKey("a");
    loads.get(0).value().completeExceptionally(new IOException());

    assertThatThrownBy(() -> read.getNow(null)).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void scarceLoadsGoToPopularKeysAndCriticalCallers() {
    PopularityEstimator popularity = new PopularityEstimator(1000);
    IntStream.range(0, 5000).forEach(index -> popularity.recordRequest("popular".hashCode()));
    builder.popularity(popularity);
    backlog.recordBacklog(
        (long)
            QueueDelayLimit.DEFAULT.getLimitNanos(
                Priority.NORMAL, clock.createDeadline(Duration.ofSeconds(10)), 0));

    assertThat(readKey("popular")).isNotDone();
    assertThat(readKey("rare")).isCompletedExceptionally();
    assertThat(
            getCache().getAsync("urgent", RequestContext.DEFAULT.withPriority(Priority.CRITICAL)))
        .isNotDone();
    assertThat(loads).extracting(Load::key).containsExactly("popular", "urgent");
  }

  @Test
  void spreadsTtlsAroundTheConfiguredOne() {
    builder.ttlJitter(0.15);
    LongSummaryStatistics ttls = new LongSummaryStatistics();
    for (int index = 0; index < 500; index++) {
      assertThat(readKey("key" + index)).isNotDone();
      loads.get(index).value().complete("1");
      ttls.accept(NANOSECONDS.toMillis(store.findEntry("key" + index).ttlNanos()));
    }

    assertThat(ttls.getMin()).isBetween(8_500L, 8_600L);
    assertThat(ttls.getMax()).isBetween(11_400L, 11_500L);
  }

  @Test
  void bypassesASilentStoreUntilItAnswers() {
    builder.fallback(local);
    store.override = CompletableFuture::new;
    List<CompletableFuture<String>> reads = List.of(readKey("a"), readKey("b"), readKey("c"));
    clock.advance(Duration.ofMillis(100));
    loads.forEach(load -> load.value().complete("1"));

    assertThat(reads).allSatisfy(read -> assertThat(read).isCompletedWithValue("1"));
    assertThat(readKey("a")).isCompletedWithValue("1");
    assertThat(store.getCount).isEqualTo(3);

    store.override = null;
    clock.advance(Duration.ofMillis(100));
    backlog.recordBacklog(SECONDS.toNanos(1));
    assertThat(readKey("a")).isCompletedWithValue("1");
    assertThat(store.getCount).isEqualTo(4);
    assertThat(loads).hasSize(3);
  }

  @Test
  void readThatTheSourceRefusesWaitsForAPausedStore() {
    CompletableFuture<CacheLookup<String>> retry = new CompletableFuture<>();
    store.override = () -> completedFuture(new CacheLookup.Unavailable<>(() -> retry));
    CompletableFuture<String> read = readKey("a");
    loads.get(0).value().completeExceptionally(new IOException());

    assertThat(loads.get(0).context().priority()).isEqualTo(Priority.BACKGROUND);
    retry.complete(CacheLookup.of(createEntry("1", 0, 1)));
    assertThat(read).isCompletedWithValue("1");
  }

  @Test
  void nearCacheKeepsTheExpiryOfTheOriginalAndOutlivesTheMainStore() {
    builder.nearCache(local);
    store.put("a", createEntry("old", 5, TTL.toNanos()));
    assertThat(readKey("a")).isCompletedWithValue("old");
    assertThat(local.findEntry("a")).isEqualTo(store.findEntry("a"));
    store.clear();

    assertThat(readKey("a")).isCompletedWithValue("old");
    assertThat(store.getCount).isEqualTo(1);
    clock.advance(TTL);
    CompletableFuture<String> read = readKey("a");
    loads.get(0).value().completeExceptionally(new SocketTimeoutException());
    assertThat(read).isCompletedWithValue("old");
  }

  @Test
  void backupAnswersForAnEvictedKeyOnlyWhileTheSourceIsBusy() {
    builder.nearCache(local).nearCacheMode(NearCacheMode.BACKUP);
    local.put("a", createEntry("1", 5, TTL.toNanos()));
    backlog.recordBacklog(SECONDS.toNanos(1));

    assertThat(readKey("a")).isCompletedWithValue("1");
    assertThat(store.getCount).isEqualTo(1);
    clock.advance(Duration.ofSeconds(1));
    assertThat(readKey("a")).isNotDone();
    assertThat(loads).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("listAbsences")
  void deletedRowEndsItsExpiredEntry(Consumer<CompletableFuture<String>> answer) {
    builder.nearCache(local);
    putExpiredEntry();

    CompletableFuture<String> read = readKey("a");
    answer.accept(loads.get(0).value());

    assertThat(read).isCompletedExceptionally();
    assertThat(events).containsExactly(CacheEvent.MISS);
    assertThat(store.findEntry("a")).isNull();
    assertThat(local.findEntry("a")).isNull();
  }

  static List<Consumer<CompletableFuture<String>>> listAbsences() {
    return List.of(
        load -> load.complete(null),
        load -> load.completeExceptionally(new NoSuchElementException()));
  }

  @ParameterizedTest
  @MethodSource("listUnknownFailures")
  void unknownFailureEndsTheExpiredEntry(Exception failure) {
    builder.nearCache(local);
    putExpiredEntry();

    CompletableFuture<String> read = readKey("a");
    loads.get(0).value().completeExceptionally(failure);

    assertThatThrownBy(() -> read.getNow("pending")).cause().isSameAs(failure);
    assertThat(events).containsExactly(CacheEvent.REFRESH_FAILED, CacheEvent.MISS);
    assertThat(store.findEntry("a")).isNull();
    assertThat(local.findEntry("a")).isNull();
  }

  static List<Exception> listUnknownFailures() {
    return List.of(
        new IllegalStateException("expected 1 row, got 0"),
        new IOException(),
        new FileNotFoundException(),
        new SQLException("no data", "02000"),
        new SQLException("no SQLSTATE"));
  }

  static List<Exception> listTransientFailures() {
    return List.of(
        new ShedException(ShedReason.QUEUE_FULL),
        new IllegalStateException(new SQLTransientConnectionException()),
        new SQLException("statement timeout", "57014"),
        new SocketTimeoutException(),
        new HttpTimeoutException("request timed out"),
        new SQLException("lock timeout", "55P03"),
        new SQLException("deadlock", "40P01"),
        new IllegalStateException("rollback failed", new SQLException("Connection is closed")),
        new CancellationException(),
        new EOFException());
  }

  @ParameterizedTest
  @MethodSource("listTransientFailures")
  void transientFailureIsReportedAndKeepsTheExpiredEntry(Exception failure) {
    builder.staleOn(EOFException.class::isInstance);
    putExpiredEntry();

    CompletableFuture<String> read = readKey("a");
    loads.get(0).value().completeExceptionally(failure);

    assertThat(read).isCompletedWithValue("old");
    assertThat(events).containsOnlyOnce(CacheEvent.REFRESH_FAILED);
  }

  @Test
  void fallbackNeverRestoresAKeyThatTheMainStoreLacks() {
    builder.fallback(local);
    local.put("a", createEntry("old", 5, TTL.toNanos()));

    CompletableFuture<String> read = readKey("a");
    assertThat(store.findEntry("a")).isNull();
    loads.get(0).value().complete("new");

    assertThat(read).isCompletedWithValue("new");
  }

  @Test
  void invalidationWinsAgainstALoadInTheSameTickOfTheClock() {
    CompletableFuture<String> earlier = readKey("a");
    getCache().invalidate("a");
    CompletableFuture<String> later = readKey("a");
    loads.get(1).value().complete("new");
    loads.get(0).value().complete("old");

    assertThat(earlier).isCompletedWithValue("old");
    assertThat(later).isCompletedWithValue("new");
    assertThat(readKey("a")).isCompletedWithValue("new");
  }

  /** Each value is the time up to which the replica had applied changes. */
  @Test
  void laggingReplicaDoesNotUndoAnInvalidation() {
    builder.currentAtNanos(Long::parseLong);
    String oldValue = Long.toString(clock.nanoTime());
    clock.advance(Duration.ofSeconds(1));
    CompletableFuture<String> earlier = readKey("a");
    getCache().invalidate("a");
    clock.advance(Duration.ofSeconds(1));
    List<CompletableFuture<String>> later = List.of(readKey("a"), readKey("a"));
    loads.forEach(load -> load.value().complete(oldValue));

    assertThat(earlier).isCompletedWithValue(oldValue);
    assertThat(later)
        .allSatisfy(
            read -> assertThatThrownBy(read::join).hasCauseInstanceOf(StaleValueException.class));

    String newValue = Long.toString(clock.nanoTime());
    CompletableFuture<String> caughtUp = readKey("a");
    loads.get(2).value().complete(newValue);
    assertThat(caughtUp).isCompletedWithValue(newValue);
  }

  @Test
  void laggingReplicaDoesNotReplaceALaterValueOfAnExpiredEntry() {
    String laterValue = readFromReplica(0).join();
    clock.advance(TTL);

    assertThat(readFromReplica(TTL.toSeconds() + 1)).isCompletedWithValue(laterValue);
  }

  @Test
  void laggingReplicaFailsAMissInsteadOfGoingBack() {
    readFromReplica(0).join();
    store.invalidate("a");

    assertThatThrownBy(readFromReplica(1)::join).hasCauseInstanceOf(StaleValueException.class);
    assertThat(readFromReplica(0)).isCompleted();
  }

  private CompletableFuture<String> readFromReplica(long lagSeconds) {
    builder.currentAtNanos(Long::parseLong);
    CompletableFuture<String> read = readKey("a");
    String value = Long.toString(clock.nanoTime() - SECONDS.toNanos(lagSeconds));
    loads.get(loads.size() - 1).value().complete(value);
    return read;
  }

  @Test
  void invalidationThatTheStoreMissedOutlastsAnyNumberOfOthers() {
    store.put("a", createEntry("old", 5, TTL.toNanos()));
    store.override = CompletableFuture::new;
    builder.maxTrackedKeyCount(1000);
    getCache().invalidate("a");
    store.override = null;

    IntStream.range(0, 4000).forEach(index -> getCache().invalidate("key" + index));

    assertThat(readKey("a")).isNotDone();
  }

  @Test
  void invalidationThatTheStoreMissedOutlastsManyOthersAtTheDefaultLimit() {
    store.put("a", createEntry("old", 5, TTL.toNanos()));
    store.override = CompletableFuture::new;
    getCache().invalidate("a");
    store.override = null;

    IntStream.range(0, 400_000).forEach(index -> getCache().invalidate("key" + index));

    assertThat(readKey("a")).isNotDone();
  }

  @Test
  void sharedLoadLastsAsLongAsItsFirstCallerWaitsByDefault() {
    CompletableFuture<CacheEntry<String>> read =
        getCache()
            .getAsync(
                "a",
                RequestContext.DEFAULT.withDeadline(clock.createDeadline(Duration.ofSeconds(30))));
    clock.advance(Duration.ofSeconds(25));
    loads.get(0).value().complete("1");

    assertThat(read).isCompleted();
  }

  @Test
  @Timeout(10)
  void blockingReadWithoutADeadlineEndsAtTheLoadTimeout() {
    builder.coalescing(false).loadTimeout(Duration.ofMillis(20));

    assertThatThrownBy(() -> getCache().get("a")).isInstanceOf(ShedException.class);
  }

  @Test
  void keysWithTheSameHashCodeDoNotReloadEachOther() {
    store.put("Aa", createEntry("1", SECONDS.toNanos(2), TTL.toNanos()));
    store.put("BB", createEntry("2", 0, TTL.toNanos()));

    assertThat(readKey("BB")).isCompletedWithValue("2");
    assertThat(readKey("Aa")).isCompletedWithValue("1");
  }

  @Test
  void namesTheInvalidSetting() {
    assertThatThrownBy(() -> builder.ttl(Duration.ZERO)).hasMessageContainingAll("ttl", "PT0S");
    assertThatThrownBy(() -> builder.ttlJitter(Double.NaN)).hasMessageContaining("ttlJitter");
    assertThatThrownBy(() -> LookAsideCache.builder(store, this::startLoad).ttl(TTL).build())
        .hasMessage("maxStaleness must be set");
  }

  /** Each value is the time at which its load started. */
  @RepeatedTest(60)
  void everyReadEndsAndNoAgeIsUnderstatedUnderRandomFailures(RepetitionInfo repetition) {
    SplittableRandom random = new SplittableRandom(repetition.getCurrentRepetition());
    FakeCacheStore near = new FakeCacheStore();
    builder
        .fallback(local)
        .nearCache(near)
        .nearCacheMode(random.nextBoolean() ? NearCacheMode.READ_FIRST : NearCacheMode.BACKUP)
        .ttl(Duration.ofMillis(300))
        .maxStaleness(Duration.ofSeconds(1))
        .expiry(List.of(Expiry.values()).get(random.nextInt(3)));
    List<CompletableFuture<Boolean>> checks = new ArrayList<>();
    for (int step = 0; step < 1000; step++) {
      int action = random.nextInt(50);
      if (action < 20) {
        checks.add(
            getCache()
                .getAsync("key" + random.nextInt(2), RequestContext.DEFAULT)
                .handle(
                    (entry, failure) ->
                        entry == null
                            ? failure instanceof ShedException || failure instanceof IOException
                            : entry.ageNanos() == clock.nanoTime() - Long.parseLong(entry.value())
                                && entry.ageNanos() <= SECONDS.toNanos(1)));
      } else if (action < 30 && !loads.isEmpty()) {
        Load load = loads.remove(random.nextInt(loads.size()));
        if (action < 27) {
          load.value().complete("" + load.startNanos());
        } else {
          load.value().completeExceptionally(new IOException());
        }
      } else if (action == 30) {
        store.override = random.nextInt(3) == 0 ? CompletableFuture::new : null;
      } else if (action == 31) {
        (random.nextBoolean() ? store : near).clear();
      } else if (action == 32) {
        backlog.recordBacklog(random.nextLong(SECONDS.toNanos(2)));
      } else {
        clock.advance(Duration.ofMillis(random.nextInt(150)));
      }
    }
    clock.advance(Duration.ofSeconds(11));

    assertThat(checks).allSatisfy(check -> assertThat(check).isCompletedWithValue(true));
  }

  private CacheEntry<String> createEntry(String value, long ageNanos, long ttlNanos) {
    return new CacheEntry<>(value, clock, clock.nanoTime() - ageNanos, clock.nanoTime() + ttlNanos);
  }

  private void putExpiredEntry() {
    store.put("a", createEntry("old", TTL.toNanos(), 0));
  }

  private CompletableFuture<String> readKey(String key) {
    return getCache().getAsync(key, RequestContext.DEFAULT).thenApply(CacheEntry::value);
  }

  private LookAsideCache<String, String> getCache() {
    if (cache == null) {
      cache = builder.build();
    }
    return cache;
  }

  private CompletionStage<String> startLoad(String key, RequestContext context) {
    Load load = new Load(key, context, clock.nanoTime(), new CompletableFuture<>());
    loads.add(load);
    return load.value();
  }
}
