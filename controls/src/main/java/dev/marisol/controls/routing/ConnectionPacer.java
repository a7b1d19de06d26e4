package dev.marisol.controls.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.NanoClock;
import java.util.BitSet;

/**
 * Spreads out a client's first connections to the endpoints of a large tier. A client that takes
 * over from a failed sibling would otherwise open hundreds at once, stall, and pass its own load on
 * to the next. Not thread-safe. See journal/feed-relays.md.
 */
public final class ConnectionPacer {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(25);
  private static final int BURST_SIZE = 16;

  private final NanoClock clock;
  private final BitSet connected = new BitSet();
  private long nextDueNanos;

  /** Creates a pacer that allows 16 new connections at once, and 40 a second after that. */
  public ConnectionPacer(NanoClock clock) {
    this.clock = clock;
    this.nextDueNanos = clock.nanoTime();
  }

  /** Returns whether the endpoint with {@code index} is connected, or may be connected now. */
  public boolean tryConnect(int index) {
    if (connected.get(index)) {
      return true;
    }
    long nowNanos = clock.nanoTime();
    long debtNanos = Math.max(0, nextDueNanos - nowNanos) + INTERVAL_NANOS;
    if (debtNanos > BURST_SIZE * INTERVAL_NANOS) {
      return false;
    }
    nextDueNanos = nowNanos + debtNanos;
    connected.set(index);
    return true;
  }
}
