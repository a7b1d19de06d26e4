package dev.marisol.controls.caffeine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.cache.CacheEntry;
import dev.marisol.controls.cache.CacheLoader;
import dev.marisol.controls.cache.CacheLookup;
import dev.marisol.controls.cache.LookAsideCache;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CaffeineCacheStoreTest {
  private final AtomicLong nowNanos = new AtomicLong(-50);
  private final CaffeineCacheStore<Integer, String> store = new CaffeineCacheStore<>(100);

  @Test
  void entryAgesAndStaysAvailableAfterItsTtl() {
    store.put(1, createEntry("fare", -55));

    nowNanos.addAndGet(99);
    assertThat(lookUp(1).entry())
        .returns(104L, CacheEntry::ageNanos)
        .returns(1L, CacheEntry::ttlNanos);
    nowNanos.addAndGet(1);
    assertThat(lookUp(1).entry())
        .returns(105L, CacheEntry::ageNanos)
        .returns(0L, CacheEntry::ttlNanos);
    store.invalidate(1);
    assertThat(lookUp(1)).isEqualTo(new CacheLookup.Miss<>());
  }

  @Test
  void slowLoadDoesNotReplaceALaterOne() {
    store.put(1, createEntry("new", -55));
    nowNanos.addAndGet(10);
    store.put(1, createEntry("old", -56));

    assertThat(lookUp(1).entry().value()).isEqualTo("new");
  }

  @Test
  void holdsAtMostMaxEntries() {
    IntStream.range(0, 1000).forEach(key -> store.put(key, createEntry("fare", -50)));

    assertThat(store.getEntryCount()).isEqualTo(100);
  }

  @Test
  void concurrentReadersEachGetTheValueOfTheirKey() throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    LookAsideCache<Integer, Integer> cache =
        LookAsideCache.builder(
                new CaffeineCacheStore<Integer, Integer>(8),
                CacheLoader.blocking(threads, key -> -key))
            .ttl(Duration.ofMillis(1))
            .maxStaleness(Duration.ofMinutes(1))
            .pacing(false)
            .build();
    Runnable reader =
        () -> {
          for (int index = 0; index < 5_000; index++) {
            assertThat(cache.get(index % 16)).isEqualTo(-index % 16);
          }
        };
    try {
      for (Future<Object> result :
          threads.invokeAll(Collections.nCopies(8, Executors.callable(reader)))) {
        result.get();
      }
    } finally {
      threads.shutdown();
    }
  }

  private CacheEntry<String> createEntry(String value, long currentAtNanos) {
    return new CacheEntry<>(value, nowNanos::get, currentAtNanos, 50);
  }

  private CacheLookup<String> lookUp(int key) {
    return store.get(key, RequestContext.DEFAULT).toCompletableFuture().join();
  }
}
