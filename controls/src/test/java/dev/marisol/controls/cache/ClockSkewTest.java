package dev.marisol.controls.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two processes share a key-value server, and the other one's wall clock is 500 ms ahead. */
class ClockSkewTest {
  private static final Duration MAX_STALENESS = Duration.ofSeconds(2);

  private final ManualClock clock = new ManualClock();
  private final Map<String, String> server = new HashMap<>();
  private int loadCount;
  private final LookAsideCache<String, String> cache =
      LookAsideCache.builder(
              createStore(0), (key, context) -> completedFuture("load " + ++loadCount))
          .ttl(MAX_STALENESS)
          .maxStaleness(MAX_STALENESS)
          .scheduler(clock)
          .build();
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
  @ExpectedToFail(withExceptions = AssertionError.class)
  void noAnswerIsOlderThanTheBound() {
    createStore(500).put("a", oldEntry);
    clock.advance(MAX_STALENESS.plusMillis(100));

    assertThat(cache.get("a")).isEqualTo("load 1");
  }

  private CacheStore<String, String> createStore(int skewMillis) {
    return new KeyValueCacheStore<>(
        key -> completedFuture(server.get(key)),
        server::put,
        value -> value,
        text -> text,
        () -> Instant.ofEpochSecond(1_000_000, clock.nanoTime()).plusMillis(skewMillis),
        clock);
  }
}
