package dev.marisol.proxy;

import static dev.marisol.proxy.AcceptThrottle.MAX_PAUSE_NANOS;
import static dev.marisol.proxy.AcceptThrottle.MIN_DELAY_NANOS;
import static dev.marisol.proxy.AcceptThrottle.PAUSE_RATIO;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AcceptThrottleTest {
  private static final int MAX_CONNECTION_COUNT = 2;

  private long delayNanos;
  private final AcceptThrottle throttle =
      new AcceptThrottle(MAX_CONNECTION_COUNT, () -> delayNanos);
  private final EmbeddedChannel listener = new EmbeddedChannel(throttle);

  @BeforeEach
  void freezeTime() {
    listener.freezeTime();
  }

  @Test
  void acceptsWithoutAPauseWhileRequestsWaitBriefly() {
    acceptBatch(MIN_DELAY_NANOS - 1);

    assertThat(isAcceptingAfter(0)).isTrue();
  }

  @Test
  void pausesAfterEachBatchWhileRequestsWait() {
    acceptBatch(MIN_DELAY_NANOS);
    assertThat(isAcceptingAfter(PAUSE_RATIO * MIN_DELAY_NANOS - 1)).isFalse();
    assertThat(isAcceptingAfter(1)).isTrue();

    acceptBatch(SECONDS.toNanos(10));
    assertThat(isAcceptingAfter(MAX_PAUSE_NANOS - 1)).isFalse();
    assertThat(isAcceptingAfter(1)).isTrue();
  }

  @Test
  void acceptsOnlyWhenNeitherAPauseNorTheConnectionLimitApplies() {
    acceptBatch(MIN_DELAY_NANOS);
    throttle.addConnectionCount(listener, 1);
    throttle.addConnectionCount(listener, 1);
    assertThat(isAcceptingAfter(MAX_PAUSE_NANOS)).isFalse();

    acceptBatch(MIN_DELAY_NANOS);
    throttle.addConnectionCount(listener, -1);
    assertThat(isAcceptingAfter(0)).isFalse();
    assertThat(isAcceptingAfter(MAX_PAUSE_NANOS)).isTrue();
  }

  private void acceptBatch(long newDelayNanos) {
    delayNanos = newDelayNanos;
    listener.pipeline().fireChannelReadComplete();
  }

  private boolean isAcceptingAfter(long nanos) {
    listener.advanceTimeBy(nanos, NANOSECONDS);
    listener.runPendingTasks();
    return listener.config().isAutoRead();
  }
}
