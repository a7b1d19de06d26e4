package dev.marisol.services.booking;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.availability.FeedPoller;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RelayMessage.PollRelay;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.Service;
import dev.marisol.services.tier.ServiceStage;
import dev.marisol.services.tier.StagedHandler;

/** The middle tier: reads availability through the cache, and passes bookings to their shard. */
public final class BookingService implements Service {
  private final BookingControls controls;

  private final Downstream downstream; private final FeedPoller poller;
  private final AvailabilityLookup.Resources lookupResources;
  private final RequestHandler riderHandler;

  public BookingService(
      ChainSettings settings,
      int nodeIndex, Environment environment,
      ServiceStage stage,
      Metrics metrics,
      BookingControls controls) {
    EventLoop loop = environment.loop(); this.controls = controls;

    this.downstream = new Downstream(settings.topology(), loop, controls);
    this.poller = new FeedPoller(settings, nodeIndex, environment, downstream.getShardClients(), metrics);
this.lookupResources =
        new AvailabilityLookup.Resources(

            loop, downstream, controls.fallback().apply(poller.getFeeds()), controls, metrics, settings.cache().maxStalenessNanos());
    this.riderHandler =
        controls
            .calls()
            .wrapHandler(controls.pool().wrap(new StagedHandler(stage, this::executeRequest)));

  }

  @Override
  public void start() {
    downstream.start(); poller.start();
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    if (request instanceof RiderRequest) {
riderHandler.handle(request, context, responder);
    } else if (request instanceof PollRelay poll) { responder.reply(poller.answerPoll(poll)); } else { responder.reply(Refusal.UNAVAILABLE);
    }
  }

  private void executeRequest(Message request, RequestContext context, Responder responder) {
    int key = ((RiderRequest) request).key();
    if (!(request instanceof ReadAvailability)) {
      downstream.getShard(key).call(request, context, responder);
      return;
    }
    long receivedNanos = lookupResources.loop().nanoTime();
    int readCount = controls.priorities().recordRead(key);
    controls
        .sharing()
        .share(
            key,
            context,
            (lookupContext, onResult) ->
                new AvailabilityLookup(lookupResources, key, readCount, lookupContext, onResult)
                    .start(),
            result -> {

              // The gateway adds its whole round trip, which includes the time spent here.
              responder.reply(
                  result.reply() instanceof Availability value
                      ? value.plusAge(receivedNanos - lookupResources.loop().nanoTime())
                      : result.reply());
            });
  }
}
