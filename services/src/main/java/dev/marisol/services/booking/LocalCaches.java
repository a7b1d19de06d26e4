package dev.marisol.services.booking;

import dev.marisol.controls.cache.CacheLoader;
import dev.marisol.controls.cache.LookAsideCache;
import dev.marisol.controls.cache.LookAsideCacheBuilder;
import dev.marisol.controls.cache.NearCacheMode;
import dev.marisol.controls.cache.PopularityEstimator;
import dev.marisol.controls.routing.ConnectionPacer;
import dev.marisol.runtime.EventLoop;
import dev.marisol.services.availability.AvailabilityTable;
import dev.marisol.services.availability.CacheHolder;
import dev.marisol.services.availability.CacheLayout;
import dev.marisol.services.availability.ChangeFeeds;
import dev.marisol.services.availability.FrequencyEviction;
import dev.marisol.services.availability.LruEviction;
import dev.marisol.services.availability.NearCacheQuota;
import dev.marisol.services.availability.WarmState;
import dev.marisol.services.protocol.CacheMessage.Miss;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.protocol.StatusMessage.PopularityReport;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.List;
import java.util.function.IntPredicate;

/** The tables inside a booking node, and its counts of reads. */
final class LocalCaches implements CacheHolder {
  private final ControlSet controls;
  private final CacheLayout layout;
  private final NearCacheQuota quota;
  private final PopularityEstimator popularity;
  private final AvailabilityTable near;
  private final AvailabilityTable fallback;
  private final RemoteCacheStore cacheTier;
  private final CacheHandoff handoff;

  LocalCaches(
      ChainSettings settings,
      int nodeIndex,
      EventLoop loop,
      Downstream downstream,
      ChangeFeeds feeds,
      Metrics metrics) {
    controls = settings.controls();
    layout = new CacheLayout(settings);
    quota = new NearCacheQuota(settings, nodeIndex);
    boolean countsReads = controls.has(Control.PRIORITY) || controls.has(Control.NEAR_CACHE);
    popularity = new PopularityEstimator(countsReads ? layout.countTrackedKeys(Tier.BOOKING) : 1);
    near =
        new AvailabilityTable(
            settings, loop, feeds, new FrequencyEviction(quota::getMaxEntries, popularity));
    // The booking tier as a whole holds no more than the cache tier that it stands in for.
    fallback =
        new AvailabilityTable(
            settings, loop, feeds, new LruEviction(layout.getCapacityPerBookingNode()));
    cacheTier =
        new RemoteCacheStore(
            settings.topology(),
            downstream,
            this::recordMiss,
            createConnectionFilter(settings, nodeIndex, loop),
            loop);
    handoff = new CacheHandoff(settings.topology(), loop, cacheTier, near, fallback);
    metrics.bind(Metric.NEAR_CACHE_ENTRIES, near::countRows);
    metrics.bind(Metric.CACHE_ENTRIES, fallback::countRows);
  }

  /** Returns a builder on the cache tier, with those local parts that the control set has. */
  LookAsideCacheBuilder<Integer, SeatSnapshot> createBuilder(
      CacheLoader<Integer, SeatSnapshot> loader) {
    LookAsideCacheBuilder<Integer, SeatSnapshot> builder =
        LookAsideCache.builder(cacheTier, loader)
            .popularity(controls.has(Control.PRIORITY) ? popularity : null);
    if (controls.has(Control.FAILOVER)) {
      builder.fallback(handoff);
    }
    if (controls.has(Control.NEAR_CACHE)) {
      // In front of a tier that evicts, it would change the store's load before any fault.
      builder
          .nearCache(near)
          .nearCacheMode(layout.mayEvict() ? NearCacheMode.BACKUP : NearCacheMode.READ_FIRST);
    }
    return builder;
  }

  /** Counts a read for the near cache, unless the builder's cache does so to rank its loads. */
  void recordRead(int key) {
    if (controls.has(Control.NEAR_CACHE) && !controls.has(Control.PRIORITY)) {
      popularity.recordRequest(key);
    }
  }

  /** Without key affinity the nodes would count the same keys, so none reports any. */
  PopularityReport reportPopularity() {
    boolean ranksLoads = layout.hasKeyAffinity() && controls.has(Control.PRIORITY);
    return new PopularityReport(
        near.countRows(), ranksLoads ? popularity.listKeyGroups() : List.of());
  }

  @Override
  public void resetCaches(WarmState state) {
    quota.reset(state.keys().size());
    state.restoreCounts(popularity);
    near.reset(state);
    fallback.reset(WarmState.EMPTY);
    handoff.reset();
  }

  private void recordMiss(Miss miss, int cacheIndex) {
    quota.recordEntryCount(cacheIndex, miss.entryCount());
    if (controls.has(Control.FAILOVER)) {
      handoff.recordEmptying(cacheIndex, miss.emptiedAtNanos());
    }
  }

  /** Paces the connections to the cache nodes of other booking nodes' keys. */
  private static IntPredicate createConnectionFilter(
      ChainSettings settings, int nodeIndex, EventLoop loop) {
    if (!settings.controls().has(Control.FAILOVER) || !new CacheLayout(settings).hasKeyAffinity()) {
      return cacheIndex -> true;
    }
    int bookingIndex = settings.topology().getTierIndex(nodeIndex);
    ConnectionPacer pacer = new ConnectionPacer(loop, loop::getLagNanos);
    return cacheIndex ->
        Placement.getSharedRange(cacheIndex, bookingIndex, settings.topology()) > 0
            || pacer.tryConnect(cacheIndex);
  }
}
