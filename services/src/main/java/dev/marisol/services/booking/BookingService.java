package dev.marisol.services.booking;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.routing.Health;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.availability.AvailabilityTable;
import dev.marisol.services.availability.CacheHolder;
import dev.marisol.services.availability.FeedPoller;
import dev.marisol.services.availability.WarmState;
import dev.marisol.services.call.ShardClient;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RelayMessage.PollRelay;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.StatusMessage.ReadPopularity;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.Service;
import dev.marisol.services.tier.ServiceStage;
import dev.marisol.services.tier.StagedHandler;
import java.util.function.Consumer;

/** The middle tier: reads availability through the cache, and passes bookings to their shard. */
public final class BookingService implements Service, CacheHolder {

  private final Downstream downstream;
  private final FeedPoller poller;
  private final AvailabilityReader reader;
  private final SoldOutTrains soldOutTrains;
  private final RequestHandler riderHandler;
  private final StagedHandler stagedHandler;
  private final Metrics metrics;
  private final boolean hasFailover;
  private final int bookingIndex;

  public BookingService(
      ChainSettings settings,
      int nodeIndex,
      Environment environment,
      ServiceStage stage,
      Metrics metrics,
      BookingControls controls) {

    this.downstream = new Downstream(settings.topology(), nodeIndex, controls);
    this.poller =
        new FeedPoller(settings, nodeIndex, environment, downstream.getShardClients(), metrics);
    this.reader =
        new AvailabilityReader(
            controls.caches(),
            nodeIndex,
            environment,
            downstream,
            poller.getFeeds(),
            controls.limit(),
            metrics);
    this.soldOutTrains =
        new SoldOutTrains(
            this::callShard, key -> downstream.getShardClient(key).findLeaderConnection(), metrics);
    this.stagedHandler = new StagedHandler(stage, this::executeRequest);
    this.metrics = metrics;
    this.bookingIndex = settings.topology().getTierIndex(nodeIndex);
    this.hasFailover = controls.calls().getEndpoints().failover() != null;
    this.riderHandler = controls.calls().wrapHandler(controls.pool().wrap(this::submitRequest));
  }

  @Override
  public void start() {
    downstream.start();
    poller.start();
  }

  @Override
  public void setMembership(KeyRouter router) {
    downstream.setMembership(router, bookingIndex);
    poller.setMembership(router);
    reader.getLocalCaches().setMembership(router, bookingIndex);
  }

  /**
   * Takes over the known leaders of {@code previous}, so that no call waits for their discovery.
   */
  public void inheritLeaders(BookingService previous) {
    for (ShardClient shard : downstream.getShardClients()) {
      shard.inheritLeader(previous.downstream.getShardClients().get(shard.getShard()));
    }
  }

  @Override
  public void resetCaches(WarmState state) {
    reader.getLocalCaches().resetCaches(state);
  }

  @Override
  public void updateTable(Consumer<AvailabilityTable> update) {
    reader.getLocalCaches().updateTable(update);
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    if (request instanceof RiderRequest) {
      riderHandler.handle(request, context, responder);
    } else if (request instanceof PollRelay poll) {
      responder.reply(poller.answerPoll(poll));
    } else if (request instanceof ReadPopularity) {
      responder.reply(reader.getLocalCaches().reportPopularity());
    } else {
      responder.reply(Refusal.UNAVAILABLE);
    }
  }

  /** A booking whose shard is down would wait in the queue only to be refused late. */
  private void submitRequest(Message request, RequestContext context, Responder responder) {
    if (hasFailover
        && !(request instanceof ReadAvailability)
        && metrics.getValue(Metric.QUEUE_LENGTH) > 0
        && downstream.getShardClient(((RiderRequest) request).key()).getHealth() == Health.DOWN) {
      stagedHandler.shedRequest(request, context, reply -> responder.reply(Refusal.NOT_FORWARDED));
    } else {
      stagedHandler.handle(request, context, responder);
    }
  }

  private void callShard(Message request, RequestContext context, Responder responder) {
    downstream.getShard(((RiderRequest) request).key()).call(request, context, responder);
  }

  private void executeRequest(Message request, RequestContext context, Responder responder) {
    if (request instanceof ReadAvailability) {
      reader.handle(request, context, responder);
    } else {
      soldOutTrains.handle(request, context, responder);
    }
  }
}
