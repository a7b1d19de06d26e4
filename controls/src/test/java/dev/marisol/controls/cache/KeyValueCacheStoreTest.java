package dev.marisol.controls.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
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
  private Instant now = Instant.ofEpochMilli(1_000_000);
  private final KeyValueCacheStore<String, Integer> store =
      new KeyValueCacheStore<>(
          key -> completedFuture(server.get(key)),
          server::put,
          String::valueOf,
          Integer::valueOf,
          () -> now);

  @Test
  void ageAndTtlFollowTheWallClock() {
    store.put("a", new CacheEntry<>(7, MILLISECONDS.toNanos(10), SECONDS.toNanos(1)));
    now = now.plusSeconds(3);

    assertThat(lookUp("a"))
        .isEqualTo(
            new CacheLookup.Expired<>(
                new CacheEntry<>(7, MILLISECONDS.toNanos(3012), SECONDS.toNanos(-2))));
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

  private CacheLookup<Integer> lookUp(String key) {
    return store.get(key, RequestContext.DEFAULT).toCompletableFuture().join();
  }
}
