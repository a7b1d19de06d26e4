package dev.marisol.controls.grpc;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.AdmissionRequest;
import dev.marisol.controls.admission.ServerQueueTimer;
import dev.marisol.controls.admission.WorkerGate;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Passes each unary call through a {@link WorkerGate}, and makes its {@link RequestContext} current
 * in every callback. Each method is a partition. A call waits on a thread of the server's executor,
 * so that must not be {@code directExecutor()}. A streaming call gets the context but is not
 * limited, since its duration is not a service time.
 */
public final class AdmissionInterceptor implements ServerInterceptor {
  private final WorkerGate gate;
  private final ContextHeaders contextHeaders;
  private final Function<MethodDescriptor<?, ?>, Priority> classifier;

  /** Creates an interceptor that gives every call {@link Priority#NORMAL}. */
  public AdmissionInterceptor(WorkerGate gate, ContextHeaders contextHeaders) {
    this(gate, contextHeaders, method -> Priority.NORMAL);
  }

  /**
   * Creates an interceptor.
   *
   * @param gate the queue and workers that the intercepted calls share
   * @param contextHeaders the longest timeout of a unary call, and whether callers may set their
   *     priority
   * @param classifier returns the priority of a method's calls
   */
  public AdmissionInterceptor(
      WorkerGate gate,
      ContextHeaders contextHeaders,
      Function<MethodDescriptor<?, ?>, Priority> classifier) {
    this.gate = gate;
    this.contextHeaders = contextHeaders;
    this.classifier = classifier;
  }

  @Override
  public <RequestT, ReplyT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ReplyT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ReplyT> next) {
    Priority priority = classifier.apply(call.getMethodDescriptor());
    RequestContext context;
    try {
      context = contextHeaders.readContext(name -> GrpcHeaders.getValue(headers, name), priority);
    } catch (IllegalArgumentException e) {
      call.close(Status.INVALID_ARGUMENT.withDescription(e.getMessage()), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    boolean isUnary = call.getMethodDescriptor().getType() == MethodDescriptor.MethodType.UNARY;
    context = context.withDeadline(applyCallDeadline(isUnary ? context.deadline() : Deadline.NONE));
    if (GrpcHeaders.getValue(headers, GrpcHeaders.PREVIOUS_ATTEMPTS) != null) {
      context = context.asRetry();
    }
    AdmissionRequest admission =
        ServerQueueTimer.createRequest(context, call.getMethodDescriptor().getFullMethodName());
    ReleasingCall<RequestT, ReplyT> releasingCall = new ReleasingCall<>(call);
    try (RequestContext.Scope unused = context.attach()) {
      ServerCall.Listener<RequestT> listener = next.startCall(releasingCall, headers);
      return new ContextListener<>(
          isUnary ? new GatedListener<>(listener, releasingCall, gate, admission) : listener,
          releasingCall,
          context);
    } catch (RuntimeException e) {
      releasingCall.refuseCallOrRethrow(e);
      return new ServerCall.Listener<>() {};
    }
  }

  /** Returns the earlier of {@code deadline} and the call's own gRPC deadline. */
  private static Deadline applyCallDeadline(Deadline deadline) {
    var callDeadline = Context.current().getDeadline();
    long remainingNanos =
        callDeadline == null ? Long.MAX_VALUE : callDeadline.timeRemaining(TimeUnit.NANOSECONDS);
    return remainingNanos < deadline.getRemainingNanos()
        ? Deadline.after(Duration.ofNanos(remainingNanos))
        : deadline;
  }
}
