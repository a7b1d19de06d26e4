package dev.marisol.node.http;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.fairness.ClientIds;
import dev.marisol.node.assembly.RiderHandler;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.ClientRequest;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.tier.FreeList;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Validates the rider API's requests and passes them to a gateway. Confined to its event loop. */
public final class RiderApi implements HttpHandler {
  /** Bounds memory, since the gateway still holds a request whose rider has left. */
  private static final int MAX_UNANSWERED_REQUESTS = 1 << 20;

  private static final Response HEALTHY =
      Response.createJson(
          HttpResponseStatus.OK, JsonObject.write(json -> json.writeStringField("status", "ok")));

  private static final Response DRAINING =
      Problem.UNAVAILABLE.createResponse("this gateway is being stopped");

  /** How far the gateway is in a graceful stop. */
  public enum State {
    SERVING,
    /** Health checks fail, and requests are still served. */
    LEAVING,
    /** New requests get a 503 too, and are not executed. */
    REFUSING
  }

  private final RiderHandler gateway;
  private final RequestHandler http1Gateway;
  private final RequestCodec requestCodec;
  private final ResponseCodec responseCodec;
  private final int maxUnansweredCount;
  private final PlainReads plainReads = new PlainReads();
  private State state = State.SERVING;
  private boolean isWarmingUp;
  private int unansweredCount;

  /** Creates the API of a gateway with one event loop. */
  public RiderApi(Inventory inventory, ShadowTrains shadowTrains, RiderHandler gateway) {
    this(inventory, shadowTrains, gateway, 1);
  }

  /** Creates the API of one of a gateway's {@code loopCount} event loops. */
  public RiderApi(
      Inventory inventory, ShadowTrains shadowTrains, RiderHandler gateway, int loopCount) {
    maxUnansweredCount = MAX_UNANSWERED_REQUESTS / loopCount;
    http1Gateway = gateway::handleWithoutQueue;
    this.gateway = gateway;
    requestCodec = new RequestCodec(inventory, shadowTrains);
    responseCodec = new ResponseCodec(inventory);
  }

  /** During a warm-up the shadow trains exist, and requests for the real ones are refused. */
  public void setWarmUp(boolean enabled) {
    isWarmingUp = enabled;
  }

  public void setState(State newState) {
    state = newState;
  }

  @Override
  public void handle(Request request, long startNanos, Consumer<Response> responder) {
    decodeRequest(request, startNanos, gateway, responder);
  }

  @Override
  public void handleHttp1(Request request, long startNanos, Consumer<Response> responder) {
    decodeRequest(request, startNanos, http1Gateway, responder);
  }

  @Override
  public void handleAtConnectionLimit(
      Request request, long startNanos, Consumer<Response> responder) {
    decodeRequest(request, startNanos, this::shedRequest, responder);
  }

  @Override
  public long getMaxAcceptWaitNanos() {
    return gateway.getMaxAcceptWaitNanos();
  }

  @Override
  public boolean tryShedRead(long clientId, boolean isRetry) {
    return gateway.tryShedRead(clientId, isRetry);
  }

  /** Returns the response to a health check. */
  public Response getHealthResponse() {
    return state == State.SERVING ? HEALTHY : DRAINING;
  }

  ReadHandler getReadHandler() {
    return plainReads;
  }

  private void decodeRequest(
      Request request, long startNanos, RequestHandler handler, Consumer<Response> responder) {
    try {
      if (request.getPath().equals(RequestCodec.HEALTH_PATH)) {
        RequestCodec.requireRead(request, "GET, HEAD");
        responder.accept(getHealthResponse());
        return;
      }
      long clientId =
          request.clientId() == null ? ClientIds.ANONYMOUS : ClientIds.hashText(request.clientId());
      forwardRequest(
          RequestCodec.addClient(
              requestCodec.decode(request, isWarmingUp), clientId, request.ticket()),
          RequestCodec.decodeContext(request, startNanos),
          state == State.REFUSING ? RiderApi::refuseRequest : handler,
          responder);
    } catch (ProblemException exception) {
      if (exception.getResponse().status().codeClass() == HttpStatusClass.CLIENT_ERROR) {
        gateway.countInvalidRequest();
      }
      responder.accept(exception.getResponse());
    }
  }

