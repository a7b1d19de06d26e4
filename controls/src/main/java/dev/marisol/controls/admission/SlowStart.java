package dev.marisol.controls.admission;

/**
 * Bounds the concurrency of a cold, saturated server once, for {@link #DURATION_NANOS}. Not
 * thread-safe. See journal/start-in-overload.md.
 *
 * <p>While a JVM loads classes, no request completes, so no detector has evidence. Without a thread
 * pool, enough requests pile up meanwhile to collapse the service for minutes.
 */
final class SlowStart {
  static final long DURATION_NANOS = 2_000_000_000;

  /** Above the default thread count of Tomcat and Jetty. Each completion adds one. */
  static final int INITIAL_LIMIT = 256;

  /** Where the search starts after a collapse. Its rounds are shorter below the knee than above. */
  static final int SEARCH_CONCURRENCY = 24;

  /** A server is saturated if a request has recently waited this long for a thread. */
  private static final long MIN_SERVER_QUEUE_NANOS = 10_000_000;

  /** Throughput has collapsed if it fell by this factor from the first half to the second. */
  private static final int COLLAPSE_FACTOR = 4;

  private int limit = Integer.MAX_VALUE;

  /** The completions until the server counts as warm, or 0 once the slow start has begun. */
  private int remainingColdCount = INITIAL_LIMIT;

  private long saturationEndNanos;
  private long startNanos;
  private int firstHalfCount;
  private int secondHalfCount;

  SlowStart(long nowNanos) {
    this.saturationEndNanos = nowNanos;
  }

  /** Returns {@code Integer.MAX_VALUE} unless it is running. */
  int getLimit() {
    return limit;
  }

  boolean isRunning() {
    return limit < Integer.MAX_VALUE;
  }

  /** Records an arrival, and returns whether the slow start begins with it. */
  boolean tryBegin(long serverQueueNanos, int runningCount, long nowNanos) {
    if (serverQueueNanos >= MIN_SERVER_QUEUE_NANOS) {
      saturationEndNanos = nowNanos + DURATION_NANOS / 2;
    }
    if (remainingColdCount == 0
        || runningCount < INITIAL_LIMIT
        || nowNanos - saturationEndNanos >= 0) {
      return false;
    }
    remainingColdCount = 0;
    limit = runningCount;
    startNanos = nowNanos;
    return true;
  }

  void recordCompletion(long nowNanos) {
    remainingColdCount = Math.max(0, remainingColdCount - 1);
    if (isRunning()) {
      limit++;
      boolean isFirstHalf = nowNanos - startNanos < DURATION_NANOS / 2;
      firstHalfCount += isFirstHalf ? 1 : 0;
      secondHalfCount += isFirstHalf ? 0 : 1;
    }
  }

  /** Returns whether completions have almost ceased although the limit is still in use. */
  boolean hasCollapsed(int runningCount) {
    return runningCount >= limit && firstHalfCount > COLLAPSE_FACTOR * (secondHalfCount + 1);
  }

  void removeLimit() {
    limit = Integer.MAX_VALUE;
  }
}
