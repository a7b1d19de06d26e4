package dev.marisol.controls.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyValueCacheStoreTest {
  private final Map<String, String> server = new HashMap<>();
  private final ManualClock clock = new ManualClock();
  private final long originNanos = clock.nanoTime();
  private int readingsUntilPause;
  private final KeyValueCacheStore<String, Integer> store =
      new KeyValueCacheStore<>(
          key -> completedFuture(server.get(key)),
          server::put,
          String::valueOf,
          Integer::valueOf,
          () -> Instant.ofEpochMilli(1_000_000).plusNanos(readClock() - originNanos),
          this::readClock);

  @Test
  void ageAndTtlFollowTheWallClock() {
    store.put("a", createEntry());
    clock.advance(Duration.ofSeconds(3));

    assertThat(lookUp("a").entry())
        .returns(7, CacheEntry::value)
        .returns(MILLISECONDS.toNanos(3012), CacheEntry::ageNanos)
        .returns(SECONDS.toNanos(-2), CacheEntry::ttlNanos);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void pauseBeforeAnyClockReadingCountsTowardTheAge(int readingNumber) {
    readingsUntilPause = readingNumber;
    store.put("a", createEntry());

    assertThat(lookUp("a").entry().ageNanos()).isGreaterThan(SECONDS.toNanos(5));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "7", "1:2:x", "-1:2:7", "99999999999999999999:2:7", "1002000:1003000:7"})
  void foreignTextAndTextFromTheFutureAreMisses(String text) {
    server.put("a", text);

    assertThat(lookUp("a")).isEqualTo(new CacheLookup.Miss<>());
  }

  @Property(seed = "1", tries = 5000)
  void anyTextIsAMissOrHasANonNegativeAge(
      @ForAll @Chars({'0', '1', '9', ':', '-'}) @StringLength(max = 40) String text) {
    server.put("a", text);
    CacheEntry<Integer> entry = lookUp("a").entry();

    assertThat(entry == null || entry.ageNanos() >= 0).isTrue();
  }

  private CacheEntry<Integer> createEntry() {
    return new CacheEntry<>(
        7,
        this::readClock,
        originNanos - MILLISECONDS.toNanos(10),
        originNanos + SECONDS.toNanos(1));
  }

  private long readClock() {
    if (--readingsUntilPause == 0) {
      clock.advance(Duration.ofSeconds(5));
    }
    return clock.nanoTime();
  }

  private CacheLookup<Integer> lookUp(String key) {
    return store.get(key, RequestContext.DEFAULT).toCompletableFuture().join();
  }
}
