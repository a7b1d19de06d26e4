package dev.marisol.controls.cache;

import dev.marisol.controls.NanoClock;
import java.util.ArrayDeque;

/**
 * The backlog of a server that reports none, estimated from this process's own calls. Thread-safe.
 *
 * <p>There is no backlog without evidence of a queue: 32 consecutive calls that each took over
 * twice the unloaded latency. In a queue no call is fast, whereas a slow or uneven server that has
 * room soon ends one in time. With that evidence, a new call takes {@code calls in flight * time
 * between completions} by Little's law, and the backlog is the excess of that over twice the
 * unloaded latency. See journal/look-aside-cache.md.
 */
public final class MeasuredBacklog implements BacklogSource {
  /** A call that joins fewer than this many measures the unloaded latency. */
  private static final int MIN_CONCURRENCY = 4;

  private static final int EVIDENCE_CALL_COUNT = 32;

  /** A mean that becomes a moving average after {@code maxWeight} samples. */
  private static final class Average {
    private final int maxWeight;
    private int weight;
    private double nanos;

    Average(int maxWeight) {
      this.maxWeight = maxWeight;
    }

    void addSample(long sampleNanos) {
      weight = Math.min(weight + 1, maxWeight);
      nanos += ((double) sampleNanos - nanos) / weight;
    }
  }

  private final NanoClock clock;
  private final Average interval = new Average(32);
  private final Average unloadedLatency = new Average(MIN_CONCURRENCY);

  /** Of one call at a time. A sample of the calls that end would favor the fast ones. */
  private final Average probeLatency = new Average(8);

  /** The start times of the calls after the last fast one that are not yet counted as slow. */
  private final ArrayDeque<Long> startTimes = new ArrayDeque<>();

  private int slowCallCount;

  /** By how many the recent slow failures, such as timeouts, outnumber the answers. */
  private int excessFailureCount;

  private int inFlightCount;
  private boolean isProbing;
  private long progressAtNanos;

  /** Twice the unloaded latency. Until that is measured, no call counts as slow. */
  private long slowNanos = Long.MAX_VALUE;

  /** Creates a source that has measured nothing yet. */
  public MeasuredBacklog(NanoClock clock) {
    this.clock = clock;
  }

  @Override
  public synchronized long getBacklogNanos() {
    long nowNanos = clock.nanoTime();
    countSlowCalls(nowNanos);
    if (inFlightCount < MIN_CONCURRENCY || slowCallCount < EVIDENCE_CALL_COUNT) {
      return 0;
    }
    long predictedNanos =
        Math.max((long) (inFlightCount * interval.nanos), nowNanos - progressAtNanos);
    return Math.max(0, predictedNanos - slowNanos);
  }

  @Override
  public synchronized Call recordStart() {
    long startNanos = clock.nanoTime();
    boolean isUnloaded = inFlightCount < MIN_CONCURRENCY;
    boolean isProbe = !isProbing;
    if (inFlightCount++ == 0) {
      progressAtNanos = startNanos;
      startTimes.clear();
      slowCallCount = 0;
      interval.weight = 0;
    }
    isProbing = true;
    countSlowCalls(startNanos);
    startTimes.add(startNanos);
    return isAnswered -> recordEnd(startNanos, isUnloaded, isProbe, isAnswered);
  }

  private synchronized void recordEnd(
      long startNanos, boolean isUnloaded, boolean isProbe, boolean isAnswered) {
    long nowNanos = clock.nanoTime();
    long latencyNanos = nowNanos - startNanos;
    inFlightCount--;
    isProbing &= !isProbe;
    if (latencyNanos <= slowNanos) {
      slowCallCount = 0;
      while (!startTimes.isEmpty() && startTimes.element() - startNanos <= 0) {
        startTimes.remove();
      }
    }
    if (!isAnswered) {
      if (unloadedLatency.weight < MIN_CONCURRENCY && inFlightCount >= EVIDENCE_CALL_COUNT) {
        // The server has answered almost nothing, so its calls are timing out.
        slowNanos = latencyNanos / 2;
      } else if (latencyNanos >= unloadedLatency.nanos
          && inFlightCount >= EVIDENCE_CALL_COUNT
          && ++excessFailureCount == EVIDENCE_CALL_COUNT) {
        // A pause can raise the unloaded latency so far that calls time out before they are slow.
        excessFailureCount = 0;
        slowNanos = Math.min(slowNanos, latencyNanos / 2);
        unloadedLatency.nanos = slowNanos / 2.0;
      }
      return;
    }
    excessFailureCount = Math.max(0, excessFailureCount - 1);
    // The first answer of a busy period measures a latency, not the time between completions.
    interval.addSample(interval.weight == 0 ? 0 : nowNanos - progressAtNanos);
    progressAtNanos = nowNanos;
    if (isProbe) {
      probeLatency.addSample(latencyNanos);
    }
    if (isUnloaded) {
      unloadedLatency.addSample(latencyNanos);
      probeLatency.nanos = Math.max(probeLatency.nanos, unloadedLatency.nanos);
    } else if (probeLatency.weight == probeLatency.maxWeight) {
      // The factor keeps a run of fast probes from lowering it for good.
      unloadedLatency.nanos = Math.min(unloadedLatency.nanos, 2 * probeLatency.nanos);
    }
    // One call can be fast by chance, and the first of several to end is the fastest.
    if (unloadedLatency.weight == MIN_CONCURRENCY) {
      slowNanos = (long) (2 * unloadedLatency.nanos);
    }
  }

  private void countSlowCalls(long nowNanos) {
    while (!startTimes.isEmpty() && nowNanos - startTimes.element() > slowNanos) {
      startTimes.remove();
      slowCallCount = Math.min(slowCallCount + 1, EVIDENCE_CALL_COUNT);
    }
  }
}
