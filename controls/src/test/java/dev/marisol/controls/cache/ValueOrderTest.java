package dev.marisol.controls.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Processes whose clocks differ by up to 1 s share a key-value server, on a simulated clock. */
class ValueOrderTest {
  private static final String KEY = "a";

  private ManualClock clock = new ManualClock();
  private final Map<String, String> server = new HashMap<>();
  private final Random random = new Random(1);
  private final List<String> regressions = new ArrayList<>();
  private int version;
  private int loadCount;
  private int answerCount;
  private boolean isEachLoadDistinct;

  @Property(tries = 100, seed = "1")
  void noProcessGoesBackToAnEarlierValue(@ForAll long seed) {
    clock = new ManualClock();
    server.clear();
    regressions.clear();
    answerCount = 0;
    random.setSeed(seed);
    Duration ttl = Duration.ofMillis(random.nextInt(100, 3000));
    Duration maxStaleness = ttl.plusMillis(random.nextInt(1000, 6000));
    List<Instance> instances = createInstances(4, ttl, maxStaleness);

    for (int index = 0; index < 2000; index++) {
      clock.advance(Duration.ofMillis(10));
      Instance instance = instances.get(random.nextInt(instances.size()));
      if (index % 20 == 0) {
        version++;
        if (random.nextBoolean()) {
          instance.invalidateKey();
        }
      }
      instance.readKey();
    }

    assertThat(regressions).isEmpty();
    assertThat(answerCount).isGreaterThan(1900);
  }

  /** In each of 20 TTLs, a process may load once, and again if it cannot order another's value. */
  @ParameterizedTest
  @CsvSource({"false, 160", "true, 320"})
  void processesShareTheirLoads(boolean isDistinct, int maxLoadCount) {
    isEachLoadDistinct = isDistinct;
    List<Instance> instances = createInstances(8, Duration.ofSeconds(30), Duration.ofMinutes(5));

    for (int index = 0; index < 60_000; index++) {
      clock.advance(Duration.ofMillis(10));
      instances.get(random.nextInt(instances.size())).readKey();
    }

    assertThat(loadCount).isLessThan(maxLoadCount);
  }

  private List<Instance> createInstances(int count, Duration ttl, Duration maxStaleness) {
    return Stream.generate(() -> new Instance(ttl, maxStaleness)).limit(count).toList();
  }

  private CompletableFuture<Integer> startLoad() {
    loadCount++;
    int value = isEachLoadDistinct ? ++version : version;
    CompletableFuture<Integer> load = new CompletableFuture<>();
    runLater(400, () -> load.complete(value));
    return load;
  }

  private void runLater(int maxDelayMillis, Runnable task) {
    clock.schedule(MILLISECONDS.toNanos(random.nextInt(maxDelayMillis)), task);
  }

  private final class Instance {
    private final LookAsideCache<String, Integer> cache;
    private int minVersion;

    Instance(Duration ttl, Duration maxStaleness) {
      int skewMillis = random.nextInt(1000);
      KeyValueCacheStore<String, Integer> store =
          new KeyValueCacheStore<>(
              key -> completedFuture(server.get(key)),
              (key, text) -> runLater(20, () -> server.put(key, text)),
              String::valueOf,
              Integer::valueOf,
              () -> Instant.ofEpochSecond(1_000_000, clock.nanoTime()).plusMillis(skewMillis),
              clock);
      cache =
          LookAsideCache.builder(store, (key, context) -> startLoad())
              .ttl(ttl)
              .maxStaleness(maxStaleness)
              .expiry(List.of(Expiry.values()).get(random.nextInt(3)))
              .coalescing(random.nextBoolean())
              .pacing(false)
              .random(random)
              .scheduler(clock)
              .build();
    }

    void invalidateKey() {
      cache.invalidate(KEY);
      minVersion = version;
    }

    void readKey() {
      int expectedVersion = minVersion;
      var unused =
          cache
              .getAsync(KEY, RequestContext.DEFAULT)
              .thenAccept(
                  entry -> {
                    answerCount++;
                    minVersion = Math.max(minVersion, entry.value());
                    if (entry.value() < expectedVersion) {
                      regressions.add(entry.value() + " after " + expectedVersion);
                    }
                  });
    }
  }
}
