package dev.marisol.controls.grpc;

import io.grpc.ClientStreamTracer;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Applies the retry budget to the attempts of one call. gRPC retries below the interceptors, so
 * only a stream tracer sees each attempt. Without credit, it adds a negative pushback to a failed
 * attempt's trailers, which the retry policy reads next. It does so only for a status that would be
 * retried, since gRPC charges every negative pushback to {@code retryThrottling}. A retry that this
 * misses, as after a lost connection, is stopped by cancelling the call.
 */
final class BudgetedAttempts extends ClientStreamTracer.Factory {
  private final RetryReservations reservations;
  private final RetriedStatuses retriedStatuses;
  private final String methodName;
  private final Context.CancellableContext callContext;
  private final AtomicInteger openCount = new AtomicInteger();
  private boolean isFinished;
  private volatile @Nullable Failure lastFailure;
  private volatile @Nullable Failure unretriedFailure;

  record Failure(Status status, Metadata trailers) {}

  /** The status of the last attempt, unless it is open or the server's pushback decides. */
  private volatile Status.@Nullable Code lastStatus;

  BudgetedAttempts(
      RetryReservations reservations,
      RetriedStatuses retriedStatuses,
      String methodName,
      Context.CancellableContext callContext) {
    this.callContext = callContext;
    this.reservations = reservations;
    this.retriedStatuses = retriedStatuses;
    this.methodName = methodName;
  }

  @Override
  public ClientStreamTracer newClientStreamTracer(
      ClientStreamTracer.StreamInfo info, Metadata headers) {
    Status.Code retriedStatus = lastStatus;
    lastStatus = null;
    boolean isHedge = openCount.getAndIncrement() > 0;
    Failure failure = lastFailure;
    if (info.getPreviousAttempts() > 0 && !info.isTransparentRetry()) {
      if (!reservations.spendReservation(this) && !isHedge && failure != null) {
        unretriedFailure = failure;
        callContext.cancel(null);
      }
      if (retriedStatus != null) {
        retriedStatuses.recordRetry(methodName, retriedStatus);
      }
    }
    return new AttemptTracer();
  }

  /** Returns the failure whose retry was stopped by cancelling the call, or null. */
  @Nullable Failure getUnretriedFailure() {
    return unretriedFailure;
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
      lastFailure =
          status.isOk()
              ? null
              : new Failure(status, Objects.requireNonNullElseGet(receivedTrailers, Metadata::new));
      openCount.decrementAndGet();
      if (status.isOk() || receivedTrailers == null) {
        return;
      }
      boolean hasPushback =
          GrpcHeaders.getValue(receivedTrailers, GrpcHeaders.RETRY_PUSHBACK) != null;
      lastStatus = hasPushback ? null : status.getCode();
      if ((hasPushback || retriedStatuses.isRetried(methodName, status.getCode()))
          && !tryReserveRetry()) {
        GrpcHeaders.setValue(receivedTrailers, GrpcHeaders.RETRY_PUSHBACK, "-1");
      }
    }
  }
}
