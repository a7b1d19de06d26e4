package dev.marisol.testbed.load;

import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.ClientRequest;
import dev.marisol.services.protocol.RiderRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gateways that record each rider request and end it as a script says, a millisecond later. */
final class ScriptedGateways {
  static final long LATENCY_NANOS = 1_000_000;

  /** {@code timeNanos} counts from {@link #originNanos}. An anonymous call has the client id 0. */
  record Call(
      long timeNanos,
      int gateway,
      RiderRequest request,
      boolean retry,
      long timeoutNanos,
      long clientId,
      @Nullable String ticket) {}

  final List<Call> calls = new ArrayList<>();
  BiConsumer<Call, ReplyHandler> script = failWith(CallFailure.TIMEOUT);
  long originNanos;
  int maxOpenCount;
  long latencyNanos = LATENCY_NANOS;
  private int openCount;

  static BiConsumer<Call, ReplyHandler> replyWith(Message reply) {
    return (call, handler) -> handler.onReply(reply);
  }

  static BiConsumer<Call, ReplyHandler> failWith(CallFailure failure) {
    return (call, handler) -> handler.onFailure(failure);
  }

  List<Caller> createCallers(EventLoop loop, int gatewayCount) {
    return IntStream.range(0, gatewayCount).mapToObj(index -> createCaller(loop, index)).toList();
  }

  private Caller createCaller(EventLoop loop, int gateway) {
    return (message, context, timeoutNanos, handler) -> {
      if (ClientRequest.removeClient(message) instanceof RiderRequest request) {
        ClientRequest client =
            message instanceof ClientRequest sent ? sent : new ClientRequest(request, 0, null);
        Call call =
            new Call(
                loop.nanoTime() - originNanos,
                gateway,
                request,
                context.isRetry(),
                timeoutNanos,
                client.clientId(),
                client.ticket());
        calls.add(call);
        maxOpenCount = Math.max(maxOpenCount, ++openCount);
        loop.schedule(
            latencyNanos,
            () -> {
              openCount--;
              script.accept(call, handler);
            });
      }
    };
  }
}
