package dev.marisol.controls.admission;

/**
 * Detects the backlog that a pause leaves in a route of asynchronous requests, which cannot count
 * as stalled. Not thread-safe. See journal/long-polls-taken-for-stall.md.
 *
 * <p>A route that met its timeout ends its requests late, in about their start order and without a
 * gap. Long polls of a fixed duration do too, but a queue's shortest latency drifts as it grows or
 * drains.
 */
final class LateQueueDetector {
  /** A block is at least this many completions, over at least this share of the timeout. */
  private static final int MIN_BLOCK_SIZE = 12;

  private static final double MIN_BLOCK_TIMEOUT_SHARE = 0.25;

  /** The shortest latency of a block must change by this factor, this often in one direction. */
  private static final double STEP_RATIO = 1.03;

  private static final int MIN_STEP_COUNT = 3;

  /** The share of the running requests that no later one may have overtaken. */
  private static final double MIN_PENDING_SHARE = 0.75;

  /** A latency that has not drifted for this long is that of polls. */
  private static final long MAX_TEST_NANOS = 60_000_000_000L;

  /** The concurrency of the first late request, or 0 while there is no series of them. */
  private int firstConcurrency;

  private long startNanos;
  private boolean isInOrder;
  private long completionNanos;
  private long blockStartNanos;
  private int blockSize;
  private long blockMinNanos;
  private long referenceNanos;

  /** Positive for rises of the latency, and negative for falls. */
  private int stepCount;

  /**
   * Returns a concurrency from before the backlog, or 0 without evidence of one. Call it when a
   * request completes that started after every other one that has ended.
   *
   * @param pendingShare the share of the route's running requests that started after it
   */
  int recordCompletion(LatencySample sample, double pendingShare, long nowNanos) {
    boolean hasGap = nowNanos - completionNanos > sample.timeoutNanos / 2;
    completionNanos = nowNanos;
    if (!sample.isAsynchronous || sample.latencyNanos <= sample.timeoutNanos) {
      firstConcurrency = 0;
      return 0;
    }
    if (firstConcurrency == 0 || hasGap || nowNanos - startNanos > MAX_TEST_NANOS) {
      boolean hasMetTimeout =
          sample.expectedNanos > 0 && sample.expectedNanos < sample.timeoutNanos;
      firstConcurrency = hasMetTimeout ? sample.concurrency : 0;
      startNanos = nowNanos;
      blockSize = 0;
      referenceNanos = 0;
      stepCount = 0;
    }
    isInOrder = pendingShare >= MIN_PENDING_SHARE;
    if (blockSize++ == 0) {
      blockStartNanos = nowNanos;
      blockMinNanos = sample.latencyNanos;
    }
    blockMinNanos = Math.min(blockMinNanos, sample.latencyNanos);
    if (blockSize < MIN_BLOCK_SIZE
        || nowNanos - blockStartNanos < MIN_BLOCK_TIMEOUT_SHARE * sample.timeoutNanos) {
      return 0;
    }
    endBlock();
    if (Math.abs(stepCount) < MIN_STEP_COUNT) {
      return 0;
    }
    int concurrency = firstConcurrency;
    firstConcurrency = 0;
    return concurrency;
  }

  /** Returns whether the route's requests end as those of a backlog would, so far. */
  boolean isTesting(long nowNanos) {
    return firstConcurrency > 0 && isInOrder && nowNanos - startNanos <= MAX_TEST_NANOS;
  }

  private void endBlock() {
    blockSize = 0;
    if (referenceNanos == 0 || !isInOrder) {
      stepCount = 0;
    } else if (blockMinNanos > STEP_RATIO * referenceNanos) {
      stepCount = Math.max(0, stepCount) + 1;
    } else if (STEP_RATIO * blockMinNanos < referenceNanos) {
      stepCount = Math.min(0, stepCount) - 1;
    } else {
      return;
    }
    referenceNanos = blockMinNanos;
  }
}
