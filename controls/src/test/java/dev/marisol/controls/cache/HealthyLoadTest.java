package dev.marisol.controls.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With default settings, the cache must not shed the loads of a source that has room for them. */
class HealthyLoadTest {
  private static final class ColdReads {
    private final ManualClock clock = new ManualClock();
    private final List<CompletableFuture<CacheEntry<String>>> reads = new ArrayList<>();
    private final LookAsideCache<String, String> cache;

    ColdReads(int connectionCount, LongSupplier queryNanos) {
      PriorityQueue<Long> freeAtNanos =
          new PriorityQueue<>(Collections.nCopies(connectionCount, clock.nanoTime()));
      CacheLoader<String, String> loader =
          (key, context) -> {
            long endNanos =
                Math.max(freeAtNanos.remove(), clock.nanoTime()) + queryNanos.getAsLong();
            freeAtNanos.add(endNanos);
            CompletableFuture<String> value = new CompletableFuture<>();
            clock.schedule(endNanos - clock.nanoTime(), () -> value.complete(key));
            return value;
          };
      cache =
          LookAsideCache.builder(new FakeCacheStore(), loader)
              .ttl(Duration.ofMinutes(1))
              .maxStaleness(Duration.ofHours(1))
              .scheduler(clock)
              .random(new SplittableRandom(1))
              .build();
    }

    void readBurst(int keyCount, Duration timeout, long gapNanos) {
      for (int index = 0; index < keyCount; index++) {
        reads.add(
            cache.getAsync(
                "key" + reads.size(),
                RequestContext.DEFAULT.withDeadline(clock.createDeadline(timeout))));
        clock.advance(Duration.ofNanos(1000));
      }
      clock.advance(Duration.ofNanos(gapNanos));
    }

    /** Reads {@code keyCount} keys 25 ms after the start of a request with a timeout of 2 s. */
    void readDelayedPage(int keyCount, long gapNanos) {
      RequestContext context =
          RequestContext.DEFAULT.withDeadline(
              Deadline.of(clock, clock.nanoTime() - 25_000_000, Duration.ofSeconds(2).toNanos()));
      for (int index = 0; index < keyCount; index++) {
        reads.add(cache.getAsync("key" + reads.size(), context));
      }
      clock.advance(Duration.ofNanos(gapNanos));
    }

    long countPendingReads() {
      return reads.stream().filter(read -> !read.isDone()).count();
    }

    long countFailures() {
      clock.advance(Duration.ofHours(1));
      return reads.stream()
          .filter(read -> !read.isDone() || read.isCompletedExceptionally())
          .count();
    }
  }

  @Test
  void burstsOfColdKeysWaitForAnIdlePool() {
    ColdReads load = new ColdReads(10, () -> 20_000_000);

    for (int round = 0; round < 100; round++) {
      load.readBurst(round % 20 < 15 ? 1 : 50, Duration.ofSeconds(30), 200_000_000);
    }

    assertThat(load.countFailures()).isZero();
  }

  @Test
  void burstThatQueuesIsLoadedIfItFitsTheCallersTimeout() {
    ColdReads load = new ColdReads(10, () -> 20_000_000);

    for (int index = 0; index < 1000; index++) {
      load.readBurst(1, Duration.ofSeconds(30), 200_000);
    }

    assertThat(load.countFailures()).isZero();
  }

  /** The pool serves 400 rows/s. */
  @ParameterizedTest
  @CsvSource({"50, 4", "100, 1", "20, 12"})
  void overlappingPagesOfDelayedRequestsAreLoaded(int rowCount, int pageRate) {
    ColdReads load = createWarmPool();
    SplittableRandom random = new SplittableRandom(1);

    for (int index = 0; index < 60 * pageRate; index++) {
      load.readDelayedPage(rowCount, (long) (1e9 * random.nextExponential() / pageRate));
    }

    assertThat(load.countFailures()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "Only a request that is over 20 ms old has an allowance for a burst",
      withExceptions = AssertionError.class)
  void overlappingPagesOfPromptRequestsAreLoaded() {
    ColdReads load = createWarmPool();

    load.readBurst(200, Duration.ofSeconds(2), 100_000_000);
    load.readBurst(50, Duration.ofSeconds(2), 0);

    assertThat(load.countFailures()).isZero();
  }

  /** The queue first reaches 75% of the timeout, or stays at 0.5 s for the whole timeout. */
  @ParameterizedTest
  @CsvSource({"0, 500000", "200, 2500000"})
  void lastingBacklogOfDelayedRequestsIsPacedUntilItEnds(int initialRowCount, long gapNanos) {
    ColdReads load = createWarmPool();
    load.readDelayedPage(initialRowCount, 0);

    for (long nanos = 0; nanos < 6_000_000_000L; nanos += gapNanos) {
      load.readDelayedPage(1, gapNanos);
      if (nanos % 100_000_000 == 0) {
        assertThat(load.countPendingReads()).isLessThan(nanos < 3_000_000_000L ? 700 : 110);
      }
    }
    long pacedCount = load.countFailures();
    load.readDelayedPage(200, 100_000_000);
    load.readDelayedPage(200, 0);

    assertThat(load.countFailures()).isEqualTo(pacedCount);
  }

  private static ColdReads createWarmPool() {
    ColdReads load = new ColdReads(4, () -> 10_000_000);
    IntStream.range(0, 20).forEach(index -> load.readDelayedPage(1, 20_000_000));
    return load;
  }

  @Test
  void keepsAnsweringAnOverloadThatBeginsWithAPause() {
    ArrayDeque<Long> pauses = new ArrayDeque<>();
    ColdReads load = new ColdReads(4, () -> pauses.isEmpty() ? 40_000_000 : pauses.remove());
    IntStream.range(0, 100)
        .forEach(index -> load.readBurst(1, Duration.ofSeconds(10), 100_000_000));
    pauses.addAll(Collections.nCopies(4, 9_000_000_000L));

    // Twice the capacity, for 100 s.
    IntStream.range(0, 20_000)
        .forEach(index -> load.readBurst(1, Duration.ofSeconds(10), 5_000_000));

    assertThat(load.countFailures()).isLessThan(13_000);
  }

  @Property(seed = "1", tries = 200)
  void shedsAlmostNothingWhereLatencyDoesNotRiseWithConcurrency(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    double meanNanos = 1e6 * Math.pow(30_000, random.nextDouble());
    double concurrency = Math.pow(2000, random.nextDouble());
    int burstSize = random.nextBoolean() ? 1 : (int) Math.pow(concurrency, random.nextDouble());
    int distribution = random.nextInt(4);
    LongSupplier queryNanos =
        () -> {
          double factor =
              switch (distribution) {
                case 0 -> 1;
                case 1 -> random.nextDouble(0.5, 1.5);
                case 2 -> Math.min(10, random.nextExponential());
                default -> random.nextInt(10) == 0 ? 9.1 : 0.1;
              };
          return (long) (factor * meanNanos);
        };
    Duration timeout =
        Duration.ofNanos((long) (meanNanos * random.nextDouble(distribution < 2 ? 1.6 : 11, 30)));
    ColdReads load = new ColdReads(6000, queryNanos);

    while (load.reads.size() < 4000) {
      load.readBurst(
          burstSize,
          timeout,
          (long) (random.nextExponential() * meanNanos * burstSize / concurrency));
    }

    assertThat(load.countFailures()).isLessThanOrEqualTo(load.reads.size() / 1000);
  }
}
