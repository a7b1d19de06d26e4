package dev.marisol.services.gateway;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.cache.CacheEvent;
import dev.marisol.controls.cache.CacheLoader;
import dev.marisol.controls.cache.Expiry;
import dev.marisol.controls.cache.LookAsideCache;
import dev.marisol.controls.cache.PopularityEstimator;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.availability.AvailabilityTable;
import dev.marisol.services.availability.CacheHandler;
import dev.marisol.services.availability.CacheHolder;
import dev.marisol.services.availability.CacheLayout;
import dev.marisol.services.availability.FeedPoller;
import dev.marisol.services.availability.FrequencyEviction;
import dev.marisol.services.availability.RefusalException;
import dev.marisol.services.availability.WarmState;
import dev.marisol.services.call.Destination;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Answers reads of the most requested keys in the gateway; see {@link CacheLayout#GATEWAY_SHARE}.
 */
final class GatewayNearCache implements RequestHandler, CacheHolder {
  private final FeedPoller poller;
  private final PopularityEstimator popularity;
  private final AvailabilityTable table;
  private final CacheHandler handler;

  GatewayNearCache(
      CacheLayout layout,
      int nodeIndex,
      Environment environment,
      Destination bookingTier,
      Metrics metrics) {
    ChainSettings settings = layout.settings();
    EventLoop loop = environment.loop();
    int maxEntries = layout.countGatewayEntries();
    poller = new FeedPoller(settings, nodeIndex, environment, metrics);
    popularity = new PopularityEstimator(layout.countTrackedKeys(Tier.GATEWAY));
    table =
        new AvailabilityTable(
            settings, loop, poller.getFeeds(), new FrequencyEviction(() -> maxEntries, popularity));
    metrics.bind(Metric.NEAR_CACHE_ENTRIES, table::countRows);
    CacheLoader<Integer, SeatSnapshot> loader =
        (key, context) -> {
          CompletableFuture<SeatSnapshot> load = new CompletableFuture<>();
          bookingTier.call(
              new ReadAvailability(key),
              context,
              reply -> RefusalException.completeLoad(load, reply));
          return load;
        };
    // The booking tier applies every other cache control, and counts the reads that reach it.
    handler =
        new CacheHandler(
            LookAsideCache.builder(table, loader)
                .scheduler(loop)
                .random(environment.random())
                .listener(event -> metrics.add(Metric.READ_HITS, event == CacheEvent.HIT ? 1 : 0))
                .ttlNanos(value -> value.expiresAtNanos() - loop.nanoTime())
                .ttlJitter(0)
                .currentAtNanos(SeatSnapshot::currentAtNanos)
                .maxStaleness(Duration.ofNanos(settings.cache().maxStalenessNanos()))
                .withoutStoreTimeout()
                .coalescing(false)
                .pacing(false)
                .expiry(Expiry.STRICT)
                .popularity(null)
                .build(),
            loop);
  }

  void start() {
    poller.start();
  }

  void setMembership(KeyRouter router) {
    poller.setMembership(router);
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    popularity.recordRequest(((ReadAvailability) request).key());
    handler.handle(request, context, responder);
  }

  @Override
  public void resetCaches(WarmState state) {
    table.reset(state);
    state.restoreCounts(popularity);
  }
}
