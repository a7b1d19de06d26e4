package dev.marisol.controls.grpc;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.AdmissionRequest;
import dev.marisol.controls.admission.ServerQueueTimer;
import dev.marisol.controls.admission.WorkerGate;
import dev.marisol.controls.fairness.ClientIdentity;
import dev.marisol.controls.fairness.ClientRanker;
import io.grpc.Context;
import io.grpc.ForwardingServerCall;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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
  private final @Nullable Fairness fairness;

  private record Fairness(ClientRanker ranker, ClientIdentity identity) {}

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
    this(gate, contextHeaders, classifier, /* fairness= */ null);
  }

  private AdmissionInterceptor(
      WorkerGate gate,
      ContextHeaders contextHeaders,
      Function<MethodDescriptor<?, ?>, Priority> classifier,
      @Nullable Fairness fairness) {
    this.fairness = fairness;
    this.gate = gate;
    this.contextHeaders = contextHeaders;
    this.classifier = classifier;
  }

  /**
   * Returns a copy that sheds the unary calls of heavy clients first. The header of {@code
   * identity} is a metadata key.
   */
  public AdmissionInterceptor withFairness(ClientRanker ranker, ClientIdentity identity) {
    return new AdmissionInterceptor(
        gate, contextHeaders, classifier, new Fairness(ranker, identity));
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
    ServerCall<RequestT, ReplyT> observedCall = call;
    if (fairness != null && isUnary) {
      long clientId =
          fairness
              .identity()
              .readClientId(name -> GrpcHeaders.listValues(headers, name), getAddress(call));
      context = context.withPriority(fairness.ranker().rankRequest(clientId, context.priority()));
      observedCall = reportSheds(call, fairness.ranker(), clientId);
    }
    AdmissionRequest admission =
        ServerQueueTimer.createRequest(context, call.getMethodDescriptor().getFullMethodName());
    ReleasingCall<RequestT, ReplyT> releasingCall = new ReleasingCall<>(observedCall);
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

  private static String getAddress(ServerCall<?, ?> call) {
    SocketAddress address = call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
    return address instanceof InetSocketAddress socket
        ? socket.getHostString()
        : String.valueOf(address);
  }

  private static <RequestT, ReplyT> ServerCall<RequestT, ReplyT> reportSheds(
      ServerCall<RequestT, ReplyT> call, ClientRanker ranker, long clientId) {
    return new ForwardingServerCall.SimpleForwardingServerCall<>(call) {
      @Override
      public void close(Status status, Metadata trailers) {
        if (status.getCode() == Status.Code.RESOURCE_EXHAUSTED) {
          ranker.recordShed(clientId);
        }
        super.close(status, trailers);
      }
    };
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
