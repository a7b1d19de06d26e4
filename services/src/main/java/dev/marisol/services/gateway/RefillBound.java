package dev.marisol.services.gateway;

import dev.marisol.controls.cache.Expiry;
import dev.marisol.controls.cache.KeyGroup;
import dev.marisol.controls.cache.RefillModel;
import dev.marisol.services.availability.CacheLayout;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.protocol.StatusMessage.PopularityReport;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/** Lowers a capacity until 80% of it recovers from an empty cache, as the recovery promise says. */
record RefillBound(CacheLayout caches, KeyRouter router) {
  private static final double PROMISED_LOAD_SHARE = 0.8;

  private static final double PROMISED_GOODPUT = 0.9;

  /**
   * The model's loads are ranked perfectly and spread evenly over the shards; real ones are not.
   */
  private static final double MODEL_MARGIN = 0.88;

  /**
   * Every one-second window must reach the promised goodput, despite random arrivals. The windows
   * slide and refusals come in bursts, so three standard deviations are too few. See
   * journal/advertised-capacity.md.
   */
  private static final double GOODPUT_SIGMAS = 4.5;

  /** Even when the near caches are lost too, recovery takes no longer than this or the window. */
  private static final double COLD_START_SECONDS = 60;

  /** Restarted booking nodes have lost their popularity counts, so some fills go to rare keys. */
  private static final double COLD_FILL_EFFICIENCY = 0.9;

  /**
   * Returns {@code capacity} or less.
   *
   * @param bookingShares over the shards, the share of all requests that are its bookings
   * @param answerRate of all gateways. What the booking nodes do not get of it, edge caches answer
   * @param bookingNodeCount those that are running. They also have the keys of the others
   * @param reports from a sample of them
   */
  double limitCapacity(
      double capacity,
      double storeCapacity,
      DoubleSummaryStatistics bookingShares,
      double answerRate,
      double bookingNodeCount,
      List<RatedReport> reports) {
    double totalRate = reports.stream().mapToDouble(RatedReport::requestRate).sum();
    if (totalRate == 0 || storeCapacity == 0) {
      return capacity;
    }
    double nodesPerReport = bookingNodeCount / reports.size();
    List<KeyGroup> groups = new ArrayList<>();
    double nearEntryCount = (double) caches.countEdgeEntries() * router.getCells().getCount();
    double forwardedShare = 1;
    if (nearEntryCount > 0 && answerRate > nodesPerReport * totalRate) {
      // The booking nodes hardly see the keys of the edge caches, so those are a group of their
      // own.
      forwardedShare = nodesPerReport * totalRate / answerRate;
      groups.add(new KeyGroup(nearEntryCount, 1 - forwardedShare));
    }
    for (RatedReport rated : reports) {
      nearEntryCount += nodesPerReport * rated.report().nearEntryCount();
      for (KeyGroup group : rated.report().groups()) {
        groups.add(
            new KeyGroup(
                nodesPerReport * group.keyCount(),
                forwardedShare * group.readShare() * rated.requestRate() / totalRate));
      }
    }
    // One shard cannot use another's spare capacity, so each is modelled as the busiest.
    double busiestShare = bookingShares.getMax() * (double) bookingShares.getCount();
    double rateFactor = 1 - bookingShares.getSum() + busiestShare;
    double bookingShare = busiestShare / rateFactor;
    RefillModel model =
        new RefillModel(
            groups,
            storeCapacity,
            bookingShare,
            (double) caches.settings().cache().maxEntries()
                * router.listServingNodes(Tier.CACHE).size(),
            getLifetimeSeconds());
    double windowSeconds = caches.settings().cache().recoveryWindowNanos() / 1e9;
    double rate = rateFactor * PROMISED_LOAD_SHARE * capacity / MODEL_MARGIN;
    double readGoodput =
        Math.min(
            0.97,
            PROMISED_GOODPUT
                + GOODPUT_SIGMAS * Math.sqrt(PROMISED_GOODPUT * (1 - PROMISED_GOODPUT) / rate));
    double goodput = bookingShare + (1 - bookingShare) * readGoodput;
    rate = model.findMaxRate(new RefillModel.Goal(goodput, windowSeconds, nearEntryCount), rate);
    double coldSeconds = COLD_FILL_EFFICIENCY * Math.max(windowSeconds, COLD_START_SECONDS);
    rate = model.findMaxRate(new RefillModel.Goal(goodput, coldSeconds, 0), rate);
    return MODEL_MARGIN * rate / PROMISED_LOAD_SHARE / rateFactor;
  }

  private double getLifetimeSeconds() {
    ChainSettings.Cache cache = caches.settings().cache();
    double freshSeconds =
        cache.changeFeed() ? Double.POSITIVE_INFINITY : cache.maxStalenessNanos() / 1e9;
    return caches.controls().expiry() == Expiry.STRICT
        ? Math.min(freshSeconds, cache.ttlNanos() / 1e9)
        : freshSeconds;
  }

  /** The report of one booking node, and its requests per second. */
  record RatedReport(PopularityReport report, double requestRate) {}
}
