package dev.marisol.examples.snippets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.cache.CacheLoader;
import dev.marisol.controls.cache.CacheStore;
import dev.marisol.controls.cache.KeyValueCacheStore;
import dev.marisol.controls.cache.LookAsideCache;
import dev.marisol.controls.cache.LookAsideCacheBuilder;
import dev.marisol.controls.cache.ReportedBacklog;
import dev.marisol.controls.caffeine.CaffeineCacheStore;
import io.lettuce.core.RedisFuture;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.lettuce.core.protocol.AsyncCommand;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandType;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

/** The code blocks of docs/library-cache.md. */
class CacheSnippetsTest {
  private final Map<Object, Object> redisTexts = new HashMap<>();
  private final Executor databaseThreads = Runnable::run;
  private final LookAsideCacheBuilder<String, BigDecimal> builder =
      LookAsideCache.builder(
              new CaffeineCacheStore<String, BigDecimal>(10),
              CacheLoader.blocking(databaseThreads, this::queryFare))
          .ttl(Duration.ofMinutes(1))
          .maxStaleness(Duration.ofMinutes(5))
          // A load older than promptShedTime is not paced, and these tests use the real clock.
          .queueDelayLimit(new QueueDelayLimit(Duration.ofSeconds(1), 7, Duration.ofHours(1)));
  private int queryCount;

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // A write that fails costs one miss.
  void storesALoadedValueInRedis() {
    RedisAsyncCommands<String, String> redis = createFakeRedis();

    CacheStore<String, BigDecimal> store =
        new KeyValueCacheStore<>(
            route -> redis.get("fare:" + route), // Lettuce's RedisAsyncCommands
            (route, text) -> redis.setex("fare:" + route, 300, text), // keep for maxStaleness
            BigDecimal::toString,
            BigDecimal::new);
    LookAsideCache<String, BigDecimal> fares =
        LookAsideCache.builder(store, CacheLoader.blocking(databaseThreads, this::queryFare))
            .ttl(Duration.ofSeconds(30))
            .maxStaleness(Duration.ofMinutes(5))
            .loadTimeout(Duration.ofSeconds(2)) // the longest of the callers' timeouts
            .nearCache(new CaffeineCacheStore<>(10_000))
            .fallback(new CaffeineCacheStore<>(100_000))
            .build();

    BigDecimal fare = fares.get("MAD-BCN");

    assertThat(fares.get("MAD-BCN")).isEqualTo(fare);
    assertThat(queryCount).isEqualTo(1);
    assertThat(store.get("MAD-BCN", RequestContext.DEFAULT))
        .isCompletedWithValueMatching(lookup -> lookup.entry().value().compareTo(fare) == 0);
  }

  @Test
  void countsALoadPacedByAReportedBacklog() {
    long replyBacklogNanos = Duration.ofMinutes(1).toNanos();
    MeterRegistry registry = new SimpleMeterRegistry();

    ReportedBacklog backlog = new ReportedBacklog(NanoClock.SYSTEM); // one for each shard
    builder.backlog(route -> backlog);
    backlog.recordBacklog(replyBacklogNanos); // on each reply
    builder.listener(event -> registry.counter("fares.cache", "event", event.name()).increment());

    assertThatThrownBy(() -> builder.build().get("MAD-BCN")).isInstanceOf(ShedException.class);
    assertThat(registry.counter("fares.cache", "event", "LOAD_PACED").count()).isEqualTo(1);
  }

  private BigDecimal queryFare(String route) {
    queryCount++;
    return BigDecimal.valueOf(route.length());
  }

  @SuppressWarnings("unchecked")
  private RedisAsyncCommands<String, String> createFakeRedis() {
    return (RedisAsyncCommands<String, String>)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {RedisAsyncCommands.class},
            (proxy, method, arguments) ->
                createReply(
                    method.getName().equals("get")
                        ? redisTexts.get(arguments[0])
                        : redisTexts.put(arguments[0], arguments[2])));
  }

  private static RedisFuture<Object> createReply(Object value) {
    AsyncCommand<String, String, Object> reply =
        new AsyncCommand<>(new Command<>(CommandType.GET, null));
    reply.complete(value);
    return reply;
  }
}
