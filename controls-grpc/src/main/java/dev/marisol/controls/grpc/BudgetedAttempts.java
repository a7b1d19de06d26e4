package dev.marisol.controls.grpc;

import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * Applies the retry budget to the attempts of one call. gRPC retries below the interceptors, so
 * only a stream tracer sees each attempt. Without credit, it adds a negative pushback to a failed
 * attempt's trailers, which the retry policy reads next.
 */
final class BudgetedAttempts extends ClientStreamTracer.Factory {
  private final RetryReservations reservations;
  private boolean isFinished;

  BudgetedAttempts(RetryReservations reservations) {
    this.reservations = reservations;
  }

  @Override
  public ClientStreamTracer newClientStreamTracer(
      ClientStreamTracer.StreamInfo info, Metadata headers) {
    if (info.getPreviousAttempts() > 0 && !info.isTransparentRetry()) {
      reservations.spendReservation(this);
    }
    return new AttemptTracer();
  }

  synchronized void finishCall() {
    isFinished = true;
    reservations.cancelReservation(this);
  }

  private synchronized boolean tryReserveRetry() {
    return !isFinished && reservations.tryReserveRetry(this);
  }

  private final class AttemptTracer extends ClientStreamTracer {
    private volatile @Nullable Metadata trailers;

    @Override
    public void inboundTrailers(Metadata receivedTrailers) {
      trailers = receivedTrailers;
    }

    @Override
    public void streamClosed(Status status) {
      Metadata receivedTrailers = trailers;
      if (!status.isOk() && receivedTrailers != null && !tryReserveRetry()) {
        GrpcHeaders.setValue(receivedTrailers, GrpcHeaders.RETRY_PUSHBACK, "-1");
      }
    }
  }
}
