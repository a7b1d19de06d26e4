package dev.marisol.testbed.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.fairness.ClientIds;
import dev.marisol.node.assembly.RunningNode;
import dev.marisol.node.http.ConnectionAdmission;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.ClientRequest;
import dev.marisol.services.protocol.Queued;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RoutedRefusal;

/** Stands for a gateway's HTTP server: it takes the same decisions, and pays for the same work. */
record SimulatedFrontEnd(
    RunningNode node,
    CpuMeter meter,
    SimulatedAcceptQueue acceptQueue,
    ConnectionAdmission connectionAdmission)
    implements RequestHandler {
  /** The server asks whether the client has closed a connection only of input this old. */
  private static final long MIN_ABANDONED_AGE_NANOS = MILLISECONDS.toNanos(50);

  @Override
  public void handle(Message message, RequestContext context, Responder responder) {
    if (!(message instanceof SimulatedHttp1Client.Request request)) {
      long clientId =
          message instanceof ClientRequest client ? client.clientId() : ClientIds.ANONYMOUS;
      if (ClientRequest.removeClient(message) instanceof RiderRequest.ReadAvailability
          && node.tryShedRead(clientId, context.isRetry())) {
        meter.chargeWork(Work.EARLY_REFUSAL);
        responder.reply(Refusal.LOCAL_SHED);
      } else {
        decodeRequest(node, message, context, responder);
      }
      return;
    }
    SimulatedAcceptQueue.PendingConnection connection = request.newConnection();
    if (connection != null) {
      if (!acceptQueue.tryRemove(connection)) {
        // The reset ran in the process that closed the listener.
        meter.chargeWork(Work.ABANDONED_CONNECTION);
        return;
      }
      connectionAdmission.recordAccept(connection.getAgeNanos());
    }
    if (context.deadline().getRemainingNanos() <= 0
        && context.deadline().getElapsedNanos() > MIN_ABANDONED_AGE_NANOS) {
      meter.chargeWork(Work.ABANDONED_CONNECTION);
      return;
    }
    if (request.opensConnection()) {
      meter.chargeWork(Work.CONNECTION);
    }
    meter.chargeWork(Work.HTTP1_REQUEST);
    decodeRequest(node::handleWithoutQueue, request.message(), context, responder);
  }

  private void decodeRequest(
      RequestHandler handler, Message request, RequestContext context, Responder responder) {
    meter.chargeWork(Work.RIDER_REQUEST);
    handler.handle(
        request,
        context,
        reply -> {
          if (!(RoutedRefusal.removeRoute(reply) instanceof Refusal || reply instanceof Queued)) {
            meter.chargeWork(Work.RIDER_ANSWER);
          }
          responder.reply(reply);
        });
  }
}
