package dev.marisol.controls.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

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
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two processes share a key-value server, and the other one's wall clock is 500 ms ahead. */
class ClockSkewTest {
  private static final Duration MAX_STALENESS = Duration.ofSeconds(2);

  private final ManualClock clock = new ManualClock();
  private final Map<String, String> server = new HashMap<>();
  private int loadCount;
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
        key -> completedFuture(server.get(key)),
        server::put,
        value -> value,
        text -> text,
        () -> Instant.ofEpochSecond(1_000_000, clock.nanoTime()).plusMillis(skewMillis),
        clock);
  }
}
