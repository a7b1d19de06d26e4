package dev.marisol.controls.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.ShedException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two processes share a key-value server, and the other one's wall clock is 500 ms ahead. */
class ClockSkewTest {
  private static final Duration MAX_STALENESS = Duration.ofSeconds(2);

  private final ManualClock clock = new ManualClock();
  private final Map<String, String> server = new HashMap<>();
  private int loadCount;
  private boolean isServerDown;
  private Duration replicaLag = Duration.ofMillis(1500);
  private final LookAsideCache<String, String> cache = createCache(createStore(0), MAX_STALENESS);
  private final CacheEntry<String> oldEntry =
      new CacheEntry<>("old", clock, clock.nanoTime(), clock.nanoTime() + MAX_STALENESS.toNanos());

  @Test
  void invalidationHoldsAgainstAWriterWhoseClockIsAhead() {
    clock.advance(Duration.ofMillis(20));
    cache.invalidate("a");
    clock.advance(Duration.ofMillis(20));
    createStore(500).put("a", oldEntry);

    assertThat(cache.get("a")).isEqualTo("load 1");
    assertThat(cache.get("a")).as("a hit on its own write").isEqualTo("load 1");
  }

  @Test
  void loadsOnceAfterAnInvalidationAlthoughAnotherProcessOverwritesTheEntry() {
    cache.invalidate("a");
    clock.advance(Duration.ofMillis(20));
    cache.get("a");
    createStore(500).put("a", oldEntry);

    assertThat(cache.get("a")).isEqualTo("load 1");
  }

  @Test
  void noAnswerIsOlderThanTheBound() {
    createStore(500).put("a", oldEntry);
    clock.advance(MAX_STALENESS.plusMillis(100));

    assertThat(cache.get("a")).isEqualTo("load 1");
  }

  @ParameterizedTest
  @CsvSource({"1000, 2", "100, 1"})
  void processesLoadOnceEachUnderABoundThatIsWithinTheSkew(int maxSkewMillis, int expectedCount) {
    List<LookAsideCache<String, String>> caches =
        Stream.generate(() -> createStore(0).withMaxClockSkew(Duration.ofMillis(maxSkewMillis)))
            .limit(2)
            .map(store -> createCache(store, Duration.ofSeconds(1)))
            .toList();

    for (int index = 0; index < 20; index++) {
      caches.get(index % 2).get("a");
      clock.advance(Duration.ofMillis(10));
    }

    assertThat(loadCount).isEqualTo(expectedCount);
  }

  @Test
  void lateWriteOfAFastClockDoesNotReplaceALaterValue() {
    clock.advance(Duration.ofMillis(100));
    cache.get("a");
    clock.advance(Duration.ofMillis(500));
    createStore(500).put("a", oldEntry);

    assertThat(cache.get("a")).isEqualTo("load 2");
    assertThat(cache.get("a")).as("a hit on its own reload").isEqualTo("load 2");
  }

  /** The load is not written, since the store is bypassed after three failures. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 6})
  void unwrittenLoadRulesOutTheValueThatWasAcceptedJustBefore(int delayMillis) {
    createStore(0).put("a", oldEntry);
    clock.advance(Duration.ofMillis(100));
    assertThat(cache.get("a")).isEqualTo("old");
    clock.advance(Duration.ofMillis(delayMillis));
    isServerDown = true;
    List.of("b", "c", "d").forEach(cache::get);
    assertThat(cache.get("a")).isEqualTo("load 4");
    isServerDown = false;
    clock.advance(Duration.ofMillis(500));

    assertThat(cache.get("a")).isEqualTo("load 5");
  }

  /** The caller takes the expired entry, and only the near cache gets the refreshed value. */
  @Test
  void unwrittenRefreshRulesOutTheValueThatItReplaced() {
    LookAsideCache<String, String> reader =
        LookAsideCache.builder(createStore(0), (key, context) -> completedFuture("new"))
            .nearCache(new FakeCacheStore())
            .nearCacheMode(NearCacheMode.BACKUP)
            .ttl(MAX_STALENESS)
            .maxStaleness(MAX_STALENESS)
            .expiry(Expiry.STALE_WHILE_REVALIDATE)
            .scheduler(clock)
            .build();
    long expiryNanos = clock.nanoTime() + Duration.ofMillis(102).toNanos();
    createStore(0).put("a", new CacheEntry<>("old", clock, clock.nanoTime(), expiryNanos));
    clock.advance(Duration.ofMillis(100));
    assertThat(reader.get("a")).isEqualTo("old");
    clock.advance(Duration.ofMillis(3));
    isServerDown = true;
    List.of("b", "c", "d", "a").forEach(reader::get);
    assertThat(reader.get("a")).isEqualTo("new");
    isServerDown = false;
    clock.advance(Duration.ofMillis(500));

    assertThat(reader.get("a")).isEqualTo("new");
  }

