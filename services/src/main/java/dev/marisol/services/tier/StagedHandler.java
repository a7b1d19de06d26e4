package dev.marisol.services.tier;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import java.util.function.Consumer;

/** Passes each request through a stage before its handler sees it. */
public final class StagedHandler implements RequestHandler {
  private final ServiceStage stage;
  private final RequestHandler handler;
  private final Consumer<RequestContext> refusalListener;

  public StagedHandler(ServiceStage stage, RequestHandler handler) {
    this(stage, handler, context -> {});
  }

  /**
   * Creates a handler that tells {@code refusalListener} of each request that {@code stage}
   * refuses.
   */
  public StagedHandler(
      ServiceStage stage, RequestHandler handler, Consumer<RequestContext> refusalListener) {
    this.refusalListener = refusalListener;
    this.stage = stage;
    this.handler = handler;
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    stage.submit(
        request,
        context,
        new ServiceStage.Work() {
          @Override
          public void onServed() {
            handler.handle(request, context, stage.trackDownstream(responder));
          }

          @Override
          public void onRefused(Refusal refusal) {
            refusalListener.accept(context);
            responder.reply(refusal);
          }
        });
  }
}
