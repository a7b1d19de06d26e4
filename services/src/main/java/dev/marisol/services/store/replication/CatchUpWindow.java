package dev.marisol.services.store.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How many committed entries or bookings a lagging follower gets in one request. The leader's
 * heartbeats to the other followers wait behind that request on its link, so the window grows only
 * while that adds little to the round trip of the smallest one. Behind a narrow link with latency,
 * it also grows until it exceeds the new commits, or the follower would never catch up.
 */
final class CatchUpWindow {
  static final int MIN_SIZE = 64;

  private static final long MAX_ADDED_NANOS = MILLISECONDS.toNanos(50);

  private int size = MIN_SIZE;
  private long minRoundTripNanos = Long.MAX_VALUE;

  int getSize() {
    return size;
  }

  /** Starts from the smallest size, since the link may have changed. */
  void reset() {
    size = MIN_SIZE;
  }

  /**
   * Records the response to a request with {@code itemCount} entries or bookings.
   *
   * @param commitCount the entries that the leader committed during the round trip
   */
  void recordRoundTrip(int itemCount, long roundTripNanos, long commitCount) {
    if (itemCount < Math.max(MIN_SIZE, size / 2)) {
      return;
    }
    minRoundTripNanos =
        size == MIN_SIZE ? roundTripNanos : Math.min(minRoundTripNanos, roundTripNanos);
    long addedNanos = roundTripNanos - minRoundTripNanos;
    // Only the latency counts, so a batch cannot justify itself by the time that it takes. One
    // round trip may span a pause, so it can at most double the size.
    long requiredSize =
        Math.min(
            2 * commitCount * minRoundTripNanos / Math.max(1, roundTripNanos),
            Math.min(2 * size, ReplicationCodec.MAX_BATCH_SIZE));
    if (addedNanos > MAX_ADDED_NANOS) {
      size = (int) Math.max(MIN_SIZE, Math.min(size, itemCount) * MAX_ADDED_NANOS / addedNanos);
    } else if (itemCount >= size && addedNanos < MAX_ADDED_NANOS / 2) {
      size = Math.min(2 * size, ReplicationCodec.MAX_BATCH_SIZE);
    }
    size = (int) Math.max(size, requiredSize);
  }
}
