package dev.marisol.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AcceptQueueLimitTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long MAX_WAIT_NANOS = 300 * MILLISECOND;

  @Test
  void followsTheAcceptRateOnlyWhileConnectionsWaitTooLong() {
    AcceptQueueLimit limit = new AcceptQueueLimit();
    for (int index = 0; index < 1000; index++) {
      limit.recordAccept(index * MILLISECOND, MAX_WAIT_NANOS, MAX_WAIT_NANOS);
    }
    assertThat(limit.getLength()).isEqualTo(AcceptQueueLimit.MAX_LENGTH);

    for (int index = 1000; index < 1100; index++) {
      limit.recordAccept(index * MILLISECOND, 2 * MAX_WAIT_NANOS, MAX_WAIT_NANOS);
    }
    limit.recordAccept(1100 * MILLISECOND, MAX_WAIT_NANOS / 2, MAX_WAIT_NANOS);
    assertThat(limit.getLength()).isBetween(290, 310);

    limit.recordAccept(1101 * MILLISECOND, 0, MAX_WAIT_NANOS);
    assertThat(limit.getLength()).isEqualTo(AcceptQueueLimit.MAX_LENGTH);
  }
}
