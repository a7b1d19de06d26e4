package dev.marisol.services.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.routing.FailureDetector;
import dev.marisol.controls.routing.Health;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.StatusMessage.Ping;
import dev.marisol.services.protocol.StatusMessage.Pong;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;

/** Connects an endpoint to the {@link FailureDetector} of the {@code failover} control. */
final class MonitoredEndpoint extends Endpoint implements FailureDetector.Target {
  /** On a slow link a call ends this early, so that its rider gets a refusal and not a timeout. */
  private static final long REFUSAL_MARGIN_NANOS = MILLISECONDS.toNanos(10);

  private final Metrics metrics;
  private final Observer observer;
  private final FailureDetector detector;
  private boolean isKeptAlive;
  private long transitNanos;
  private int openProbeCount;

  MonitoredEndpoint(
      EndpointFactory factory, FailoverTimes times, int nodeIndex, Observer observer) {
    super(factory.environment(), nodeIndex, factory.limit(), factory.replies());
    this.metrics = factory.metrics();
    this.observer = observer;
    this.detector = times.createFailureDetector(loop, this);
    if (factory.replies().hasRecentReply(nodeIndex)) {
      // A node that was never heard would get no hold time.
      detector.recordReply();
    }
  }

  @Override
  public Health getHealth() {
    return detector.getHealth();
  }

  @Override
  public boolean isSilent() {
    return detector.isSilent();
  }

  @Override
  public long getRoundTripNanos() {
    return detector.getRoundTripNanos();
  }

  @Override
  public void keepAlive() {
    if (!isKeptAlive) {
      isKeptAlive = true;
      detector.keepAlive();
    }
  }

  @Override
  public void stopKeepAlive() {
    isKeptAlive = false;
    detector.stopKeepAlive();
  }

  @Override
  public void close() {
    detector.stop();
    super.close();
  }

  @Override
  public void call(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    boolean isSlow = getRoundTripNanos() > REFUSAL_MARGIN_NANOS;
    long allowedNanos = isSlow ? timeoutNanos - REFUSAL_MARGIN_NANOS : timeoutNanos;
    if (isSlow && getRoundTripNanos() > allowedNanos) {
      handler.failLater(loop, CallFailure.NOT_SENT);
      keepAlive();
      return;
    }
    super.call(request, detector.reserveRoundTrip(context, transitNanos), allowedNanos, handler);
    detector.recordCall();
  }

  @Override
  public void onReplyReceived(long backlogNanos) {
    super.onReplyReceived(backlogNanos);
    detector.recordReply();
  }

  @Override
  public void onConnected() {
    detector.recordConnect();
  }

  @Override
  public void onDisconnected() {
    detector.recordDisconnect();
  }

  @Override
  public void sendProbe(long timeoutNanos, Runnable onReply) {
    openProbeCount++;
    super.call(new Ping(), RequestContext.DEFAULT, timeoutNanos, new Probe(onReply));
  }

  @Override
  public boolean isCallerThrottled() {
    return loop.isThrottled();
  }

  @Override
  public boolean hasPendingCalls() {
    return client.getPendingCalls().size() > openProbeCount;
  }

  @Override
  public void onHealthChanged(Health previous, Health current) {
    if (previous == Health.HEALTHY) {
      metrics.increment(Metric.FAILOVERS);
      observer.onUnhealthy();
    }
    if (current == Health.SUSPECT) {
      warnPendingCalls();
    } else if (current == Health.DOWN && !client.isDown()) {
      abandonPendingCalls();
    }
  }

  @Override
  void abandonPendingCalls() {
    client
        .getPendingCalls()
        .failMatching(handler -> !(handler instanceof Probe), CallFailure.TIMEOUT);
  }

  @Override
  public void onRoundTripMeasured(long roundTripNanos) {
    observer.onRoundTripMeasured(roundTripNanos);
  }

  private final class Probe implements ReplyHandler {
    private final Runnable onReply;
    private final long sentNanos = loop.nanoTime();

    Probe(Runnable onReply) {
      this.onReply = onReply;
    }

    @Override
    public void onReply(Message reply) {
      openProbeCount--;
      // After a stall of this node's clock, the other's estimate exceeds the round trip.
      transitNanos =
          reply instanceof Pong pong && pong.transitNanos() <= loop.nanoTime() - sentNanos
              ? pong.transitNanos()
              : 0;
      onReply.run();
    }

    @Override
    public void onFailure(CallFailure failure) {
      openProbeCount--;
    }
  }
}
