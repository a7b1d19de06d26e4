package dev.marisol.controls.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.marisol.controls.RequestContext;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;

/** A map whose lookups a test can replace. */
final class FakeCacheStore implements CacheStore<String, String> {

  private final Map<String, CacheEntry<String>> entries = new HashMap<>();
  Supplier<CompletionStage<CacheLookup<String>>> override;
  int getCount;

  @Override
  public CompletionStage<CacheLookup<String>> get(String key, RequestContext context) {
    getCount++;
    return override == null ? completedFuture(CacheLookup.of(findEntry(key))) : override.get();
  }

  @Override
  public void put(String key, CacheEntry<String> entry) {
    if (override == null) {
      entries.put(key, entry);
    }
  }

  @Override
  public void invalidate(String key) {
    if (override == null) {
      entries.remove(key);
    }
  }

  CacheEntry<String> findEntry(String key) {
    return entries.get(key);
  }

  void clear() {
    entries.clear();
  }
}
