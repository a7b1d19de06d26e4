package dev.marisol.services.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import java.util.ArrayDeque;

/**
 * A destination that holds calls while none of its nodes is healthy but one may recover. A held
 * call has not been sent, so it costs no retry and its refusal is definite.
 */
public abstract class HoldingDestination implements Destination {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(2);

  private record HeldCall(
      Message request, RequestContext context, long expiryNanos, ReplyHandler handler) {}

  protected final EventLoop loop;
  private final ArrayDeque<HeldCall> heldCalls = new ArrayDeque<>();
  private boolean isPolling;

  protected HoldingDestination(EventLoop loop) {
    this.loop = loop;
  }

  /** Sends the call if a node is healthy, and returns whether it did. */
  protected abstract boolean trySend(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler);

  @Override
  public final void call(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    if (trySend(request, context, timeoutNanos, handler)) {
      return;
    }
    heldCalls.add(new HeldCall(request, context, loop.nanoTime() + timeoutNanos, handler));
    if (!isPolling) {
      isPolling = true;
      loop.execute(this::releaseHeldCalls);
    }
  }

  private void releaseHeldCalls() {
    long nowNanos = loop.nanoTime();
    for (int remaining = heldCalls.size(); remaining > 0; remaining--) {
      HeldCall call = heldCalls.element();
      long timeoutNanos = call.expiryNanos() - nowNanos;
      boolean isSent =
          timeoutNanos > 0 && trySend(call.request(), call.context(), timeoutNanos, call.handler());
      if (!isSent && timeoutNanos > 0 && isReachable()) {
        break;
      }
      heldCalls.remove();
      if (!isSent) {
        call.handler().onFailure(CallFailure.NOT_SENT);
      }
    }
    isPolling = !heldCalls.isEmpty();
    if (isPolling) {
      loop.schedule(POLL_NANOS, this::releaseHeldCalls);
    }
  }
}
