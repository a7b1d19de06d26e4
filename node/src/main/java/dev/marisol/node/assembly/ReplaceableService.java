package dev.marisol.node.assembly;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.ScopedEnvironment;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.tier.Service;

/** A service without lasting state, which a switch of controls replaces by a new one. */
final class ReplaceableService implements RequestHandler {
  private final Service service;
  private final ScopedEnvironment scope;
  private final Runnable closeTask;
  private int openRequestCount;
  private boolean retired;

  /** {@code service} must use no other environment than that of {@code scope}. */
  ReplaceableService(Service service, ScopedEnvironment scope) {
    this.service = service;
    this.scope = scope;
    closeTask = scope::close;
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    if (!(request instanceof RiderRequest)) {
      service.handle(request, context, responder);
      return;
    }
    openRequestCount++;
    service.handle(
        request,
        context,
        reply -> {
          openRequestCount--;
          responder.reply(reply);
          closeIfDrained();
        });
  }

  /** Ends the service's timers and connections once it has answered the requests that it holds. */
  void retire() {
    retired = true;
    closeIfDrained();
  }

  private void closeIfDrained() {
    if (retired && openRequestCount == 0) {
      scope.getEnvironment().loop().execute(closeTask);
    }
  }
}
