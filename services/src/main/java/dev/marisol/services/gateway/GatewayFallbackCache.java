package dev.marisol.services.gateway;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.availability.AvailabilityTable;
import dev.marisol.services.availability.CacheHolder;
import dev.marisol.services.availability.CacheLayout;
import dev.marisol.services.availability.FeedPoller;
import dev.marisol.services.availability.LruEviction;
import dev.marisol.services.availability.WarmState;
import dev.marisol.services.call.CallStacks;
import dev.marisol.services.call.Destination;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads in the gateway while the booking tier is saturated. It starts empty, follows the
 * change feed from the first saturation on, and stores only the replies that pass during one. See
 * journal/gateway-fallback-cache.md.
 */
final class GatewayFallbackCache implements RequestHandler, CacheHolder {
  /** The cache stays in use this long after a saturation, which its own hits may have ended. */
  private static final long ACTIVE_NANOS = 5_000_000_000L;

  /** The rest of the staleness bound is left for the rider's round trip. */
  private static final double SERVABLE_SHARE = 0.75;

  private final ChainSettings settings;
  private final int nodeIndex;
  private final Environment environment;
  private final Destination bookingTier;
  private final TierSaturation saturation;
  private final CallStacks calls;
  private final Metrics metrics;
  private @Nullable AvailabilityTable table;

  GatewayFallbackCache(
      ChainSettings settings,
      int nodeIndex,
      Environment environment,
      Destination bookingTier,
      TierSaturation saturation,
      CallStacks calls) {
    this.settings = settings;
    this.nodeIndex = nodeIndex;
    this.environment = environment;
    this.bookingTier = bookingTier;
    this.saturation = saturation;
    this.calls = calls;
    this.metrics = calls.getEndpoints().metrics();
    metrics.bind(Metric.CACHE_ENTRIES, () -> table == null ? 0 : table.countRows());
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    if (!(request instanceof ReadAvailability read)
        || !saturation.wasSaturatedWithin(ACTIVE_NANOS)) {
      bookingTier.call(request, context, responder);
      return;
    }
    AvailabilityTable entries = getOrCreateTable();
    SeatSnapshot cached = entries.findValue(read.key());
    if (cached != null && isServable(cached, context)) {
      metrics.increment(Metric.READ_HITS);
      calls.recordUnforwardedRequest(context);
      responder.reply(cached);
      return;
    }
    bookingTier.call(
        request,
        context,
        reply -> {
          if (reply instanceof SeatSnapshot value) {
            entries.putValue(read.key(), value);
          }
          responder.reply(reply);
        });
  }

  @Override
  public void resetCaches(WarmState state) {
    saturation.reset();
    if (table != null) {
      table.reset(WarmState.EMPTY);
    }
  }

  private boolean isServable(SeatSnapshot value, RequestContext context) {
    long nowNanos = environment.loop().nanoTime();
    return value.expiresAtNanos() > nowNanos
        && nowNanos - value.currentAtNanos() + context.deadline().getElapsedNanos()
            < SERVABLE_SHARE * (double) settings.cache().maxStalenessNanos();
  }

  private AvailabilityTable getOrCreateTable() {
    if (table == null) {
      FeedPoller poller = new FeedPoller(settings, nodeIndex, environment, metrics);
      table =
          new AvailabilityTable(
              settings,
              environment.loop(),
              poller.getFeeds(),
              new LruEviction(new CacheLayout(settings).countGatewayFallbackEntries()));
      poller.start();
    }
    return table;
  }
}
