package dev.marisol.controls.grpc;

import dev.marisol.controls.Scheduler;
import io.grpc.Attributes;
import io.grpc.ClientStreamTracer;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies the retry budget to the attempts of one call. gRPC retries below the interceptors, so
 * only a stream tracer sees each attempt. Without credit, it adds a negative pushback to a failed
 * attempt's trailers, which the retry policy reads next. It does so only for a status that would be
 * retried, since gRPC charges every negative pushback to {@code retryThrottling}. A retry that this
 * misses, as after a lost connection, is stopped by cancelling the call. A hedge without credit
 * stays behind the {@link AttemptBarrier}.
 */
final class BudgetedAttempts extends ClientStreamTracer.Factory {
  /** gRPC decides on a free resend only after the tracer has seen the attempt close. */
  private static final long TRANSPARENT_RETRY_DELAY_NANOS = 100_000_000;

  private final RetryReservations reservations;
  private final RetriedStatuses retriedStatuses;
  private final String methodName;
  private final Context.CancellableContext callContext;
  private final AttemptBarrier barrier;
  private final Scheduler scheduler;

  /** The open attempts that may be sent. */
  private int allowedCount;

  private boolean hasDeniedAttempt;
  private volatile boolean hasReplyHeaders;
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
      Context.CancellableContext callContext,
      AttemptBarrier barrier,
      Scheduler scheduler) {
    this.scheduler = scheduler;
    this.barrier = barrier;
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
    boolean isRetry = info.getPreviousAttempts() > 0 && !info.isTransparentRetry();
    boolean isAllowed = !isRetry || reservations.spendReservation(this);
    if (isRetry && retriedStatus != null) {
      retriedStatuses.recordRetry(methodName, retriedStatus);
    }
    if (isAllowed) {
      barrier.allowAttempt();
    }
    recordAttempts(isAllowed ? 1 : 0, !isAllowed);
    return new AttemptTracer(isAllowed);
  }

  /** Cancels the call and returns true if gRPC would now wait for denied attempts alone. */
  private boolean recordAttempts(int allowedChange, boolean isDenied) {
    synchronized (this) {
      allowedCount += allowedChange;
      hasDeniedAttempt |= isDenied;
      // Reply headers commit the call to their attempt, which cancels the others.
      if (allowedCount > 0 || !hasDeniedAttempt || hasReplyHeaders || lastFailure == null) {
        return false;
      }
      if (unretriedFailure == null) {
        unretriedFailure = lastFailure;
      }
    }
    callContext.cancel(null);
    return true;
  }

  /** Ends an allowed attempt that the server may not have seen, so that gRPC may resend it. */
  private synchronized void recordUnansweredAttempt() {
    allowedCount--;
    if (hasDeniedAttempt) {
      scheduler.schedule(
          TRANSPARENT_RETRY_DELAY_NANOS, () -> recordAttempts(0, /* isDenied= */ false));
    }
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
    private final boolean isAllowed;

    /** The barrier only counts, so a denied attempt that overtakes an allowed one replaces it. */
    private volatile boolean isSent;

    private volatile @Nullable Metadata trailers;

    AttemptTracer(boolean isAllowed) {
      this.isAllowed = isAllowed;
    }

    @Override
    public void streamCreated(Attributes transportAttributes, Metadata headers) {
      isSent = true;
    }

    @Override
    public void inboundHeaders() {
      hasReplyHeaders = true;
    }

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
      if ((isAllowed || isSent) && receivedTrailers == null) {
        recordUnansweredAttempt();
        return;
      }
      if (recordAttempts(isAllowed || isSent ? -1 : 0, /* isDenied= */ false)
          || status.isOk()
          || receivedTrailers == null) {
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
