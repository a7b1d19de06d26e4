package dev.marisol.services.booking;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.cache.CacheLoader;
import dev.marisol.controls.cache.LookAsideCache;
import dev.marisol.controls.cache.LookAsideCacheBuilder;
import dev.marisol.controls.cache.NearCacheMode;
import dev.marisol.controls.cache.PopularityEstimator;
import dev.marisol.controls.routing.ConnectionPacer;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.availability.AvailabilityTable;
import dev.marisol.services.availability.CacheControls;
import dev.marisol.services.availability.CacheHolder;
import dev.marisol.services.availability.CacheLayout;
import dev.marisol.services.availability.ChangeFeeds;
import dev.marisol.services.availability.FrequencyEviction;
import dev.marisol.services.availability.LruEviction;
import dev.marisol.services.availability.NearCacheQuota;
import dev.marisol.services.availability.WarmState;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.protocol.CacheMessage.EntryCount;
import dev.marisol.services.protocol.CacheMessage.Miss;
import dev.marisol.services.protocol.CacheMessage.ReadEntryCount;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.protocol.StatusMessage.PopularityReport;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** The tables inside a booking node, and its counts of reads. */
final class LocalCaches implements CacheHolder {
  /**
   * While cache nodes copy entries to each other, their counts include both copies. So the counts
   * are ignored for this long after a change of that tier, which is longer than one step of a
   * change.
   */
  private static final long COUNT_DELAY_NANOS = SECONDS.toNanos(1);

  private final EventLoop loop;
  private final CacheControls controls;
  private final CacheLayout layout;
  private final NearCacheQuota quota;
  private final FrequencyEviction nearEviction;
  private final PopularityEstimator popularity;
  private final AvailabilityTable near;
  private final AvailabilityTable fallback;
  private final RemoteCacheStore cacheTier;
  private final CacheHandoff handoff;
  private ChainMembership membership;
  private long countsValidFromNanos;

  LocalCaches(
      CacheLayout layout,
      int nodeIndex,
      EventLoop loop,
      Downstream downstream,
      ChangeFeeds feeds,
      Metrics metrics) {
    ChainSettings settings = layout.settings();
    this.layout = layout;
    this.loop = loop;
    membership = ChainMembership.createInitial(settings.topology());
    countsValidFromNanos = loop.nanoTime();
    controls = layout.controls();
    quota = new NearCacheQuota(layout, nodeIndex);
    popularity =
        new PopularityEstimator(controls.countsReads() ? layout.countTrackedKeys(Tier.BOOKING) : 1);
    nearEviction = new FrequencyEviction(quota::getMaxEntries, popularity);
    near = new AvailabilityTable(settings, loop, feeds, nearEviction);
    // The booking tier as a whole holds no more than the cache tier that it stands in for.
    fallback =
        new AvailabilityTable(
            settings, loop, feeds, new LruEviction(layout.getCapacityPerBookingNode()));
    cacheTier =
        new RemoteCacheStore(
            settings.topology(),
            downstream,
            this::recordMiss,
            key -> requestEntryCount(downstream, key),
            createConnectionFilter(controls, quota, loop),
            loop);
    handoff = new CacheHandoff(settings.topology(), loop, cacheTier, near, fallback);
    metrics.bind(Metric.NEAR_CACHE_ENTRIES, near::countRows);
    metrics.bind(Metric.CACHE_ENTRIES, fallback::countRows);
  }

  /** Returns a builder on the cache tier, with those local parts that the control set has. */
  LookAsideCacheBuilder<Integer, SeatSnapshot> createBuilder(
      CacheLoader<Integer, SeatSnapshot> loader) {
    LookAsideCacheBuilder<Integer, SeatSnapshot> builder =
        LookAsideCache.builder(cacheTier, loader).popularity(null);
    if (controls.hasFallback()) {
      builder.fallback(handoff);
    }
    if (controls.hasNearCache()) {
      // In front of a tier that evicts, it would change the store's load before any fault.
      builder
          .nearCache(near)
          .nearCacheMode(layout.mayEvict() ? NearCacheMode.BACKUP : NearCacheMode.READ_FIRST);
    }
    return builder;
  }

