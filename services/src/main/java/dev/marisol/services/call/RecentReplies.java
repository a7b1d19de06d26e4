package dev.marisol.services.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.NanoClock;
import java.util.Arrays;

/**
 * For how long each other node has been called without a reply. Time in which this node was idle or
 * stalled says nothing about the other, and does not count. It outlasts a switch of controls.
 * Confined to one loop.
 */
public final class RecentReplies {
  /** Half of the longest hold time. */
  private static final long MAX_SILENCE_NANOS = MILLISECONDS.toNanos(330);

  /** The interval between the probes of a node that is down. A longer gap counts as this. */
  private static final long MAX_CALL_GAP_NANOS = MILLISECONDS.toNanos(50);

  /**
   * A switch stalls every node and empties every budget. So for this long a silent node is probably
   * healthy, and a hedge is probably denied. See journal/switch-failed-bookings.md.
   */
  private static final long SWITCH_GRACE_NANOS = MILLISECONDS.toNanos(1000);

  private final NanoClock clock;
  private final long[] silenceNanosByNode;
  private final long[] lastCallNanosByNode;
  private long switchGraceEndNanos;

  public RecentReplies(NanoClock clock, int nodeCount) {
    this.clock = clock;
    switchGraceEndNanos = clock.nanoTime();
    silenceNanosByNode = new long[nodeCount];
    lastCallNanosByNode = new long[nodeCount];
    Arrays.fill(silenceNanosByNode, MAX_SILENCE_NANOS);
    Arrays.fill(lastCallNanosByNode, clock.nanoTime());
  }

  public void recordSwitch() {
    switchGraceEndNanos = clock.nanoTime() + SWITCH_GRACE_NANOS;
  }

  boolean isInSwitchGracePeriod() {
    return clock.nanoTime() - switchGraceEndNanos < 0;
  }

  void recordCall(int nodeIndex) {
    long nowNanos = clock.nanoTime();
    silenceNanosByNode[nodeIndex] +=
        Math.min(nowNanos - lastCallNanosByNode[nodeIndex], MAX_CALL_GAP_NANOS);
    lastCallNanosByNode[nodeIndex] = nowNanos;
  }

  void recordReply(int nodeIndex) {
    silenceNanosByNode[nodeIndex] = 0;
  }

  /** Returns false for a node that has never replied. */
  boolean hasRecentReply(int nodeIndex) {
    return silenceNanosByNode[nodeIndex] < MAX_SILENCE_NANOS;
  }
}
