package dev.marisol.controls.grpc;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.retry.RetryBudget;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Context;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.concurrent.TimeUnit;

/**
 * Sends the current {@link RequestContext} with each call, and credits a {@link RetryBudget} for
 * each call that is not marked as a retry. The retries and hedges of the channel's policy are paid
 * from that budget, and stop when it is empty.
 */
public final class PropagationInterceptor implements ClientInterceptor {
  private final RetryBudget budget;
  private final RetryReservations reservations;
  private final RetriedStatuses retriedStatuses = new RetriedStatuses();

  /** Creates an interceptor that records first attempts in {@code budget}. */
  public PropagationInterceptor(RetryBudget budget) {
    this.budget = budget;
    this.reservations = new RetryReservations(budget);
  }

  @Override
  public <RequestT, ReplyT> ClientCall<RequestT, ReplyT> interceptCall(
      MethodDescriptor<RequestT, ReplyT> method, CallOptions options, Channel next) {
    RequestContext context = RequestContext.getCurrent();
    if (!context.isRetry()) {
      budget.recordRequest();
    }
    // Unlike a ClientCall, a context can be cancelled from any thread. It is linked to its parent
    // only while the call listens to it.
    Context callerContext = Context.current();
    Context.CancellableContext callContext = callerContext.withCancellation();
    AttemptBarrier barrier = new AttemptBarrier(options.getCredentials());
    BudgetedAttempts attempts =
        new BudgetedAttempts(
            reservations,
            retriedStatuses,
            method.getFullMethodName(),
            callContext,
            barrier,
            Scheduler.SYSTEM);
    ClientCall<RequestT, ReplyT> call;
    Context previous = callContext.attach();
    try {
      call =
          next.newCall(
              method,
              applyDeadline(options, context.deadline())
                  .withStreamTracerFactory(attempts)
                  .withCallCredentials(barrier));
    } finally {
      callContext.detach(previous);
    }
    return new SimpleForwardingClientCall<>(call) {
      @Override
      public void start(Listener<ReplyT> listener, Metadata headers) {
        // gRPC carries the deadline itself.
        ContextHeaders.writeContext(
            context.withDeadline(Deadline.NONE),
            (name, value) -> GrpcHeaders.setValue(headers, name, value));
        super.start(
            new SimpleForwardingClientCallListener<>(listener) {
              @Override
              public void onHeaders(Metadata replyHeaders) {
                callerContext.run(() -> super.onHeaders(replyHeaders));
              }

              @Override
              public void onMessage(ReplyT message) {
                callerContext.run(() -> super.onMessage(message));
              }

              @Override
              public void onReady() {
                callerContext.run(super::onReady);
              }

              @Override
              public void onClose(Status status, Metadata trailers) {
                attempts.finishCall();
                barrier.finishCall();
                BudgetedAttempts.Failure failure =
                    status.getCode() == Status.Code.CANCELLED
                        ? attempts.getUnretriedFailure()
                        : null;
                callerContext.run(
                    failure == null
                        ? () -> super.onClose(status, trailers)
                        : () -> super.onClose(failure.status(), failure.trailers()));
              }
            },
            headers);
      }
    };
  }

  private static CallOptions applyDeadline(CallOptions options, Deadline deadline) {
    var callDeadline = options.getDeadline();
    long callNanos =
        callDeadline == null ? Long.MAX_VALUE : callDeadline.timeRemaining(TimeUnit.NANOSECONDS);
    long remainingNanos = deadline.getRemainingNanos();
    return deadline.getTimeoutNanos() != Deadline.NEVER && remainingNanos < callNanos
        ? options.withDeadlineAfter(remainingNanos, TimeUnit.NANOSECONDS)
        : options;
  }
}
