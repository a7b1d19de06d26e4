package dev.marisol.services.booking;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.cache.LookAsideCacheBuilder;
import dev.marisol.controls.cache.NearCacheMode;
import dev.marisol.controls.cache.PopularityEstimator;
import dev.marisol.services.availability.AvailabilityTable;
import dev.marisol.services.availability.CacheHolder;
import dev.marisol.services.availability.CacheLayout;
import dev.marisol.services.availability.ChangeFeeds;
import dev.marisol.services.availability.FrequencyEviction;
import dev.marisol.services.availability.LruEviction;
import dev.marisol.services.availability.NearCacheQuota;
import dev.marisol.services.availability.WarmState;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.protocol.StatusMessage.PopularityReport;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.List;

/** The tables inside a booking node, and its counts of reads. */
final class LocalCaches implements CacheHolder {
  private final ControlSet controls;
  private final CacheLayout layout;
  private final NearCacheQuota quota;
  private final PopularityEstimator loadPopularity;
  private final PopularityEstimator nearPopularity;
  private final AvailabilityTable near;
  private final AvailabilityTable fallback;

  LocalCaches(
      ChainSettings settings, int nodeIndex, NanoClock clock, ChangeFeeds feeds, Metrics metrics) {
    controls = settings.controls();
    layout = new CacheLayout(settings);
    quota = new NearCacheQuota(settings, nodeIndex);
    loadPopularity = createEstimator(Control.PRIORITY);
    nearPopularity = createEstimator(Control.NEAR_CACHE);
    near =
        new AvailabilityTable(
            settings, clock, feeds, new FrequencyEviction(quota::getMaxEntries, nearPopularity));
    // The booking tier as a whole holds no more than the cache tier that it stands in for.
    fallback =
        new AvailabilityTable(
            settings, clock, feeds, new LruEviction(layout.getCapacityPerBookingNode()));
    metrics.bind(Metric.NEAR_CACHE_ENTRIES, near::countRows);
    metrics.bind(Metric.CACHE_ENTRIES, fallback::countRows);
  }

  /** Gives {@code builder} those parts that the control set has. */
  void addTo(LookAsideCacheBuilder<Integer, SeatSnapshot> builder) {
    builder.popularity(controls.has(Control.PRIORITY) ? loadPopularity : null);
    if (controls.has(Control.FAILOVER)) {
      builder.fallback(fallback);
    }
    if (controls.has(Control.NEAR_CACHE)) {
      // In front of a tier that evicts, it would change the store's load before any fault.
      builder
          .nearCache(near)
          .nearCacheMode(layout.mayEvict() ? NearCacheMode.BACKUP : NearCacheMode.READ_FIRST);
    }
  }

  NearCacheQuota getQuota() {
    return quota;
  }

  /** Without key affinity the nodes would count the same keys, so none reports any. */
  PopularityReport reportPopularity() {
    return new PopularityReport(
        near.countRows(), layout.hasKeyAffinity() ? loadPopularity.listKeyGroups() : List.of());
  }

  @Override
  public void resetCaches(WarmState state) {
    quota.reset(state.keys().size());
    state.restoreCounts(loadPopularity);
    state.restoreCounts(nearPopularity);
    near.reset(state);
    fallback.reset(WarmState.EMPTY);
  }

  private PopularityEstimator createEstimator(Control user) {
    return new PopularityEstimator(controls.has(user) ? layout.countTrackedKeys(Tier.BOOKING) : 1);
  }
}
