package dev.marisol.runtime;

/**
 * What {@code TCP_INFO} tells a process about the path of one connection.
 *
 * @param retransmissionCount the packets that were sent again so far, less those that the remote
 *     end has reported as duplicates
 * @param queueDelayNanos the smoothed time from a packet to its acknowledgement, less the shortest
 *     such time of the path
 * @param inFlightCount the packets that have not been acknowledged
 */
public record TcpStatistics(long retransmissionCount, long queueDelayNanos, long inFlightCount) {
  public static final TcpStatistics NONE = new TcpStatistics(0, 0, 0);

  /** The timeouts in a row at which a connection is reset. They take about 1.5 s. */
  public static final int MAX_RETRANSMISSIONS = 3;

  /** Returns the statistics of both paths in series. */
  public TcpStatistics add(TcpStatistics other) {
    return new TcpStatistics(
        retransmissionCount + other.retransmissionCount,
        queueDelayNanos + other.queueDelayNanos,
        inFlightCount + other.inFlightCount);
  }
}
