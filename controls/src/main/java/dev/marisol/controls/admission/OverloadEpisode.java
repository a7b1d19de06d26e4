package dev.marisol.controls.admission;

import dev.marisol.controls.NanoClock;

/**
 * Tells a burst, which a long queue absorbs, from an overload that has filled that queue.
 * Thread-safe.
 */
final class OverloadEpisode {
  /** An episode ends once the queue has stayed clear of its limits for this long. */
  private static final long END_NANOS = 1_000_000_000;

  private final NanoClock clock;
  private long startNanos;
  private long lastFullNanos;

  OverloadEpisode(NanoClock clock) {
    this.clock = clock;
    this.lastFullNanos = clock.nanoTime() - END_NANOS;
  }

  synchronized void recordFullQueue() {
    long nowNanos = clock.nanoTime();
    if (nowNanos - lastFullNanos >= END_NANOS) {
      startNanos = nowNanos;
    }
    lastFullNanos = nowNanos;
  }

  /** Returns 0 outside an episode. */
  synchronized long getDurationNanos() {
    long nowNanos = clock.nanoTime();
    return nowNanos - lastFullNanos >= END_NANOS ? 0 : nowNanos - startNanos;
  }
}
