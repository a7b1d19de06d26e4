package dev.marisol.services.gateway;

import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.client.Call;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.controls.routing.EndpointSelector;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.availability.AvailabilityTable;
import dev.marisol.services.availability.CacheHolder;
import dev.marisol.services.availability.CacheLayout;
import dev.marisol.services.availability.FeedPoller;
import dev.marisol.services.availability.WarmState;
import dev.marisol.services.call.CallStacks;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RoutedRefusal;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.protocol.StatusMessage.ReadCapacity;
import dev.marisol.services.protocol.StatusMessage.SurveyCells;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.tier.ConcurrencyPool;
import dev.marisol.services.tier.FreeList;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.Service;
import dev.marisol.services.tier.ServiceStage;
import dev.marisol.services.tier.StagedHandler;
import dev.marisol.services.tier.StoredRequest;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The entry tier: gives a request its deadline and priority, and passes it to a booking node. */
public final class GatewayService implements Service, CacheHolder {
  /** The policies that differ between controls off and on. */
  public record Controls(
      CallStacks calls,
      CacheLayout caches,
      EndpointSelector.Balancing balancing,
      Priority bookingPriority,
      ConcurrencyPool pool) {}

  /** One of a gateway's event loops, and the state that all of them share. */
  public record LoopIdentity(int loopIndex, FailureHistory failures) {}

  private final ChainSettings settings;
  private final EventLoop loop;
  private final Controls controls;
  private final Metrics metrics;
  private final BookingTierClient bookingTier;
  private final RouteReporter routes = new RouteReporter();
  private final FreeList<OpenRequest> openRequests = new FreeList<>(OpenRequest::new);
  private final CapacityAdvertiser advertiser;
  private final RetryRanker retryRanker;
  private final @Nullable OverdueResender resender;
  private final @Nullable FeedPoller poller;
  private final @Nullable EdgeCache edgeCache;

  private final RequestHandler forwarder;
  private final RequestHandler riderHandler;
  private final SplittableRandom requestIds;

  public GatewayService(
      ChainSettings settings,
      int nodeIndex,
      LoopIdentity identity,
      Environment environment,
      ServiceStage stage,
      Controls controls) {

    this.settings = settings;
    this.loop = environment.loop();
    this.controls = controls;
    this.metrics = controls.calls().getEndpoints().metrics();

    this.bookingTier = new BookingTierClient(settings, nodeIndex, controls);

    this.advertiser = new CapacityAdvertiser(controls.caches(), nodeIndex, environment);
    RequestHandler bookingCalls = controls.calls().wrapBookingTier(bookingTier, this::deliverReply);
    this.forwarder =
        new ThrottledForwarder(
            loop,
            metrics,
            controls.calls().hasBudget()
                ? new RepeatClassifier(
                    settings.riderTimeoutNanos(), loop, identity.failures(), bookingCalls)
                : bookingCalls);
    // The clock sets restarts apart. Drawing from the node's generator would shift its sequence.
    this.requestIds =
        new SplittableRandom(
            new SplittableRandom(loop.nanoTime()).nextLong()
                + nodeIndex
                + ((long) identity.loopIndex() << Integer.SIZE));
    this.poller =
        controls.caches().countEdgeEntries() == 0
            ? null
            : new FeedPoller(settings, nodeIndex, environment, metrics);
    this.edgeCache =
        poller == null
            ? null
            : new EdgeCache(
                controls.caches(), loop, poller.getFeeds(), forwarder, bookingCalls, metrics);
    if (edgeCache == null) {
      // The gauge may still be bound to the cache of the controls before a switch.
      metrics.bind(Metric.CACHE_ENTRIES, () -> 0);
    }

    this.retryRanker = new RetryRanker(settings.riderTimeoutNanos(), loop);
    // The gateways of one cell fill their workers together, but those of another cell may have
    // room.
    Refusal shedReply = settings.topology().cells() == 1 ? Refusal.SHED : Refusal.LOCAL_SHED;
    RequestHandler staged =
        controls.calls().hasBudget()
            ? new RiderRetryLimiter(loop, metrics).wrapStage(stage, this::executeRequest, shedReply)
            : new StagedHandler(stage, this::executeRequest);
    RetryBudget budget = controls.calls().findFailoverBudget();
    this.resender = budget == null ? null : createResender(stage, budget);
    this.riderHandler = controls.calls().wrapHandler(controls.pool().wrap(staged));
  }

  @Override
  public void start() {
    bookingTier.start();
    if (poller != null) {
      poller.start();
    }
  }

  @Override
  public void setMembership(KeyRouter router) {
    bookingTier.setMembership(router);
    advertiser.setMembership(router);
    if (poller != null) {
      poller.setMembership(router);
    }
  }

  @Override
  public void resetCaches(WarmState state) {
    if (edgeCache != null) {
      edgeCache.resetCaches(state);
    }
  }

  @Override
  public void updateTable(Consumer<AvailabilityTable> update) {
    if (edgeCache != null) {
      edgeCache.updateTable(update);
    }
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    // A switch of controls ends this service's timers once the pool counts no request.
    controls.pool().recordRequest();
    if (request instanceof RiderRequest riderRequest) {
      handleRiderRequest(riderRequest, context, responder);
    } else {
      handleStatusRequest(request, reply -> finishRequest(responder, reply));
    }
  }

