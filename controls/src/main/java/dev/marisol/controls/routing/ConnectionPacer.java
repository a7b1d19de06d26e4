package dev.marisol.controls.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.NanoClock;
import java.util.BitSet;
import java.util.function.LongSupplier;

/**
 * Spreads out a client's first connections to the endpoints of a large tier. A client that takes
 * over from a failed sibling would otherwise open hundreds at once, stall, and pass its own load on
 * to the next. Not thread-safe. See journal/feed-relays.md.
 */
public final class ConnectionPacer {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(25);
  private static final int BURST_SIZE = 16;
  private static final long MIN_LAG_NANOS = MILLISECONDS.toNanos(5);

  private final NanoClock clock;
  private final LongSupplier lagNanos;
  private final BitSet connected = new BitSet();
  private long nextDueNanos;

  /**
   * Creates a pacer that allows 16 new connections at once, and 40 a second after that. It allows
   * any number while {@code lagNanos}, the lag of the client's event loop, is under 5 ms.
   */
  public ConnectionPacer(NanoClock clock, LongSupplier lagNanos) {
    this.clock = clock;
    this.lagNanos = lagNanos;
    this.nextDueNanos = clock.nanoTime();
  }

  /** Returns whether the endpoint with {@code index} is connected, or may be connected now. */
  public boolean tryConnect(int index) {
    if (connected.get(index)) {
      return true;
    }
    long nowNanos = clock.nanoTime();
    long debtNanos = Math.max(0, nextDueNanos - nowNanos) + INTERVAL_NANOS;
    if (debtNanos <= BURST_SIZE * INTERVAL_NANOS) {
      nextDueNanos = nowNanos + debtNanos;
    } else if (lagNanos.getAsLong() >= MIN_LAG_NANOS) {
      return false;
    }
    connected.set(index);
    return true;
  }
}
