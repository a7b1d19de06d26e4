package dev.marisol.controls.grpc;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.ShedException;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.ServerCall;

/**
 * Makes a call's context current in each callback, on whichever thread that runs. A {@link
 * ShedException} from a callback sheds the call.
 */
final class ContextListener<RequestT> extends SimpleForwardingServerCallListener<RequestT> {
  private final ReleasingCall<RequestT, ?> call;
  private final RequestContext context;
  private boolean isShed;

  ContextListener(
      ServerCall.Listener<RequestT> delegate,
      ReleasingCall<RequestT, ?> call,
      RequestContext context) {
    super(delegate);
    this.call = call;
    this.context = context;
  }

  @Override
  public void onMessage(RequestT message) {
    runCallback(() -> super.onMessage(message));
  }

  @Override
  public void onHalfClose() {
    runCallback(super::onHalfClose);
  }

  @Override
  public void onReady() {
    runCallback(super::onReady);
  }

  @Override
  public void onCancel() {
    context.runTask(super::onCancel);
  }

  @Override
  public void onComplete() {
    // gRPC cancels a call whose callback throws, so a service cleans up in onCancel.
    context.runTask(isShed ? super::onCancel : super::onComplete);
  }

  private void runCallback(Runnable callback) {
    if (isShed) {
      return;
    }
    try {
      context.runTask(callback);
    } catch (RuntimeException e) {
      call.refuseCallOrRethrow(e);
      isShed = true;
    }
  }
}
