package dev.marisol.services.booking;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.cache.BacklogSource;
import dev.marisol.controls.cache.CacheEvent;
import dev.marisol.controls.cache.LookAsideCache;
import dev.marisol.controls.cache.LookAsideCacheBuilder;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.availability.CacheControls;
import dev.marisol.services.availability.CacheHandler;
import dev.marisol.services.availability.CacheLayout;
import dev.marisol.services.availability.ChangeFeeds;
import dev.marisol.services.call.Endpoint;
import dev.marisol.services.call.ShardClient;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.time.Duration;
import java.util.List;

/** A booking node's {@link LookAsideCache}, configured by the control set. */
final class AvailabilityReader implements RequestHandler {

  private final EventLoop loop;
  private final Downstream downstream;
  private final LocalCaches local;
  private final CacheHandler handler;

  /** By key, the number of reads that the store refused and that now wait for a slow cache node. */
  private final Int2IntOpenHashMap repeatCounts = new Int2IntOpenHashMap();

  AvailabilityReader(
      CacheLayout layout,
      int nodeIndex,
      Environment environment,
      Downstream downstream,
      ChangeFeeds feeds,
      QueueDelayLimit limit,
      Metrics metrics) {
    ChainSettings settings = layout.settings();
    CacheControls controls = layout.controls();
    Topology topology = settings.topology();
    this.loop = environment.loop();
    this.downstream = downstream;
    local = new LocalCaches(layout, nodeIndex, loop, downstream, feeds, metrics);
    List<BacklogSource> backlogs =
        downstream.getShardClients().stream().map(AvailabilityReader::toBacklogSource).toList();
    LookAsideCacheBuilder<Integer, SeatSnapshot> builder =
        local
            .createBuilder(new ShardLoader(downstream))
            .scheduler(loop)
            .random(environment.random())
            .listener(event -> countEvent(event, metrics))
            .ttlNanos(value -> settings.cache().ttlNanos())
            .currentAtNanos(SeatSnapshot::currentAtNanos)
            .maxStaleness(Duration.ofNanos(settings.cache().maxStalenessNanos()))
            .withoutStoreTimeout()
            .loadTimeout(Duration.ofNanos(settings.riderTimeoutNanos()))
            .queueDelayLimit(limit)
            .backlog(key -> backlogs.get(Placement.getShard(key, topology)))
            .coalescing(controls.coalescesLoads())
            .pacing(controls.pacesLoads())
            .expiry(controls.expiry());
    if (!controls.variesTtls()) {
      builder.ttlJitter(0);
    }

    handler = new CacheHandler(builder.build(), loop);
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    int key = ((ReadAvailability) request).key();
    int readCount = local.recordRead((ReadAvailability) request);
    // A read that shares the lookup of a repeated one must not then wait for a second lookup.
    if (downstream.prefersStore(key) && !repeatCounts.containsKey(key)) {
      readStoreFirst(key, readCount, context, responder);
    } else {
      handler.readValue(key, readCount, context, responder);
    }
  }

  /**
   * Asks a slow cache node only if no local copy and no store query answers, since each lookup
   * lengthens the queue of a saturated link. See journal/lost-hosts.md.
   */
  private void readStoreFirst(int key, int readCount, RequestContext context, Responder responder) {
    CacheHandler.RefusalListener listener =
        (refusal, wasSent) ->
            loop.execute(
                () -> {
                  if (wasSent) {
                    retryRead(key, readCount, context, responder, refusal);
                  } else {
                    repeatRead(key, readCount, context, responder);
                  }
                });
    local
        .getCacheTier()
        .runBypassed(() -> handler.readValue(key, readCount, context, responder, listener));
  }

  /** A denied retry is {@code NOT_FORWARDED}, which a gateway would repeat as a first attempt. */
  private void retryRead(
      int key, int readCount, RequestContext context, Responder responder, Refusal firstRefusal) {
    repeatRead(
        key,
        readCount,
        context.asRetry(),
        reply -> responder.reply(reply == Refusal.NOT_FORWARDED ? firstRefusal : reply));
  }

  private void repeatRead(int key, int readCount, RequestContext context, Responder responder) {
    repeatCounts.addTo(key, 1);
    handler.readValue(
        key,
        readCount,
        context,
        reply -> {
          if (repeatCounts.addTo(key, -1) == 1) {
            repeatCounts.remove(key);
          }
          responder.reply(reply);
        });
  }

  LocalCaches getLocalCaches() {
    return local;
  }

  private static BacklogSource toBacklogSource(ShardClient shard) {
    return new BacklogSource() {
      @Override
      public long getBacklogNanos() {
        Endpoint leader = shard.findLeader();
        return leader == null ? 0 : leader.getBacklogNanos();
      }

      @Override
      public boolean hasAdmissionControl() {
        return true;
      }
    };
  }

  private static void countEvent(CacheEvent event, Metrics metrics) {
    switch (event) {
      case HIT -> metrics.increment(Metric.READ_HITS);
      case MISS -> metrics.increment(Metric.READ_MISSES);
      case COALESCED -> metrics.increment(Metric.READS_COALESCED);
      case EXPIRY_DEFERRED -> metrics.increment(Metric.EXPIRIES_DEFERRED);
      case LOAD_PACED -> metrics.increment(Metric.FILLS_PACED);
      case STORE_FAILED -> metrics.increment(Metric.FAILOVERS);
      case REFRESH_FAILED -> {} // The read counts as a deferred expiry.
    }
  }
}
