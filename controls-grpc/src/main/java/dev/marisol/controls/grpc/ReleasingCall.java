package dev.marisol.controls.grpc;

import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.ShedRecord;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * Releases a call's permit when the service closes it, so that a slow reader holds no worker. A
 * {@link ShedException} that the service reports becomes a shed, or {@code UNKNOWN} if the call may
 * have had an effect before.
 */
final class ReleasingCall<RequestT, ReplyT> extends SimpleForwardingServerCall<RequestT, ReplyT> {
  final ShedRecord shedRecord = ShedRecord.createForExceptions();
  private volatile @Nullable Permit permit;
  private volatile boolean isClosed;

  ReleasingCall(ServerCall<RequestT, ReplyT> delegate) {
    super(delegate);
  }

  @Override
  public void close(Status status, Metadata trailers) {
    isClosed = true;
    Throwable cause = status.getCode() == Status.Code.UNKNOWN ? status.getCause() : null;
    ShedReason reason = cause == null ? null : ShedException.findReason(cause);
    releasePermit(reason == null ? status.getCode() : Status.Code.CANCELLED);
    if (reason == null) {
      super.close(status, trailers);
      return;
    }
    GrpcHeaders.setValue(trailers, GrpcHeaders.RETRY_PUSHBACK, "-1");
    shedRecord.recordException(reason);
    if (shedRecord.isExecuted()) {
      super.close(Status.UNKNOWN.withDescription("outcome unknown: " + reason.getName()), trailers);
      return;
    }
    Status shedStatus =
        reason == ShedReason.DEADLINE_EXPIRED
            ? Status.DEADLINE_EXCEEDED
            : Status.RESOURCE_EXHAUSTED;
    super.close(shedStatus.withDescription("shed: " + reason.getName()), trailers);
  }

  /** Sheds the call, unless the service or an interceptor has closed it. */
  void refuseCall(ShedReason reason) {
    if (!isClosed) {
      close(Status.fromThrowable(new ShedException(reason)), new Metadata());
    }
  }

  /** Sheds the call if a shed caused {@code failure}. */
  void refuseCallOrRethrow(RuntimeException failure) {
    ShedReason reason = ShedException.findReason(failure);
    if (reason == null) {
      throw failure;
    }
    refuseCall(reason);
  }

  boolean isClosed() {
    return isClosed;
  }

  void setPermit(Permit newPermit) {
    permit = newPermit;
  }

  /** Returns null unless the call holds a worker. */
  @Nullable Permit getPermit() {
    return permit;
  }

  /** Releases the permit with the outcome that {@code code} stands for. */
  void releasePermit(Status.Code code) {
    Permit heldPermit = permit;
    permit = null;
    if (heldPermit != null) {
      switch (code) {
        case UNKNOWN, INTERNAL, UNAVAILABLE, DEADLINE_EXCEEDED -> heldPermit.closeAsFailure();
        case CANCELLED, RESOURCE_EXHAUSTED -> heldPermit.discard();
        default -> heldPermit.close();
      }
    }
  }
}
