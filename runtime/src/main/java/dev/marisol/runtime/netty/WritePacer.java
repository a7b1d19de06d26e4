package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.TcpStatistics;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Keeps an interval between the writes of one connection, so that more messages share a packet as
 * the network fills. Real and simulated connections share it. See journal/write-pacing.md.
 *
 * <p>TCP limits the bytes in flight, not the packets per second, and a chain's writes are small. So
 * the interval follows what TCP reports about the connection:
 *
 * <ul>
 *   <li>After a loss it doubles, from 4 ms up to 32 ms.
 *   <li>While packets queue it is at least half their delay, up to 100 ms. A deep queue then holds
 *       two or three packets of each connection.
 *   <li>It halves in each half second. With 1% loss in both directions it settles near 10 ms.
 * </ul>
 *
 * <p>A host that stalls also causes retransmissions and long round trips, which fewer packets would
 * not prevent. So both count only if they outlast the next samples.
 *
 * <p>The remote end is told of each rise and adopts it, since its writes cost this host
 * acknowledgements. A write that follows a longer silence than the interval is never delayed.
 */
public final class WritePacer {
  /** What {@link #recordWrite} returns when the remote end need not be told. */
  public static final long NO_RISE = 0;

  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Loss may be random, and a longer interval then only delays the repair of each loss. */
  private static final long MAX_LOSS_INTERVAL_NANOS = MILLISECONDS.toNanos(32);

  private static final long FIRST_LOSS_INTERVAL_NANOS = MILLISECONDS.toNanos(4);

  /** A shorter interval merges too few writes to pay for its timers. */
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  /**
   * A receiver delays the acknowledgement of one or two packets for up to 40 ms, which the round
   * trip includes. Only with more in flight does a long round trip show a queue.
   */
  private static final int MIN_QUEUED_PACKETS = 3;

  /**
   * A queue must show in this many samples in a row. The smoothed delay of a stall fades sooner.
   */
  private static final int QUEUE_SAMPLE_COUNT = 3;

  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final double HALF_LIFE_NANOS = MILLISECONDS.toNanos(500);

  /** The interval as of {@link #decayedNanos}, or 0. */
  private long intervalNanos;

  private long decayedNanos;
  private long sampledNanos;
  private long writtenNanos;
  private long lossCount;
  private long previousRetransmissionCount;

  /** The queue delays of the latest samples, as a ring buffer. */
  private final long[] queueDelayNanos = new long[QUEUE_SAMPLE_COUNT];

  private int sampleIndex;

  public WritePacer(long nowNanos) {
    decayedNanos = nowNanos;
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
    return nowNanos - sampledNanos >= SAMPLE_INTERVAL_NANOS
        ? recordSample(nowNanos, statistics.get())
        : NO_RISE;
  }

  /** Raises the interval to that of the remote end, within this class's limit. */
  public void adoptInterval(long nowNanos, long remoteIntervalNanos) {
    decayInterval(nowNanos);
    raiseInterval(remoteIntervalNanos);
  }

  private long recordSample(long nowNanos, TcpStatistics statistics) {
    sampledNanos = nowNanos;
    decayInterval(nowNanos);
    long previousNanos = intervalNanos;
    sampleIndex = (sampleIndex + 1) % QUEUE_SAMPLE_COUNT;
    queueDelayNanos[sampleIndex] = statistics.queueDelayNanos();
    if (statistics.inFlightCount() >= MIN_QUEUED_PACKETS) {
      raiseInterval(Arrays.stream(queueDelayNanos).min().orElseThrow() / 2);
    }
    // By the next sample, the remote end has reported a needless retransmission as a duplicate.
    long newLossCount = Math.min(previousRetransmissionCount, statistics.retransmissionCount());
    if (newLossCount > lossCount) {
      raiseInterval(
          Math.min(
              MAX_LOSS_INTERVAL_NANOS, Math.max(FIRST_LOSS_INTERVAL_NANOS, 2 * previousNanos)));
    }
    lossCount = newLossCount;
    previousRetransmissionCount = statistics.retransmissionCount();
    return intervalNanos > previousNanos ? intervalNanos : NO_RISE;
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
      double halfLifeCount = (double) (nowNanos - decayedNanos) / HALF_LIFE_NANOS;
      raiseInterval((long) (previousNanos * StrictMath.pow(0.5, halfLifeCount)));
    }
    decayedNanos = nowNanos;
  }
}
