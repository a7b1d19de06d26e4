package dev.marisol.controls.admission;

import dev.marisol.controls.NanoClock;

/**
 * Tells a burst, which a long queue absorbs, from an overload that has filled that queue.
 * Thread-safe.
 */
final class OverloadEpisode {
  /**
   * An episode ends once the queue has stayed clear of its limits for this long, or a worker is
   * idle.
   */
  private static final long END_NANOS = 1_000_000_000;

  private final NanoClock clock;
  private long idleNanos;
  private long startNanos;
  private long lastFullNanos;

  OverloadEpisode(NanoClock clock) {
    this.clock = clock;
    this.idleNanos = clock.nanoTime();
    lastFullNanos = idleNanos - END_NANOS;
  }

  synchronized void recordFullQueue() {
    long nowNanos = clock.nanoTime();
    if (nowNanos - lastFullNanos >= END_NANOS) {
      startNanos = nowNanos;
    }
    lastFullNanos = nowNanos;
  }

  synchronized void recordIdleWorker() {
    idleNanos = clock.nanoTime();
    lastFullNanos = idleNanos - END_NANOS;
  }

  /** Returns how long the queue has grown since a worker was idle, or how long it took to fill. */
  synchronized long getGrowthNanos() {
    long nowNanos = clock.nanoTime();
    return (nowNanos - lastFullNanos >= END_NANOS ? nowNanos : startNanos) - idleNanos;
  }

  /** Returns 0 outside an episode. */
  synchronized long getDurationNanos() {
    long nowNanos = clock.nanoTime();
    return nowNanos - lastFullNanos >= END_NANOS ? 0 : nowNanos - startNanos;
  }
}
