package dev.marisol.runtime.fault;

/**
 * What happens to the packets that one node sends, including its acknowledgements.
 *
 * @param lossShare the share of packets that are dropped at random, in [0, 1]
 * @param maxRate the packets per second above which packets are queued and then dropped, or {@link
 *     #NO_LIMIT}
 * @param maxQueueNanos the longest wait under {@code maxRate}; the queue holds at least 8 packets
 */
public record PacketConditions(double lossShare, int maxRate, long maxQueueNanos) {
  public static final int NO_LIMIT = Integer.MAX_VALUE;
  public static final PacketConditions HEALTHY = new PacketConditions(0, NO_LIMIT, 0);

  public PacketConditions {
    if (!(lossShare >= 0 && lossShare <= 1) || maxRate < 1) {
      throw new IllegalArgumentException(
          "lossShare must be in [0, 1] and maxRate at least 1, got %s and %d"
              .formatted(lossShare, maxRate));
    }
  }

  public static PacketConditions ofLoss(double lossShare) {
    return new PacketConditions(lossShare, NO_LIMIT, 0);
  }

  public static PacketConditions ofLimit(int maxRate, long maxQueueNanos) {
    return new PacketConditions(0, maxRate, maxQueueNanos);
  }

  boolean isHealthy() {
    return lossShare == 0 && maxRate == NO_LIMIT;
  }

  /**
   * Returns both conditions in effect at once. Losses are independent, and the lower limit holds.
   */
  PacketConditions combineWith(PacketConditions other) {
    PacketConditions slower = other.maxRate < maxRate ? other : this;
    return new PacketConditions(
        1 - (1 - lossShare) * (1 - other.lossShare), slower.maxRate, slower.maxQueueNanos);
  }
}
