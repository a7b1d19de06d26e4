package dev.marisol.controls.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * Two caches share a key-value server that loses its writes, its entries and its replies, while
 * rows are changed and deleted. Each row has a version that every change raises, and that is the
 * cached value. Each read is checked against the range of versions that the model allows.
 */
class CacheModelTest {
  private static final long MAX_STALENESS_NANOS = 3_000_000_000L;

  /** All have the same hash code. */
  private static final List<String> KEYS = List.of("AaAa", "AaBB", "BBAa");

  /** A row's state from {@code startNanos} on. Its index in the row's history is its version. */
  private record Change(long startNanos, boolean isDeleted) {}

  private static final class Model {
    private final SplittableRandom random;
    private final ManualClock clock = new ManualClock();
    private final Map<String, List<Change>> histories = new HashMap<>();
    private final Map<String, String> server = new HashMap<>();
    private final List<Instance> instances;
    private final List<CompletableFuture<Object>> checks = new ArrayList<>();

    Model(long seed) {
      random = new SplittableRandom(seed);
      instances = List.of(new Instance(), new Instance());
      for (String key : KEYS) {
        histories.put(key, new ArrayList<>(List.of(new Change(clock.nanoTime(), false))));
      }
    }

    void runStep() {
      Instance instance = instances.get(random.nextInt(2));
      String key = KEYS.get(random.nextInt(KEYS.size()));
      int action = random.nextInt(40);
      if (action < 6) {
        histories.get(key).add(new Change(clock.nanoTime(), action == 0 || action == 5));
        if (action < 3) {
          instance.cache.invalidate(key);
          instance.minVersions.put(key, histories.get(key).size() - 1);
        }
      } else if (action == 6) {
        server.remove(key);
      } else if (action < 9) {
        instance.isConnected = random.nextBoolean();
      } else if (action == 9) {
        instance.near.clear();
      } else if (action == 10) {
        instance.backlog.recordBacklog(random.nextLong(MAX_STALENESS_NANOS / 4));
      } else {
        instance.readKey(key);
      }
      // Longer than the resolution of the server's dates.
      clock.advance(Duration.ofMillis(10 + random.nextInt(random.nextBoolean() ? 10 : 150)));
    }

    private <T> CompletableFuture<T> delayReply(CompletableFuture<T> reply, int maxMillis) {
      CompletableFuture<Object> timer = new CompletableFuture<>();
      clock.schedule(random.nextLong(1_000_000L * maxMillis), () -> timer.complete(0));
      return timer.thenCompose(elapsed -> reply);
    }

    private CompletionStage<String> loadRow(String key, RequestContext context) {
      List<Change> history = histories.get(key);
      int version = history.size() - 1;
      return delayReply(
          random.nextInt(8) == 0
              ? CompletableFuture.failedFuture(new ShedException(ShedReason.QUEUE_FULL))
              : CompletableFuture.completedFuture(
                  history.get(version).isDeleted() ? null : "" + version),
          random.nextInt(4) == 0 ? 2000 : 50);
    }

    private final class Instance {
      private final FakeCacheStore near = new FakeCacheStore();
      private final ReportedBacklog backlog = new ReportedBacklog(clock);

      /** The latest version that this instance has returned or invalidated. */
      private final Map<String, Integer> minVersions = new HashMap<>();

      private final LookAsideCache<String, String> cache;
      private boolean isConnected = true;

      Instance() {
        CacheStore<String, String> store =
            new KeyValueCacheStore<>(
                key ->
                    isConnected
                        ? delayReply(CompletableFuture.completedFuture(server.get(key)), 40)
                        : new CompletableFuture<>(),
                (key, text) -> server.putAll(isConnected ? Map.of(key, text) : Map.of()),
                value -> value,
                text -> text,
                () -> Instant.ofEpochSecond(1_000_000, clock.nanoTime()),
                clock);
        LookAsideCacheBuilder<String, String> builder =
            LookAsideCache.builder(store, Model.this::loadRow)
                .ttl(Duration.ofMillis(500))
                .maxStaleness(Duration.ofNanos(MAX_STALENESS_NANOS))
                .loadTimeout(Duration.ofSeconds(1))
                .expiry(List.of(Expiry.values()).get(random.nextInt(3)))
                .coalescing(random.nextInt(4) > 0)
                .maxTrackedKeyCount(random.nextBoolean() ? 1000 : random.nextInt(2, 6))
                .backlog(key -> backlog)
                .scheduler(clock)
                .random(random.split());
        if (random.nextInt(4) > 0) {
          builder.fallback(new FakeCacheStore());
        }
        if (random.nextBoolean()) {
          builder
              .nearCache(near)
              .nearCacheMode(
                  random.nextBoolean() ? NearCacheMode.READ_FIRST : NearCacheMode.BACKUP);
        }
        cache = builder.build();
      }

      void readKey(String key) {
        int minVersion = minVersions.getOrDefault(key, 0);
        checks.add(
            cache
                .getAsync(key, RequestContext.DEFAULT)
                .handle(
                    (entry, failure) -> {
                      if (!(failure instanceof ShedException)) {
                        minVersions.merge(
                            key,
                            checkAnswer(histories.get(key), minVersion, entry, failure),
                            Math::max);
                      }
                      return key;
                    }));
      }

      /** Returns the lowest version that explains the answer. */
      private int checkAnswer(
          List<Change> history, int minVersion, CacheEntry<String> entry, Throwable failure) {
        if (entry == null) {
          assertThat(failure).isInstanceOf(NoSuchElementException.class);
          return IntStream.range(minVersion, history.size())
              .filter(version -> history.get(version).isDeleted())
              .findFirst()
              .orElseThrow();
        }
        int version = Integer.parseInt(entry.value());
        assertThat(version).isGreaterThanOrEqualTo(minVersion);
        assertThat(entry.ageNanos()).isLessThanOrEqualTo(MAX_STALENESS_NANOS);
        if (version + 1 < history.size()) {
          assertThat(history.get(version + 1).startNanos())
              .isGreaterThanOrEqualTo(entry.currentAtNanos());
        }
        return version;
      }
    }
  }

  @Property(seed = "1", tries = 300)
  void readsAreFreshAndMonotonicAndFollowInvalidations(@ForAll long seed) {
    Model model = new Model(seed);

    IntStream.range(0, 600).forEach(step -> model.runStep());
    model.clock.advance(Duration.ofSeconds(10));

    assertThat(model.checks).allSatisfy(check -> assertThat(check.getNow(null)).isNotNull());
    assertThat(model.instances)
        .allSatisfy(instance -> assertThat(instance.minVersions).hasSameSizeAs(KEYS));
  }
}
