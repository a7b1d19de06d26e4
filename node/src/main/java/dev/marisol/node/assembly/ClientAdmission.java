package dev.marisol.node.assembly;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.fairness.ClientGate;
import dev.marisol.controls.fairness.ClientIds;
import dev.marisol.controls.fairness.ClientRanker;
import dev.marisol.controls.fairness.WaitingRoom;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.ClientRequest;
import dev.marisol.services.protocol.Queued;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RoutedRefusal;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Control;
import dev.marisol.services.tier.Metrics;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;

/**
 * The controls {@code fairness} and {@code waiting-room} of one gateway loop. It precedes every
 * queue, and passes requests on without their client. Confined to the loop.
 */
final class ClientAdmission {
  /** Sets the key of the tickets apart from other uses of the chain's secret. */
  private static final String KEY_PREFIX = "waiting room tickets of ";

  private final @Nullable ClientRanker ranker;
  private final @Nullable WaitingRoom room;
  private final ClientGate gate;
  private final Priority bookingPriority;
  private final Metrics metrics;

  ClientAdmission(ChainSettings settings, EventLoop loop, Metrics metrics, String secret) {
    InstantSource wallClock = () -> Instant.ofEpochMilli(loop.getEpochMillis());
    ranker =
        settings.controls().has(Control.FAIRNESS)
            ? new ClientRanker(
                ControlParameters.getBurstCount(settings.controlParameters()), loop, wallClock)
            : null;
    room =
        settings.controls().has(Control.WAITING_ROOM)
            ? new WaitingRoom(
                (KEY_PREFIX + secret).getBytes(StandardCharsets.UTF_8), loop, wallClock)
            : null;
    gate = new ClientGate(ranker, room);
    bookingPriority = NodeAssembly.getBookingPriority(settings.controls());
    this.metrics = metrics;
  }

  /** Passes {@code message} to {@code next}, unless its client must wait. */
  void handle(Message message, RequestContext context, Responder responder, RequestHandler next) {
    if (message instanceof ClientRequest request) {
      handleClientRequest(request, context, responder, next);
    } else if (message instanceof RiderRequest && room != null && room.hasWaitingClients()) {
      LoopAdmission.countShed(metrics, /* isGateway= */ true);
      responder.reply(Refusal.SHED);
    } else {
      countRequest(ClientIds.ANONYMOUS);
      next.handle(message, context, responder);
    }
  }

  /**
   * Returns true if a read is to be refused without being decoded. That refusal has no ticket,
   * which would cost about as much CPU as an answer.
   */
  boolean tryShedRead(LoopAdmission admission, long clientId, boolean isRetry) {
    Priority priority =
        ranker != null && admission.wasRecentlySaturated()
            ? ranker.predictPriority(clientId, Priority.NORMAL)
            : Priority.NORMAL;
    if (!admission.tryShedRead(priority, isRetry)) {
      return false;
    }
    countRequest(clientId);
    if (ranker != null) {
      ranker.recordShed(clientId);
    }
    return true;
  }

  private void handleClientRequest(
      ClientRequest request, RequestContext context, Responder responder, RequestHandler next) {
    ClientGate.Decision decision =
        gate.admitRequest(
            request.clientId(),
            request.ticket(),
            request.request() instanceof RiderRequest.BookSeat
                ? context.withPriority(bookingPriority)
                : context);
    WaitingRoom.Wait wait = decision.getWait();
    if (wait == null) {
      next.handle(
          request.request(),
          context.withPriority(decision.getPriority()),
          reply -> responder.reply(recordReply(decision, context.deadline(), reply)));
    } else {
      LoopAdmission.countShed(metrics, /* isGateway= */ true);
      responder.reply(toQueued(wait));
    }
  }

  private void countRequest(long clientId) {
    if (ranker != null) {
      ranker.rankRequest(clientId, Priority.NORMAL);
    }
  }

  /** Returns the reply for the rider. */
  private Message recordReply(ClientGate.Decision decision, Deadline deadline, Message reply) {
    Message plainReply = RoutedRefusal.removeRoute(reply);
    if (plainReply == Refusal.SHED || plainReply == Refusal.LOCAL_SHED) {
      WaitingRoom.Wait wait = decision.recordShed(deadline);
      return wait == null ? reply : toQueued(wait);
    }
    if (room != null && !(plainReply instanceof Refusal)) {
      decision.recordAnswer(deadline);
    }
    return reply;
  }

  private static Queued toQueued(WaitingRoom.Wait wait) {
    return new Queued(wait.ticket(), wait.estimatedWait().toNanos(), wait.retryAfter().toNanos());
  }
}
