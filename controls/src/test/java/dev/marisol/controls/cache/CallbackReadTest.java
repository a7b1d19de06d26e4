package dev.marisol.controls.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.ShedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallbackReadTest {
  private final ManualClock clock = new ManualClock();
  private final List<CacheCallback<String>> loads = new ArrayList<>();
  private final List<Object> outcomes = new ArrayList<>();
  private final CacheCallback<CacheEntry<String>> recorder =
      new CacheCallback<>() {
        @Override
        public void onValue(CacheEntry<String> entry) {
          outcomes.add(entry.value());
        }

        @Override
        public void onFailure(Throwable failure) {
          outcomes.add(failure.getClass());
        }
      };

  @Test
  void concurrentReadsShareOneLoadAndLaterOnesHit() {
    LookAsideCache<String, String> cache = createCache((key, context, load) -> loads.add(load));

    cache.readEntry("a", RequestContext.DEFAULT, 0, recorder);
    cache.readEntry("a", RequestContext.DEFAULT, 0, recorder);
    assertThat(outcomes).isEmpty();
    loads.get(0).onValue("value");
    cache.readEntry("a", RequestContext.DEFAULT, 0, recorder);

    assertThat(loads).hasSize(1);
    assertThat(outcomes).containsExactly("value", "value", "value");
  }

  @Test
  void valueAfterTheLoadTimeoutIsStoredButNotDeliveredAgain() {
    LookAsideCache<String, String> cache = createCache((key, context, load) -> loads.add(load));

    cache.readEntry("a", RequestContext.DEFAULT, 0, recorder);
    clock.advance(Duration.ofSeconds(2));
    loads.get(0).onValue("value");
    assertThat(outcomes).containsExactly(ShedException.class);

    cache.readEntry("a", RequestContext.DEFAULT, 0, recorder);
    assertThat(outcomes).containsExactly(ShedException.class, "value");
  }

  @Test
  void loaderThatThrowsFailsTheReadAndFreesItsKey() {
    LookAsideCache<String, String> cache =
        createCache(
            (key, context, load) -> {
              throw new IllegalStateException("planted failure");
            });

    cache.readEntry("a", RequestContext.DEFAULT, 0, recorder);
    cache.readEntry("a", RequestContext.DEFAULT, 0, recorder);

    assertThat(outcomes).containsExactly(IllegalStateException.class, IllegalStateException.class);
  }

  @Test
  void rejectsNegativeRequestCount() {
    LookAsideCache<String, String> cache = createCache((key, context, load) -> loads.add(load));

    assertThatThrownBy(() -> cache.readEntry("a", RequestContext.DEFAULT, -1, recorder))
        .hasMessage("requestCount must not be negative, got -1");
  }

  private LookAsideCache<String, String> createCache(CallbackCacheLoader<String, String> loader) {
    return LookAsideCache.builder(new FakeCacheStore(), loader)
        .ttl(Duration.ofSeconds(30))
        .maxStaleness(Duration.ofSeconds(30))
        .loadTimeout(Duration.ofSeconds(1))
        .scheduler(clock)
        .build();
  }
}
