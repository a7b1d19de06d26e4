package dev.marisol.checker.samples;

/** The node metrics that the checker reads. An event log records them under these names. */
public enum SampledMetric {
  REQUESTS(true),
  SHED(true),
  EXPIRED(true),
  SERVED(true),
  WASTED(true),
  BUSY_NANOS(true),
  QUEUE_DELAY_NANOS(true),
  QUEUE_LENGTH(false),
  MEASURED_CAPACITY(false),
  RIDER_ANSWERS(true),
  RIDER_ANSWER_NANOS(true),
  RIDER_LATE_ANSWERS(true),
  RIDER_FAILURES(true),
  RIDER_FAILURE_NANOS(true),
  RIDER_INVALID_REQUESTS(true),

  RETRIES(true),
  CONNECTIONS_ACCEPTED(true),
  READ_HITS(true),
  READ_MISSES(true),
  FILLS_PACED(true),
  CACHE_HITS(true),
  CACHE_MISSES(true),
  CACHE_FILLS(true),
  CACHE_ENTRIES(false),
  NEAR_CACHE_ENTRIES(false),
  FEED_POLLS(true),
  STORE_ARRIVALS(true),
  STORE_FIRST_ARRIVALS(true),
  STORE_LEADER(false),
  STORE_TERM(false),
  STORE_DISK_BYTES(false);

  private final boolean counter;

  SampledMetric(boolean counter) {
    this.counter = counter;
  }

  /** Returns whether the value is cumulative since the node started, and not a gauge. */
  public boolean isCounter() {
    return counter;
  }
}
