package dev.marisol.runtime.fault;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.SplittableRandom;

/**
 * The outgoing network interface of one process under a packet fault. It is a drop-tail queue that
 * sends at a fixed packet rate, behind a random loss. Thread-safe, since all event loops of the
 * process share it. They must share a clock too.
 */
public final class PacketQueue {
  static final long DROPPED = -1;

  private static final int MIN_CAPACITY = 8;

  private final SplittableRandom random;

  /** When the interface has sent all that it has accepted. */
  private long idleAtNanos = Long.MIN_VALUE;

  public PacketQueue(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns how long a packet that is sent at {@code nowNanos} waits, or {@link #DROPPED}. */
  synchronized long offerPacket(long nowNanos, PacketConditions conditions) {
    if (conditions.lossShare() > 0 && random.nextDouble() < conditions.lossShare()) {
      return DROPPED;
    }
    if (conditions.maxRate() == PacketConditions.NO_LIMIT) {
      return 0;
    }
    long packetNanos = SECONDS.toNanos(1) / conditions.maxRate();
    long waitNanos = Math.max(idleAtNanos, nowNanos) - nowNanos;
    if (waitNanos > Math.max(conditions.maxQueueNanos(), MIN_CAPACITY * packetNanos)) {
      return DROPPED;
    }
    idleAtNanos = nowNanos + waitNanos + packetNanos;
    return waitNanos;
  }
}
