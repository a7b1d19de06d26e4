package dev.marisol.services.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Timer;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.StatusMessage.Ping;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import org.jspecify.annotations.Nullable;

/**
 * The failure detector of the {@code failover} control. Replies prove a peer alive. After one check
 * interval without any it is pinged; an unanswered ping makes it suspect, and staying suspect for
 * the hold time makes it down. Only a ping answered within the maximum round trip restores it.
 */
final class MonitoredEndpoint extends Endpoint {
  private static final long CHECK_NANOS = MILLISECONDS.toNanos(10);
  private static final long DOWN_CHECK_NANOS = MILLISECONDS.toNanos(50);
  private static final long PING_GRACE_NANOS = MILLISECONDS.toNanos(18);

  private final Metrics metrics;
  private final long holdNanos;
  private final long maxRoundTripNanos;
  private Health health = Health.HEALTHY;
  private boolean isKeptAlive;
  private boolean hasReplied;
  private boolean isPinging;
  private long silentSinceNanos;
  private long roundTripNanos;
  private long lastSampleNanos;
  private long checkDueNanos;
  private boolean isIdle = true;
  private @Nullable Timer idleTimer;

  MonitoredEndpoint(
      Environment environment,
      int nodeIndex,
      QueueDelayLimit limit,
      Metrics metrics,
      long holdNanos,
      long maxRoundTripNanos) {
    super(environment, nodeIndex, limit);
    this.metrics = metrics;
    this.holdNanos = holdNanos;
    this.maxRoundTripNanos = maxRoundTripNanos;
  }

  @Override
  public Health getHealth() {
    return health;
  }

  @Override
  public long getSilenceNanos() {
    return health == Health.HEALTHY ? 0 : loop.nanoTime() - silentSinceNanos;
  }

  @Override
  public void keepAlive() {
    isKeptAlive = true;
    sendPing();
    startChecking();
  }

  @Override
  public void call(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    super.call(request, context, timeoutNanos, handler);
    startChecking();
  }

  @Override
  public void onReplyReceived(long backlogNanos) {
    super.onReplyReceived(backlogNanos);
    hasReplied = true;
  }

  @Override
  public void onConnected() {
    if (health != Health.HEALTHY) {
      sendPing();
    }
  }

  @Override
  public void onDisconnected() {
    setUnhealthy(Health.DOWN);
    startChecking();
  }

  private void startChecking() {
    if (isIdle) {
      isIdle = false;
      if (idleTimer != null) {
        idleTimer.cancel();
      }
      scheduleCheck(CHECK_NANOS);
    }
  }

  private void scheduleCheck(long delayNanos) {
    checkDueNanos = loop.nanoTime() + delayNanos;
    loop.schedule(delayNanos, this::checkHealth);
  }

  private void checkHealth() {
    long nowNanos = loop.nanoTime();
    // While this process was stalled, it could not have heard the peer.
    silentSinceNanos += nowNanos - checkDueNanos > CHECK_NANOS / 2 ? nowNanos - checkDueNanos : 0;
    if (health != Health.HEALTHY) {
      if (health == Health.SUSPECT && nowNanos - silentSinceNanos > holdNanos) {
        health = Health.DOWN;
        client.getPendingCalls().failAll(CallFailure.TIMEOUT);
      }
      sendPing();
    } else if (hasReplied) {
      isPinging = false;
    } else if (!isPinging) {
      isPinging = true;
      silentSinceNanos = nowNanos;
      sendPing();
    } else if (nowNanos - silentSinceNanos > PING_GRACE_NANOS + 2 * roundTripNanos) {
      setUnhealthy(Health.SUSPECT);
      client.getPendingCalls().listHandlers().forEach(ReplyHandler::onEndpointSilent);
    }
    hasReplied = false;
    if (health != Health.HEALTHY || isPinging || client.getPendingCalls().size() > 0) {
      scheduleCheck(health == Health.DOWN ? DOWN_CHECK_NANOS : CHECK_NANOS);
    } else {
      isIdle = true;
      idleTimer =
          isKeptAlive ? loop.schedule(FailoverPolicy.KEEP_ALIVE_NANOS, this::keepAlive) : null;
    }
  }

  private void setUnhealthy(Health newHealth) {
    if (health == Health.HEALTHY) {
      metrics.increment(Metric.FAILOVERS);
    }
    health = newHealth;
  }

  private void sendPing() {
    long sentNanos = loop.nanoTime();
    client.call(
        new Ping(),
        RequestContext.DEFAULT,
        maxRoundTripNanos,
        new ReplyHandler() {
          @Override
          public void onReply(Message reply) {
            // The lesser of two samples, so that the ping that spans a pause does not count as
            // latency.
            long sampleNanos = loop.nanoTime() - sentNanos;
            roundTripNanos = Math.min(sampleNanos, lastSampleNanos);
            lastSampleNanos = sampleNanos;
            health = Health.HEALTHY;
          }

          @Override
          public void onFailure(CallFailure failure) {}
        });
  }
}