  /** Resizes the near cache for the keys of the node at {@code bookingIndex}, and drops others. */
  void setMembership(KeyRouter router, int bookingIndex) {
    ChainMembership previous = membership;
    membership = router.getMembership();
    boolean hasNewCaches = !membership.cacheNodes().equals(previous.cacheNodes());
    boolean hasNewKeys =
        !membership.bookingNodes().ranges().equals(previous.bookingNodes().ranges());
    if (hasNewCaches) {
      countsValidFromNanos = loop.nanoTime() + COUNT_DELAY_NANOS;
    }
    if (hasNewCaches || hasNewKeys) {
      quota.setMembership(router);
    }
    if (hasNewKeys) {
      near.removeKeys(key -> router.getBookingNode(key) != bookingIndex);
    }
    if (hasNewCaches || hasNewKeys) {
      near.removeKeys(nearEviction.listExcessKeys()::contains);
    }
  }

  RemoteCacheStore getCacheTier() {
    return cacheTier;
  }

  /**
   * Counts {@code read}, and returns the count by which to rank its load, or 0 if loads are not
   * ranked. That count includes the reads that the edge caches answered. The stored count does not,
   * so that the near cache keeps other keys than they do.
   */
  int recordRead(ReadAvailability read) {
    int count = controls.countsReads() ? popularity.recordRequest(read.key()) : 0;
    if (!controls.ranksLoads()) {
      return 0;
    }
    // This node gets all forwarded reads of its keys, or else a sample of those of its cell's keys.
    double keyShare =
        controls.hasKeyAffinity() ? quota.getHashShare() * layout.settings().topology().cells() : 1;
    return read.edgeShare() == 0 || keyShare == 0
        ? count
        : Math.max(count, (int) (read.edgeShare() / keyShare * popularity.getTotalCount()));
  }

  /** Without key affinity the nodes would count the same keys, so none reports any. */
  PopularityReport reportPopularity() {
    boolean ranksLoads = controls.hasKeyAffinity() && controls.ranksLoads();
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

  @Override
  public void updateTable(Consumer<AvailabilityTable> update) {
    update.accept(near);
  }

  /** A miss reports its node's entry count, but a node that is warm may give only hits. */
  private void requestEntryCount(Downstream downstream, int key) {
    int cacheIndex = downstream.getCacheIndex(key);
    if (controls.hasNearCache() && quota.tryRequestEntryCount(cacheIndex)) {
      downstream
          .getCache(key)
          .getEndpoint()
          .call(
              new ReadEntryCount(),
              RequestContext.DEFAULT,
              layout.settings().riderTimeoutNanos(),
              ReplyHandler.of(
                  reply ->
                      recordEntryCount(
                          cacheIndex, reply instanceof EntryCount count ? count.entryCount() : 0),
                  failure -> quota.recordEntryCount(cacheIndex, 0)));
    }
  }

  private void recordEntryCount(int cacheIndex, int entryCount) {
    quota.recordEntryCount(cacheIndex, loop.nanoTime() < countsValidFromNanos ? 0 : entryCount);
  }

  private void recordMiss(Miss miss, int cacheIndex) {
    recordEntryCount(cacheIndex, miss.entryCount());
    if (controls.hasFallback()) {
      handoff.recordEmptying(cacheIndex, miss.emptiedAtNanos());
    }
  }

  /** Paces the connections to the cache nodes of other booking nodes' keys. */
  private static IntPredicate createConnectionFilter(
      CacheControls controls, NearCacheQuota quota, EventLoop loop) {
    if (!controls.hasFallback() || !controls.hasKeyAffinity()) {
      return cacheIndex -> true;
    }

    ConnectionPacer pacer = new ConnectionPacer(loop, loop::getLagNanos);
    return cacheIndex -> quota.sharesKeys(cacheIndex) || pacer.tryConnect(cacheIndex);
  }
}