  private void finishRequest(Responder responder, Message reply) {
    responder.reply(reply);
    controls.pool().recordReply();
  }

  private void handleStatusRequest(Message request, Responder responder) {
    if (request instanceof ReadCapacity) {
      advertiser.readCapacity(responder);
    } else if (request instanceof SurveyCells cells) {
      advertiser.surveyCells(cells, responder);
    } else {
      responder.reply(Refusal.UNAVAILABLE);
    }
  }

  private void executeRequest(Message request, RequestContext context, Responder responder) {
    if (edgeCache != null && request instanceof RiderRequest.ReadAvailability) {
      edgeCache.handle(request, context, responder);
    } else if (request instanceof RiderRequest.BookSeat booking) {
      forwarder.handle(booking.withRequestId(requestIds.nextLong()), context, responder);
    } else {
      forwarder.handle(request, context, responder);
    }
  }

  private void handleRiderRequest(
      RiderRequest request, RequestContext received, Responder responder) {

    long startNanos = received.deadline().getStartNanos();
    long deadlineNanos =
        Math.min(received.deadline().getExpiryNanos(), startNanos + settings.riderTimeoutNanos());
    RequestContext context =
        new RequestContext(
            received.deadline().withExpiry(deadlineNanos),
            classifyRequest(request, received),
            received.isRetry());
    OpenRequest openRequest = openRequests.acquire();
    openRequest.store(request, context, responder);
    riderHandler.handle(request, context, openRequest);
  }

  /** A rider's request until its reply. */
  private final class OpenRequest extends StoredRequest implements Responder {
    void store(RiderRequest request, RequestContext context, Responder responder) {
      storeRequest(request, context);
      storeResponder(responder);
    }

    @Override
    public void reply(Message reply) {
      Message request = loadRequest();
      Message riderReply = toRiderReply(request, reply, getStartNanos());
      if (resender != null
          && !loadPriority().isDemoted()
          && RoutedRefusal.removeRoute(riderReply) instanceof Refusal
          && loop.nanoTime() - getStartNanos() >= OverdueResender.OVERDUE_NANOS) {
        resender.resendRequest(request, loadContext(loop), riderReply, this::sendReply);
      } else {
        sendReply(riderReply);
      }
    }

    private void sendReply(Message riderReply) {
      Responder responder = takeResponder();
      Message plainReply = RoutedRefusal.removeRoute(riderReply);
      advertiser.recordRequest((RiderRequest) takeRequest());
      retryRanker.recordReply(loadPriority(), plainReply);
      countReply(plainReply, getStartNanos());
      openRequests.release(this);
      finishRequest(responder, riderReply);
    }
  }

  private void deliverReply(Call<Message> call, Message reply, Responder responder) {
    if (resender != null) {
      resender.recordReply(call.context().deadline(), reply);
    }
    routes.deliverReply(call, reply, responder);
  }

  /** A resend passes the stage again, so it takes a worker like any other request. */
  private OverdueResender createResender(ServiceStage stage, RetryBudget budget) {
    RequestHandler staged = new StagedHandler(stage, this::executeRequest);
    RequestHandler executor =
        (request, context, responder) -> {
          long startNanos = context.deadline().getStartNanos();
          staged.handle(
              request, context, reply -> responder.reply(toRiderReply(request, reply, startNanos)));
        };
    return new OverdueResender(
        executor,
        bookingTier::getRoundTripNanos,
        budget,
        loop,
        settings.cache().maxStalenessNanos());
  }

  private Message toRiderReply(Message request, Message reply, long startNanos) {
    Message checked =
        reply instanceof SeatSnapshot snapshot ? toAvailability(snapshot, startNanos) : reply;
    return checked instanceof Refusal refusal
        ? routes.addRoute(request, refusal, startNanos, loop.nanoTime())
        : checked;
  }

  /** With {@code priority}, bookings come first. {@code fairness} has ranked {@code received}. */
  private Priority classifyRequest(RiderRequest request, RequestContext received) {
    if (received.priority().isDemoted()) {
      return received.priority();
    }
    if (request instanceof RiderRequest.BookSeat) {
      return controls.bookingPriority();
    }
    return received.isRetry() && controls.bookingPriority().isCritical()
        ? retryRanker.rankRetry()
        : received.priority();
  }

  private void countReply(Message reply, long startNanos) {
    boolean failed = reply instanceof Refusal;
    metrics.increment(failed ? Metric.RIDER_FAILURES : Metric.RIDER_ANSWERS);
    long latencyNanos = loop.nanoTime() - startNanos;
    metrics.add(failed ? Metric.RIDER_FAILURE_NANOS : Metric.RIDER_ANSWER_NANOS, latencyNanos);
    if (!failed && latencyNanos > settings.riderTimeoutNanos()) {
      metrics.increment(Metric.RIDER_LATE_ANSWERS);
    }
  }

  /** The rider adds its own round trip to the age, so the time spent here counts as well. */
  private Message toAvailability(SeatSnapshot snapshot, long startNanos) {
    long nowNanos = loop.nanoTime();
    long ageNanos = Math.max(0, nowNanos - snapshot.currentAtNanos());
    return ageNanos + nowNanos - startNanos > settings.cache().maxStalenessNanos()
        ? Refusal.STALE
        : new Availability(snapshot.sold(), ageNanos);
  }
}
