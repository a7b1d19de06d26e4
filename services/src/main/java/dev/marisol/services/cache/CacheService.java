package dev.marisol.services.cache;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.cache.PopularityEstimator;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.availability.AvailabilityCache;
import dev.marisol.services.availability.AvailabilityTable;
import dev.marisol.services.availability.CacheHolder;
import dev.marisol.services.availability.CacheLayout;
import dev.marisol.services.availability.EvictionPolicy;
import dev.marisol.services.availability.FeedPoller;
import dev.marisol.services.availability.FrequencyEviction;
import dev.marisol.services.availability.LruEviction;
import dev.marisol.services.availability.WarmState;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.protocol.CacheMessage.EntryCount;
import dev.marisol.services.protocol.CacheMessage.Fill;
import dev.marisol.services.protocol.CacheMessage.Get;
import dev.marisol.services.protocol.CacheMessage.ReadEntryCount;
import dev.marisol.services.protocol.CacheMessage.ReadFillToken;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RelayMessage.PollRelay;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Eviction;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.Service;
import dev.marisol.services.tier.ServiceStage;
import dev.marisol.services.tier.StagedHandler;
import java.util.function.Consumer;

/** A node of the look-aside availability cache. Lookups pass its stage; fills do not. */
public final class CacheService implements Service, CacheHolder {
  private final PopularityEstimator popularity;

  private final AvailabilityCache cache;
  private final FeedPoller poller;
  private final EntryMigration migration;
  private final RequestHandler lookupHandler;

  public CacheService(
      CacheLayout layout,
      int nodeIndex,
      Environment environment,
      ServiceStage stage,
      Metrics metrics) {
    ChainSettings settings = layout.settings();
    poller = new FeedPoller(settings, nodeIndex, environment, metrics);
    int maxEntries = settings.cache().maxEntries();
    boolean countsReads = settings.cache().eviction() == Eviction.FREQUENCY;
    popularity = new PopularityEstimator(countsReads ? layout.countTrackedKeys(Tier.CACHE) : 1);
    EvictionPolicy eviction =
        countsReads
            ? new FrequencyEviction(() -> maxEntries, popularity)
            : new LruEviction(maxEntries);
    AvailabilityTable table =
        new AvailabilityTable(settings, environment.loop(), poller.getFeeds(), eviction);
    cache = new AvailabilityCache(table, environment, metrics);
    migration = new EntryMigration(settings.topology(), nodeIndex, environment, table);

    lookupHandler =
        new StagedHandler(
            stage,
            (request, context, responder) -> {
              int key = ((Get) request).key();
              if (countsReads) {
                popularity.recordRequest(key);
              }
              responder.reply(cache.get(key));
            });
  }

  @Override
  public void resetCaches(WarmState state) {
    state.restoreCounts(popularity);
    cache.reset(state);
  }

  @Override
  public void updateTable(Consumer<AvailabilityTable> update) {
    cache.updateTable(update);
  }

  @Override
  public void start() {
    poller.start();
  }

  @Override
  public void setMembership(KeyRouter router) {
    poller.setMembership(router);
    migration.setMembers(router.getMembership().cacheNodes());
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    if (request instanceof Get) {
      lookupHandler.handle(request, context, responder);
    } else if (request instanceof Fill fill) {
      cache.fill(fill);
    } else if (request instanceof ReadFillToken) {
      responder.reply(cache.issueToken());
    } else if (request instanceof ReadEntryCount) {
      responder.reply(new EntryCount(cache.countEntries()));
    } else if (request instanceof PollRelay poll) {
      responder.reply(poller.answerPoll(poll));
    } else {
      responder.reply(Refusal.UNAVAILABLE);
    }
  }
}
