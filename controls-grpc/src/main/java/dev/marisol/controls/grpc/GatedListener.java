package dev.marisol.controls.grpc;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.WorkerGate;
import io.grpc.Context;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;

/**
 * Takes a worker once the whole request has arrived, so that a slow sender holds none, and releases
 * it at the latest when the call ends. gRPC serializes the callbacks and ends every call with
 * {@code onComplete} or {@code onCancel}, also when a callback throws.
 */
final class GatedListener<RequestT> extends SimpleForwardingServerCallListener<RequestT> {
  private final ReleasingCall<RequestT, ?> call;
  private final WorkerGate gate;
  private final RequestContext context;

  GatedListener(
      ServerCall.Listener<RequestT> delegate,
      ReleasingCall<RequestT, ?> call,
      WorkerGate gate,
      RequestContext context) {
    super(delegate);
    this.call = call;
    this.gate = gate;
    this.context = context;
  }

  @Override
  public void onHalfClose() {
    Permit permit;
    try {
      permit = gate.acquire(context);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      call.close(
          Status.UNAVAILABLE.withDescription("interrupted while waiting for a worker"),
          new Metadata());
      return;
    }
    call.setPermit(permit);
    ShedReason reason = permit.getShedReason();
    if (reason != null) {
      refuseCall(reason);
    } else if (Context.current().isCancelled()) {
      permit.discard();
    } else {
      super.onHalfClose();
    }
  }

  @Override
  public void onCancel() {
    call.releasePermit();
    super.onCancel();
  }

  @Override
  public void onComplete() {
    call.releasePermit();
    super.onComplete();
  }

  private void refuseCall(ShedReason reason) {
    Metadata trailers = new Metadata();
    GrpcHeaders.setValue(trailers, GrpcHeaders.RETRY_PUSHBACK, "-1");
    Status status =
        reason == ShedReason.DEADLINE_EXPIRED
            ? Status.DEADLINE_EXCEEDED
            : Status.RESOURCE_EXHAUSTED;
    call.close(status.withDescription("shed: " + reason.getName()), trailers);
  }
}
