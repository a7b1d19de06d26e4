package dev.marisol.testbed.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.StatusMessage;
import java.util.List;

/**
 * Records the advertised capacity at an interval. It stays with one gateway until that fails, since
 * each gateway that is asked connects to every node.
 */
final class CapacityPoller implements ReplyHandler {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final EventLoop loop;
  private final List<Caller> gateways;
  private final RiderHistoryWriter history;
  private final long originNanos;
  private int gateway;
  private boolean stopped;

  CapacityPoller(
      EventLoop loop, List<Caller> gateways, RiderHistoryWriter history, long originNanos) {
    this.loop = loop;
    this.gateways = gateways;
    this.history = history;
    this.originNanos = originNanos;
  }

  void start(long intervalNanos) {
    long delayNanos = Math.max(0, originNanos + intervalNanos - loop.nanoTime());
    loop.schedule(delayNanos, () -> pollGateway(intervalNanos));
  }

  void stop() {
    stopped = true;
  }

  private void pollGateway(long intervalNanos) {
    if (!stopped) {
      RequestContext context = RequestContext.DEFAULT;
      gateways.get(gateway).call(new StatusMessage.ReadCapacity(), context, TIMEOUT_NANOS, this);
      loop.schedule(intervalNanos, () -> pollGateway(intervalNanos));
    }
  }

  @Override
  public void onReply(Message reply) {
    if (!stopped && reply instanceof StatusMessage.Capacity capacity) {
      synchronized (history) {
        history.writeAdvertisedCapacity(
            loop.nanoTime() - originNanos, capacity.requestsPerSecond());
      }
    }
  }

  @Override
  public void onFailure(CallFailure failure) {
    gateway = (gateway + 1) % gateways.size();
  }
}
