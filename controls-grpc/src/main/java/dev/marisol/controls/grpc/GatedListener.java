package dev.marisol.controls.grpc;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.AdmissionRequest;
import dev.marisol.controls.admission.CurrentPermit;
import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.ShedRecord;
import dev.marisol.controls.admission.WorkerGate;
import io.grpc.Context;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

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
      call.refuseCall(reason);
    } else if (Context.current().isCancelled()) {
      permit.discard();
    } else {
      runHandler(permit);
    }
  }

  @Override
  public void onCancel() {
    abandonPermit();
    super.onCancel();
  }

  /** An outer interceptor can close the call while the service still works on it. */
  @Override
  public void onComplete() {
    abandonPermit();
    super.onComplete();
  }

  private void abandonPermit() {
    Permit permit = call.getPermit();
    if (permit != null) {
      gate.abandonPermit(permit);
    }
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
    try (RequestContext.Scope unused = CurrentPermit.attach(permit);
        RequestContext.Scope unusedRecord = ShedRecord.attach(call.shedRecord)) {
      super.onHalfClose();
      call.shedRecord.markAsynchronous();
    } catch (RuntimeException | Error e) {
      call.releasePermit(Status.Code.UNKNOWN);
      throw e;
    }
    if (call.isClosed()) {
      // Has an effect only if an interceptor closed the call before it had the permit.
      permit.discard();
    } else if (mayBeLongPoll()) {
      gate.markAsynchronous(permit);
    }
  }

  /** Uses the caller's own deadline, since the server's timeout does not end a call. */
  private static boolean mayBeLongPoll() {
    var deadline = Context.current().getDeadline();
    return deadline == null
        || deadline.timeRemaining(TimeUnit.SECONDS) >= WorkerGate.MIN_LONG_POLL_TIMEOUT.toSeconds();
  }
}
