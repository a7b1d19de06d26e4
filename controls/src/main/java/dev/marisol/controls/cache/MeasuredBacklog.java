package dev.marisol.controls.cache;

import dev.marisol.controls.NanoClock;

/**
 * The backlog of a server that reports none, estimated from this process's own calls. Thread-safe.
 *
 * <p>By Little's law, a new call takes {@code calls in flight * time between completions}. The
 * backlog is the excess of that over twice the unloaded latency, which leaves room for random
 * arrivals and for growth. The estimate rises with each call that starts, so it bounds a burst
 * before any slow reply has arrived. The unloaded latency is the lowest smoothed latency seen, and
 * follows the calls that start on a nearly idle server.
 */
public final class MeasuredBacklog implements BacklogSource {
  /** Fewer calls than this are no backlog, so a few slow queries never block the measurement. */
  private static final int MIN_CONCURRENCY = 4;

  private static final int SMOOTHING_COUNT = 32;

  private final NanoClock clock;
  private int inFlightCount;
  private int sampleCount;
  private long progressAtNanos;
  private long queuedAtNanos;
  private double intervalNanos;
  private double latencyNanos;

  /** Until a call has ended, a slow server cannot be told from a stalled one. */
  private double unloadedLatencyNanos = 250e6;

  /** Creates a source that has measured nothing yet. */
  public MeasuredBacklog(NanoClock clock) {
    this.clock = clock;
    this.queuedAtNanos = clock.nanoTime();
  }

  @Override
  public synchronized long getBacklogNanos() {
    if (inFlightCount < MIN_CONCURRENCY) {
      return 0;
    }
    double stalledNanos = (double) (clock.nanoTime() - progressAtNanos);
    double predictedNanos = Math.max(inFlightCount * intervalNanos, stalledNanos);
    return (long) Math.max(0, predictedNanos - 2 * unloadedLatencyNanos);
  }

  @Override
  public synchronized void recordStart() {
    if (inFlightCount++ == 0) {
      progressAtNanos = clock.nanoTime();
    }
  }

  @Override
  public synchronized void recordEnd(long callLatencyNanos, boolean isSuccess) {
    long nowNanos = clock.nanoTime();
    if (inFlightCount-- > MIN_CONCURRENCY) {
      queuedAtNanos = nowNanos;
    }
    if (!isSuccess) {
      return;
    }
    sampleCount = Math.min(sampleCount + 1, SMOOTHING_COUNT);
    if (sampleCount > 1) {
      intervalNanos += ((double) (nowNanos - progressAtNanos) - intervalNanos) / SMOOTHING_COUNT;
    }
    latencyNanos += ((double) callLatencyNanos - latencyNanos) / sampleCount;
    progressAtNanos = nowNanos;
    if (sampleCount == 1) {
      unloadedLatencyNanos = latencyNanos;
    } else if (nowNanos - queuedAtNanos >= callLatencyNanos) {
      // A gradual rise would stop as soon as it admitted one call more than MIN_CONCURRENCY.
      unloadedLatencyNanos =
          Math.max(
              unloadedLatencyNanos, Math.min((double) callLatencyNanos, 4 * unloadedLatencyNanos));
      latencyNanos = Math.max(latencyNanos, unloadedLatencyNanos);
    }
    unloadedLatencyNanos = Math.min(unloadedLatencyNanos, latencyNanos);
  }
}
