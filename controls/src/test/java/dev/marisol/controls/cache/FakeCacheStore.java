package dev.marisol.controls.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;

/** A map on a manual clock, whose lookups a test can replace. */
final class FakeCacheStore implements CacheStore<String, String> {
  private final NanoClock clock;
  private final Map<String, HeldLookup<String>> entries = new HashMap<>();
  Supplier<CompletionStage<CacheLookup<String>>> override;
  int getCount;

  FakeCacheStore(NanoClock clock) {
    this.clock = clock;
  }

  @Override
  public CompletionStage<CacheLookup<String>> get(String key, RequestContext context) {
    getCount++;
    return override == null ? completedFuture(CacheLookup.of(findEntry(key))) : override.get();
  }

  @Override
  public void put(String key, CacheEntry<String> entry) {
    if (override == null) {
      entries.put(key, new HeldLookup<>(CacheLookup.of(entry), clock));
    }
  }

  CacheEntry<String> findEntry(String key) {
    return entries.containsKey(key) ? entries.get(key).release().entry() : null;
  }

  void clear() {
    entries.clear();
  }
}