  private static void refuseRequest(Message request, RequestContext context, Responder responder) {
    responder.reply(Refusal.NOT_FORWARDED);
  }

  private void shedRequest(Message request, RequestContext context, Responder responder) {
    gateway.countShed();
    responder.reply(Refusal.LOCAL_SHED);
  }

  private void forwardRequest(
      Message request,
      RequestContext context,
      RequestHandler handler,
      Consumer<Response> responder) {
    if (unansweredCount >= maxUnansweredCount) {
      shedRequest(request, context, reply -> responder.accept(ResponseCodec.encodeProblem(reply)));
      return;
    }
    unansweredCount++;
    Message plainRequest = ClientRequest.removeClient(request);
    handler.handle(
        request,
        context,
        reply -> {
          unansweredCount--;
          responder.accept(
              plainRequest instanceof ReadAvailability read
                  ? encodeReadReply(read.key(), reply, context.deadline().getStartNanos())
                  : responseCodec.encode(plainRequest, reply));
        });
  }

  /**
   * An availability expires at the earliest time at which it may exceed the staleness bound. Its
   * age was measured after {@code startNanos}, so a pause since then cannot move that time.
   */
  private Response encodeReadReply(int key, Message reply, long startNanos) {
    return reply instanceof Availability availability
        ? responseCodec.encodeAvailability(
            key,
            availability,
            startNanos - availability.ageNanos() + gateway.getMaxStalenessNanos())
        : ResponseCodec.encodeProblem(reply);
  }

  private final class PlainReads implements ReadHandler {
    private final FreeList<PendingRead> freeReads = new FreeList<>(PendingRead::new);

    @Override
    public int findKey(byte[] path, int start, int end) {
      return state == State.REFUSING || unansweredCount >= maxUnansweredCount
          ? PlainRead.INVALID
          : requestCodec.findReadKey(path, start, end, isWarmingUp);
    }

    @Override
    public void handleRead(PlainRead read, long startNanos, Origin origin, int streamId) {
      PendingRead pending = freeReads.acquire();
      pending.origin = origin;
      pending.streamId = streamId;
      pending.key = read.key();
      pending.startNanos = startNanos;
      unansweredCount++;
      Message request =
          RequestCodec.addClient(new ReadAvailability(read.key()), read.clientId(), read.ticket());
      RequestContext context = RequestCodec.createContext(read, origin.getClock(), startNanos);
      try {
        if (origin.isHttp1()) {
          gateway.handleWithoutQueue(request, context, pending);
        } else {
          gateway.handle(request, context, pending);
        }
      } catch (RuntimeException failure) {
        pending.abandon();
        throw failure;
      }
    }

    /** All that a read keeps above the gateway's service while it waits. */
    private final class PendingRead implements Responder {
      /** Null once the read has its response. */
      private @Nullable Origin origin;

      private int streamId;
      private int key;
      private long startNanos;

      @Override
      public void reply(Message reply) {
        if (origin != null) {
          // In a collapse most riders have left, and any response is discarded.
          sendResponse(
              origin,
              origin.isWaiting(streamId)
                  ? encodeReadReply(key, reply, startNanos)
                  : ReplyProblem.LOCAL_SHED_RESPONSE);
          freeReads.release(this);
        }
      }

      /** The gateway may still reply after its exception, so this object is not reused. */
      void abandon() {
        if (origin != null) {
          sendResponse(origin, RequestDispatcher.INTERNAL_ERROR);
        }
      }

      private void sendResponse(Origin destination, Response response) {
        origin = null;
        unansweredCount--;
        destination.sendResponse(streamId, response);
      }
    }
  }
}
