package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.TcpStatistics;
import java.util.function.Supplier;

/**
 * Keeps an interval between the writes of one connection, so that more messages share a packet as
 * the network fills. Real and simulated connections share it. See journal/write-pacing.md.
 *
 * <p>TCP limits the bytes in flight, not the packets per second, and a chain's writes are small. So
 * the interval follows what TCP reports about the connection:
 *
 * <ul>
 *   <li>It doubles after a retransmission, and halves in each half second. With a loss rate {@code
 *       p} it settles near {@code p} seconds, counting both directions.
 *   <li>It is at least half the round trip, so a deep queue holds two packets of each connection.
 * </ul>
 *
 * <p>The remote end is told of each rise and adopts it, since its writes cost this host
 * acknowledgements. A write that follows a longer silence than the interval is never delayed.
 */
public final class WritePacer {
  /** Below Linux's delay of an acknowledgement, which would then need a packet of its own. */
  public static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(32);

  /** What {@link #recordWrite} returns when the remote end need not be told. */
  public static final long NO_RISE = 0;

  private static final long FIRST_INTERVAL_NANOS = MILLISECONDS.toNanos(4);
  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final double HALF_LIFE_NANOS = MILLISECONDS.toNanos(500);

  /** A shorter interval merges too few writes to pay for its timers. */
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  /** The interval as of {@link #sampledNanos}, or 0. */
  private long intervalNanos;

  private long sampledNanos;
  private long writtenNanos;
  private long retransmissionCount;

  public WritePacer(long nowNanos) {
    sampledNanos = nowNanos;
    writtenNanos = nowNanos - MAX_INTERVAL_NANOS;
  }

  /** Returns how long the next write must wait, if the interval is at least {@code minNanos}. */
  public long getDelayNanos(long nowNanos, long minNanos) {
    return Math.max(0, writtenNanos + Math.max(minNanos, intervalNanos) - nowNanos);
  }

  /**
   * Records a write that is about to start, and updates the interval at most every 20 ms.
   *
   * @return the interval for the remote end's {@link #adoptInterval}, or {@link #NO_RISE}
   */
  public long recordWrite(long nowNanos, Supplier<TcpStatistics> statistics) {
    writtenNanos = nowNanos;
    return isSampleDue(nowNanos) ? recordSample(nowNanos, statistics.get()) : NO_RISE;
  }

  private boolean isSampleDue(long nowNanos) {
    return nowNanos - sampledNanos >= SAMPLE_INTERVAL_NANOS;
  }

  private long recordSample(long nowNanos, TcpStatistics statistics) {
    decayInterval(nowNanos);
    boolean hasRetransmitted = statistics.retransmissionCount() > retransmissionCount;
    retransmissionCount = statistics.retransmissionCount();
    long previousNanos = intervalNanos;
    raiseInterval(statistics.roundTripNanos() / 2);
    if (hasRetransmitted) {
      raiseInterval(Math.max(FIRST_INTERVAL_NANOS, 2 * previousNanos));
    }
    return intervalNanos > previousNanos ? intervalNanos : NO_RISE;
  }

  /** Raises the interval to that of the remote end, up to {@link #MAX_INTERVAL_NANOS}. */
  public void adoptInterval(long nowNanos, long remoteIntervalNanos) {
    if (isSampleDue(nowNanos - SAMPLE_INTERVAL_NANOS)) {
      decayInterval(nowNanos - SAMPLE_INTERVAL_NANOS);
    }
    raiseInterval(remoteIntervalNanos);
  }

  private void raiseInterval(long nanos) {
    if (nanos >= MIN_INTERVAL_NANOS) {
      intervalNanos = Math.max(intervalNanos, Math.min(nanos, MAX_INTERVAL_NANOS));
    }
  }

  private void decayInterval(long nowNanos) {
    long previousNanos = intervalNanos;
    intervalNanos = 0;
    if (previousNanos > 0) {
      double halfLifeCount = (double) (nowNanos - sampledNanos) / HALF_LIFE_NANOS;
      raiseInterval((long) (previousNanos * StrictMath.pow(0.5, halfLifeCount)));
    }
    sampledNanos = nowNanos;
  }
}
