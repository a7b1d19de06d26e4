package dev.marisol.testbed.load;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.routing.EndpointSelector;
import dev.marisol.controls.routing.FailureDetector;
import dev.marisol.controls.routing.Health;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.call.FailoverTimes;
import dev.marisol.services.call.ForwardingHandler;
import dev.marisol.services.protocol.StatusMessage.Ping;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/** Connects a gateway's client to a {@link FailureDetector}, which one generator's riders share. */
final class MonitoredGateway implements Caller, FailureDetector.Target, EndpointSelector.Candidate {
  private final Caller client;
  private final NanoClock clock;
  private final LongConsumer onRoundTrip;
  private final FailureDetector detector;

  /** In send order, from the oldest open call on. */
  private final ArrayDeque<OpenCall> calls = new ArrayDeque<>();

  MonitoredGateway(
      Caller client, FailoverTimes times, Scheduler scheduler, LongConsumer onRoundTrip) {
    this.client = client;
    this.clock = scheduler;
    this.onRoundTrip = onRoundTrip;
    this.detector = times.createFailureDetector(scheduler, this);
  }

  @Override
  public void call(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {

    OpenCall call = new OpenCall(handler);
    calls.add(call);
    client.call(
        request,
        detector.reserveRoundTrip(
            context.withDeadline(Deadline.of(clock, clock.nanoTime(), timeoutNanos)), 0),
        timeoutNanos,
        call);
    detector.recordCall();
  }

  @Override
  public Health getHealth() {
    return detector.getHealth();
  }

  @Override
  public void sendProbe(long timeoutNanos, Runnable onReply) {
    client.call(
        new Ping(),
        RequestContext.DEFAULT,
        timeoutNanos,
        ReplyHandler.of(reply -> onReply.run(), failure -> {}));
  }

  @Override
  public boolean hasPendingCalls() {
    return !calls.isEmpty();
  }

  @Override
  public void onHealthChanged(Health previous, Health current) {
    if (previous == Health.HEALTHY) {
      warnOpenCalls();
    }
  }

  @Override
  public void onRoundTripMeasured(long roundTripNanos) {
    onRoundTrip.accept(roundTripNanos);
  }

  @Override
  public void onProbeLost() {
    warnOpenCalls();
  }

  /** Returns whether a hedge sent here would be answered within {@code maxRoundTripNanos}. */
  boolean isResponsive(long maxRoundTripNanos) {
    return detector.isResponsive() && detector.getRoundTripNanos() <= maxRoundTripNanos;
  }

  private void warnOpenCalls() {
    calls.stream().filter(call -> call.isOpen).toList().forEach(ReplyHandler::onEndpointSilent);
  }

  private final class OpenCall extends ForwardingHandler {
    private boolean isOpen = true;

    OpenCall(ReplyHandler handler) {
      super(handler);
    }

    @Override
    public void onReply(Message reply) {
      endCall();
      detector.recordReply();
      super.onReply(reply);
    }

    @Override
    public void onFailure(CallFailure failure) {
      endCall();
      if (failure == CallFailure.NOT_SENT) {
        detector.recordDisconnect();
      }
      super.onFailure(failure);
    }

    private void endCall() {
      isOpen = false;
      while (!calls.isEmpty() && !calls.element().isOpen) {
        calls.remove();
      }
    }
  }
}
