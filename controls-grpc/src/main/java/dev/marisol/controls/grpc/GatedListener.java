package dev.marisol.controls.grpc;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.AdmissionRequest;
import dev.marisol.controls.admission.CurrentPermit;
import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.WorkerGate;
import io.grpc.Context;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/**
 * Takes a worker once the whole request has arrived, so that a slow sender holds none. A cancelled
 * call leaves the queue at once, but keeps a worker until the service closes it. gRPC serializes
 * the callbacks.
 */
final class GatedListener<RequestT> extends SimpleForwardingServerCallListener<RequestT> {
  private final ReleasingCall<RequestT, ?> call;
  private final WorkerGate gate;
  private final AdmissionRequest admission;

  GatedListener(
      ServerCall.Listener<RequestT> delegate,
      ReleasingCall<RequestT, ?> call,
      WorkerGate gate,
      AdmissionRequest admission) {
    super(delegate);
    this.call = call;
    this.gate = gate;
    this.admission = admission;
  }

  @Override
  public void onHalfClose() {
    Permit permit;
    try {
      permit = waitForPermit();
    } catch (CancellationException e) {
      return;
    }
    ShedReason reason = permit.getShedReason();
    if (reason != null) {
      refuseCall(reason);
    } else if (Context.current().isCancelled()) {
      permit.discard();
    } else {
      runHandler(permit);
    }
  }

  @Override
  public void onCancel() {
    Permit permit = call.getPermit();
    if (permit != null) {
      gate.abandonPermit(permit);
    }
    super.onCancel();
  }

  /** {@code onCancel} cannot run while this thread blocks, but the context's listeners can. */
  private Permit waitForPermit() {
    CompletableFuture<Permit> decision = gate.acquireAsync(admission);
    Context.CancellationListener listener =
        cancelled -> decision.cancel(/* mayInterruptIfRunning= */ false);
    Context.current().addListener(listener, Runnable::run);
    try {
      return decision.join();
    } finally {
      Context.current().removeListener(listener);
    }
  }

  private void runHandler(Permit permit) {
    call.setPermit(permit);
    try (RequestContext.Scope unused = CurrentPermit.attach(permit)) {
      super.onHalfClose();
    } catch (RuntimeException | Error e) {
      call.releasePermit();
      ShedReason reason = ShedException.findReason(e);
      if (reason == null) {
        throw e;
      }
      refuseCall(reason);
    }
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
