package dev.marisol.controls.grpc;

import dev.marisol.controls.admission.Permit;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/** Releases a call's permit when the service closes it, so that a slow reader holds no worker. */
final class ReleasingCall<RequestT, ReplyT> extends SimpleForwardingServerCall<RequestT, ReplyT> {
  private volatile @Nullable Permit permit;

  ReleasingCall(ServerCall<RequestT, ReplyT> delegate) {
    super(delegate);
  }

  @Override
  public void close(Status status, Metadata trailers) {
    releasePermit();
    super.close(status, trailers);
  }

  void setPermit(Permit newPermit) {
    permit = newPermit;
  }

  /** Returns null unless the call holds a worker. */
  @Nullable Permit getPermit() {
    return permit;
  }

  void releasePermit() {
    Permit heldPermit = permit;
    permit = null;
    if (heldPermit != null) {
      heldPermit.close();
    }
  }
}