  /** A fast load after another process's value raises the key's floor to 5 ms in the future. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4, 6})
  void readAfterAnInvalidationDoesNotJoinAnEarlierLoad(int delayMillis) {
    List<CompletableFuture<String>> loads = new ArrayList<>();
    LookAsideCache<String, String> reader =
        LookAsideCache.<String, String>builder(
                createStore(0),
                (key, context) -> {
                  loads.add(new CompletableFuture<>());
                  return loads.get(loads.size() - 1);
                })
            .ttl(MAX_STALENESS)
            .maxStaleness(MAX_STALENESS)
            .scheduler(clock)
            .build();
    createStore(0).put("a", oldEntry);
    clock.advance(Duration.ofMillis(100));
    assertThat(reader.get("a")).isEqualTo("old");
    reader.invalidate("a");
    var unusedFirst = reader.getAsync("a", RequestContext.DEFAULT);
    loads.get(0).complete("first change");
    reader.invalidate("a");
    var unusedSecond = reader.getAsync("a", RequestContext.DEFAULT);
    clock.advance(Duration.ofMillis(delayMillis));

    reader.invalidate("a");
    var read = reader.getAsync("a", RequestContext.DEFAULT);
    loads.get(1).complete("second change");
    loads.forEach(load -> load.complete("third change"));

    assertThat(read).isCompletedWithValueMatching(entry -> entry.value().equals("third change"));
  }

  /** A gRPC call has the load's deadline, and its timer may run before the cache's. */
  @Test
  void loaderThatTimesOutAtItsDeadlineGivesAShed() {
    LookAsideCache<String, String> reader =
        LookAsideCache.<String, String>builder(
                new FakeCacheStore(),
                (key, context) -> {
                  CompletableFuture<String> load = new CompletableFuture<>();
                  clock.schedule(
                      context.deadline().getRemainingNanos(),
                      () -> load.completeExceptionally(new TimeoutException()));
                  return load;
                })
            .ttl(MAX_STALENESS)
            .maxStaleness(MAX_STALENESS)
            .scheduler(clock)
            .build();
    var read = reader.getAsync("a", RequestContext.DEFAULT);
    clock.advance(Duration.ofMinutes(5));

    assertThat(read)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withCauseInstanceOf(ShedException.class);
  }

  @Test
  void loaderThatTimesOutAtItsCallersDeadlineGivesAShedWithoutCoalescing() {
    LookAsideCache<String, String> reader =
        LookAsideCache.<String, String>builder(
                new FakeCacheStore(),
                (key, context) -> {
                  clock.advance(Duration.ofNanos(context.deadline().getRemainingNanos()));
                  return key.equals("absent")
                      ? completedFuture(null)
                      : failedFuture(new TimeoutException());
                })
            .ttl(MAX_STALENESS)
            .maxStaleness(MAX_STALENESS)
            .coalescing(false)
            .pacing(false)
            .scheduler(clock)
            .build();

    Map.of("a", ShedException.class, "absent", NoSuchElementException.class)
        .forEach(
            (key, failureType) ->
                RequestContext.DEFAULT
                    .withDeadline(clock.createDeadline(Duration.ofSeconds(1)))
                    .runTask(
                        () -> assertThatThrownBy(() -> reader.get(key)).isInstanceOf(failureType)));
  }

