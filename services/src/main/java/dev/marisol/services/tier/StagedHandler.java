package dev.marisol.services.tier;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;

/** Passes each request through a stage before its handler sees it. */
public final class StagedHandler implements RequestHandler {
  private final ServiceStage stage;
  private final RequestHandler handler;
  private final Refusal shedReply;

  public StagedHandler(ServiceStage stage, RequestHandler handler) {
    this(stage, handler, Refusal.SHED);
  }

  /** Creates a handler that answers with {@code shedReply} if the stage itself sheds a request. */
  public StagedHandler(ServiceStage stage, RequestHandler handler, Refusal shedReply) {
    this.shedReply = shedReply;
    this.stage = stage;
    this.handler = handler;
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    stage.submit(request, context, createWork(request, context, responder));
  }

  /** Refuses {@code request} without a wait; see {@link ServiceStage#shedWork}. */
  public void shedRequest(Message request, RequestContext context, Responder responder) {
    stage.shedWork(context, createWork(request, context, responder));
  }

  private ServiceStage.Work createWork(
      Message request, RequestContext context, Responder responder) {
    return new ServiceStage.Work() {
      @Override
      public void onServed() {
        handler.handle(request, context, stage.trackDownstream(context, responder));
      }

      @Override
      public void onRefused(Refusal refusal) {
        responder.reply(refusal == Refusal.SHED ? shedReply : refusal);
      }
    };
  }
}
