package dev.marisol.services.call;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.routing.FailureDetector;
import java.util.Arrays;

/** When each other node last replied. It outlasts a switch of controls. Confined to one loop. */
public final class RecentReplies {
  /** An idle endpoint is probed once in each keep-alive interval. */
  private static final long MAX_AGE_NANOS =
      FailureDetector.KEEP_ALIVE_INTERVAL.plusMillis(50).toNanos();

  private final NanoClock clock;
  private final long[] expiryNanosByNode;

  public RecentReplies(NanoClock clock, int nodeCount) {
    this.clock = clock;
    expiryNanosByNode = new long[nodeCount];
    Arrays.fill(expiryNanosByNode, clock.nanoTime());
  }

  void recordReply(int nodeIndex) {
    expiryNanosByNode[nodeIndex] = clock.nanoTime() + MAX_AGE_NANOS;
  }

  boolean hasRecentReply(int nodeIndex) {
    return expiryNanosByNode[nodeIndex] - clock.nanoTime() > 0;
  }
}
