package dev.marisol.services.call;

import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;

/** Passes every event on. Subclasses observe or change some of them. */
public class ForwardingHandler implements ReplyHandler {
  private final ReplyHandler delegate;

  protected ForwardingHandler(ReplyHandler delegate) {
    this.delegate = delegate;
  }

  @Override
  public void onReply(Message reply) {
    delegate.onReply(reply);
  }

  @Override
  public void onFailure(CallFailure failure) {
    delegate.onFailure(failure);
  }

  @Override
  public void onEndpointSilent() {
    delegate.onEndpointSilent();
  }
}
