package dev.marisol.controls.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.marisol.controls.ManualClock;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  @Test
  @ExpectedToFail(
      value = "Another process's value counts as current until the latest date that skew allows",
      withExceptions = AssertionError.class)
  void replicaWithAConstantLagDoesNotFailAMiss() {
    LookAsideCache<String, String> reader = createReplicaCache();
    createReplicaCache().get("a");
    clock.advance(Duration.ofMillis(100));
    reader.get("a");
    clock.advance(Duration.ofMillis(600));

    assertThatCode(() -> reader.get("a")).doesNotThrowAnyException();
  }

  private LookAsideCache<String, String> createReplicaCache() {
    return LookAsideCache.builder(createStore(0), (key, context) -> completedFuture("row"))
        .ttl(Duration.ofMillis(500))
        .maxStaleness(Duration.ofSeconds(10))
        .expiry(Expiry.STRICT)
        .currentAtNanos(value -> clock.nanoTime() - Duration.ofMillis(1500).toNanos())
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