  @Test
  void ownCopyDoesNotHideTheInvalidationOfAnotherProcess() {
    cache.get("a");
    clock.advance(Duration.ofMillis(100));
    LookAsideCache<String, String> other = createCache(createStore(0), MAX_STALENESS);
    other.invalidate("a");
    other.get("a");
    clock.advance(Duration.ofMillis(1200));

    assertThat(cache.get("a")).isEqualTo("load 3");
  }

  @Test
  @ExpectedToFail(
      value = "The server has no conditional write, and processes have no channel",
      withExceptions = AssertionError.class)
  void invalidationReachesTheLoadOfAnotherProcess() {
    createCache(createStore(0), MAX_STALENESS).invalidate("a");
    createStore(0).put("a", oldEntry);

    assertThat(cache.get("a")).isEqualTo("load 1");
  }

  /** The other process's value may be as late as 500 ms before the start, given the skew. */
  @Test
  void replicaWithAConstantLagDoesNotFailAMiss() {
    var read = startMissOnALaggingReplica(RequestContext.DEFAULT);

    clock.advance(Duration.ofMillis(290));
    assertThat(read).isNotDone();
    clock.advance(Duration.ofMillis(20));

    assertThat(read).isCompletedWithValueMatching(entry -> entry.value().equals("load 3"));
  }

  @Test
  void replicaThatFallsFurtherBehindFailsAMissAfterOneReload() {
    var read = startMissOnALaggingReplica(RequestContext.DEFAULT);

    replicaLag = replicaLag.plusMillis(100);
    clock.advance(Duration.ofSeconds(5));

    assertStaleValueFailure(read);
    assertThat(loadCount).isEqualTo(3);
  }

  @Test
  void missDoesNotWaitForAReplicaPastItsDeadline() {
    Deadline deadline = Deadline.of(clock, clock.nanoTime(), Duration.ofMillis(900).toNanos());

    assertStaleValueFailure(
        startMissOnALaggingReplica(RequestContext.DEFAULT.withDeadline(deadline)));
  }

  private static void assertStaleValueFailure(CompletableFuture<?> read) {
    assertThat(read)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withCauseInstanceOf(StaleValueException.class);
  }

  /** Reads after 700 ms, when the value that the reader took from another process has expired. */
  private CompletableFuture<CacheEntry<String>> startMissOnALaggingReplica(RequestContext context) {
    LookAsideCache<String, String> reader = createReplicaCache();
    createReplicaCache().get("a");
    clock.advance(Duration.ofMillis(100));
    assertThat(reader.get("a")).isEqualTo("load 1");
    clock.advance(Duration.ofMillis(600));
    return reader.getAsync("a", context);
  }

  private LookAsideCache<String, String> createReplicaCache() {
    return LookAsideCache.builder(
            createStore(0), (key, context) -> completedFuture("load " + ++loadCount))
        .ttl(Duration.ofMillis(500))
        .maxStaleness(Duration.ofSeconds(10))
        .expiry(Expiry.STRICT)
        .currentAtNanos(value -> clock.nanoTime() - replicaLag.toNanos())
        .scheduler(clock)
        .build();
  }

  private LookAsideCache<String, String> createCache(
      CacheStore<String, String> store, Duration maxStaleness) {
    return LookAsideCache.builder(store, (key, context) -> completedFuture("load " + ++loadCount))
        .ttl(maxStaleness)
        .maxStaleness(maxStaleness)
        .scheduler(clock)
        .build();
  }

  private KeyValueCacheStore<String, String> createStore(int skewMillis) {
    return new KeyValueCacheStore<>(
        key ->
            isServerDown
                ? failedFuture(new IllegalStateException("server is down"))
                : completedFuture(server.get(key)),
        server::put,
        value -> value,
        text -> text,
        () -> Instant.ofEpochSecond(1_000_000, clock.nanoTime()).plusMillis(skewMillis),
        clock);
  }
}
