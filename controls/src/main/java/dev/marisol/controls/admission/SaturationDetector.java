package dev.marisol.controls.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.NanoClock;
import java.util.function.LongSupplier;

/**
 * Measures the backlog of an event loop that only its CPU limits. Its queue is its socket buffers,
 * so a request's age is queue delay only for as long as the loop has had no idle time.
 *
 * <p>An inner tier reports this backlog so that its callers hold work back, since a refusal would
 * cost it as much as an answer. An entry tier has no such callers, and uses a {@link
 * SaturationQueue}. Confined to the loop.
 */
public final class SaturationDetector {
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(10);
  private static final double SATURATED_SHARE = 0.9;

  private final NanoClock clock;
  private final LongSupplier busyNanos;
  private long sampleStartNanos;
  private long sampleBusyNanos;
  private int saturatedSampleCount;
  private long saturatedNanos;
  private long backlogNanos;

  /** {@code busyNanos} is the cumulative time that the loop has spent working. */
  public SaturationDetector(NanoClock clock, LongSupplier busyNanos) {
    this.clock = clock;
    this.busyNanos = busyNanos;
    sampleStartNanos = clock.nanoTime();
    sampleBusyNanos = busyNanos.getAsLong();
  }

  /** Records that the loop has read a request that began at {@code startNanos}. */
  public void recordRequest(long startNanos) {
    long nowNanos = clock.nanoTime();
    if (nowNanos - sampleStartNanos >= SAMPLE_NANOS) {
      takeSample(nowNanos);
    }
    backlogNanos = Math.min(saturatedNanos, nowNanos - startNanos);
  }

  /** Returns the queue delay of the latest request. */
  public long getBacklogNanos() {
    return backlogNanos;
  }

  private void takeSample(long nowNanos) {
    long totalBusyNanos = busyNanos.getAsLong();
    long elapsedNanos = nowNanos - sampleStartNanos;
    boolean isSaturated = totalBusyNanos - sampleBusyNanos > SATURATED_SHARE * elapsedNanos;
    saturatedSampleCount = isSaturated ? saturatedSampleCount + 1 : 0;
    // A pause is one long sample, and must not count as sustained saturation.
    saturatedNanos =
        isSaturated
            ? Math.min(saturatedNanos + elapsedNanos, 5 * SAMPLE_NANOS * saturatedSampleCount)
            : 0;
    sampleStartNanos = nowNanos;
    sampleBusyNanos = totalBusyNanos;
  }
}
