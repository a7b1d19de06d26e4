package dev.marisol.examples.seats;

import static dev.marisol.examples.seats.Availability.MAX_STALENESS;
import static dev.marisol.examples.seats.Availability.TTL;

import dev.marisol.controls.cache.CacheLoader;
import dev.marisol.controls.cache.KeyValueCacheStore;
import dev.marisol.controls.cache.LookAsideCache;
import dev.marisol.controls.caffeine.CaffeineCacheStore;
import io.lettuce.core.api.StatefulRedisConnection;
import java.util.concurrent.Executors;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Profile;

/** With application-library.properties, the whole integration of the controls. */
@Configuration(proxyBeanMethods = false)
@Profile("library")
@SuppressWarnings("FutureReturnValueIgnored") // A failed write is a later miss.
final class LibraryConfiguration {
  @Bean
  AvailabilityReader cachedReader(
      StatefulRedisConnection<String, String> redis, SeatRepository seats) {
    var store =
        new KeyValueCacheStore<Integer, Availability>(
            train -> redis.async().get("train:" + train),
            (train, text) -> redis.async().psetex("train:" + train, MAX_STALENESS.toMillis(), text),
            Availability::formatText,
            Availability::parseText);
    var loader = CacheLoader.blocking(Executors.newCachedThreadPool(), seats::readAvailability);
    var cache = LookAsideCache.builder(store, loader).ttl(TTL).maxStaleness(MAX_STALENESS);
    return cache.fallback(new CaffeineCacheStore<>(10_000)).build()::get;
  }
}
