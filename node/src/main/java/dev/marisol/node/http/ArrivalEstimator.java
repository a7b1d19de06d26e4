package dev.marisol.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Estimates when the requests of one connection began to wait. The kernel dates only the newest
 * byte of a socket, so any earlier request is taken to be as old as it can be. A client's send time
 * chooses within the range that the server has observed, and never leaves it. See
 * journal/expired-backlog-after-pause.md.
 */
final class ArrivalEstimator {
  /** Up to this lag, the lag itself is a close enough estimate of the age of any input. */
  static final long MAX_NORMAL_LAG_NANOS = MILLISECONDS.toNanos(50);

  /** A backlog of this size may have filled the socket, and then continues in the client. */
  private static final int MIN_OVERFLOW_BYTES = 32 << 10;

  /** For how long after an overflow a send time may still date a request within it. */
  private static final long OVERFLOW_RETENTION_NANOS = SECONDS.toNanos(1);

  /** Keeps every sum of a time and a difference of send times within 64 bits. */
  private static final long MAX_ELAPSED_MILLIS = 1L << 41;

  private boolean hasInput;
  private boolean isDrained = true;
  private boolean wasInputBlocked;
  private long readNanos;

  // When the latest read's bytes arrived: the last one at the latest, that one, and the first one.
  private long maxArrivalNanos;
  private long newestArrivalNanos;
  private long oldestArrivalNanos;

  // A backlog is a series of reads that ends when the socket is empty, or else at backlogEndNanos.
  private long backlogStartNanos;
  private long backlogEndNanos;
  private long backlogByteCount;
  private boolean hasOverflowed;

  private long overflowStartNanos;
  private long overflowExpiryNanos;

  // One instant on both the client's clock and the server's.
  private long anchorMillis = -1;
  private long anchorNanos;
  private boolean isAnchorUncertain;

  ArrivalEstimator(long acceptNanos) {
    readNanos = acceptNanos;
    backlogEndNanos = acceptNanos;
    overflowExpiryNanos = acceptNanos;
  }

  /** Returns whether {@link #recordRead} needs the kernel's age, which costs a system call. */
  boolean mayInputBeOld(long nowNanos, long lagNanos, long previousPollNanos) {
    return !hasInput
        || lagNanos > MAX_NORMAL_LAG_NANOS
        || nowNanos - Math.max(readNanos, previousPollNanos) > MAX_NORMAL_LAG_NANOS;
  }

  /** Records that polls since the latest read may not have seen the socket. */
  void recordBlockedInput() {
    wasInputBlocked = true;
  }

  /**
   * Records the time of a read. {@link #recordLength} must follow.
   *
   * @param newestAgeNanos the age of the socket's newest byte, or 0 if it is unknown
   */
  void recordRead(long nowNanos, long lagNanos, long previousPollNanos, long newestAgeNanos) {
    long gapNanos = nowNanos - readNanos;
    long previousAgeNanos = readNanos - oldestArrivalNanos;
    long normalAgeNanos = Math.min(Math.min(lagNanos, MAX_NORMAL_LAG_NANOS), gapNanos);
    maxArrivalNanos = nowNanos - newestAgeNanos;
    newestArrivalNanos = nowNanos - Math.max(newestAgeNanos, normalAgeNanos);
    // A full read may have emptied the socket too, which only a later poll shows.
    boolean wasPolledEmpty =
        !wasInputBlocked
            && lagNanos <= MAX_NORMAL_LAG_NANOS
            && previousPollNanos - readNanos > MAX_NORMAL_LAG_NANOS;
    wasInputBlocked = false;
    if (!(isDrained || wasPolledEmpty) || nowNanos < backlogEndNanos) {
      // The age does not grow while a backlog is read, since refusing is faster than sending.
      oldestArrivalNanos =
          Math.min(newestArrivalNanos, nowNanos - Math.max(previousAgeNanos, gapNanos));
    } else {
      long emptyNanos = hasInput ? Math.max(readNanos, previousPollNanos) : nowNanos - lagNanos;
      oldestArrivalNanos =
          lagNanos > MAX_NORMAL_LAG_NANOS
              ? Math.min(newestArrivalNanos, emptyNanos)
              : newestArrivalNanos;
      backlogStartNanos = oldestArrivalNanos;
      backlogByteCount = 0;
      hasOverflowed = false;
      isAnchorUncertain = false;
    }
    hasInput = true;
    readNanos = nowNanos;
  }

  /**
   * Records the length of the latest read, and whether it emptied the socket.
   *
   * @return true if it has ended a backlog that may have filled the socket
   */
  boolean recordLength(int byteCount, boolean hasDrainedSocket) {
    isDrained = hasDrainedSocket;
    backlogByteCount += byteCount;
    if (!isDrained
        || hasOverflowed
        || backlogByteCount < MIN_OVERFLOW_BYTES
        || readNanos - backlogStartNanos <= MAX_NORMAL_LAG_NANOS) {
      return false;
    }
    hasOverflowed = true;
    backlogEndNanos = readNanos + MAX_NORMAL_LAG_NANOS;
    if (readNanos >= overflowExpiryNanos) {
      overflowStartNanos = backlogStartNanos;
    }
    overflowExpiryNanos = readNanos + OVERFLOW_RETENTION_NANOS;
    return true;
  }

  /** Dates a request of the latest read. {@code isLast} is whether it ends with that read. */
  long estimateStartNanos(boolean isLast) {
    return isNewest(isLast) ? newestArrivalNanos : oldestArrivalNanos;
  }

  /** Dates such a request, whose client's clock read {@code sentMillis}, which is at least 0. */
  long estimateStartNanos(boolean isLast, long sentMillis) {
    long observedNanos = estimateStartNanos(isLast);
    long minNanos =
        readNanos < overflowExpiryNanos
            ? overflowStartNanos
            : isNewest(isLast) ? newestArrivalNanos : backlogStartNanos;
    long elapsedMillis =
        Math.max(-MAX_ELAPSED_MILLIS, Math.min(sentMillis - anchorMillis, MAX_ELAPSED_MILLIS));
    long claimedNanos = anchorNanos + MILLISECONDS.toNanos(elapsedMillis);
    if (anchorMillis < 0
        || claimedNanos > maxArrivalNanos + MAX_NORMAL_LAG_NANOS
        || claimedNanos < minNanos - MAX_NORMAL_LAG_NANOS) {
      // The value is of another clock. One that is behind may only have been delayed in the client.
      boolean isUncertain = maxArrivalNanos - minNanos > MAX_NORMAL_LAG_NANOS;
      if (anchorMillis < 0 || claimedNanos > maxArrivalNanos || !isUncertain) {
        setAnchor(sentMillis, maxArrivalNanos);
        isAnchorUncertain = isUncertain;
      }
      return observedNanos;
    }
    long startNanos = Math.min(Math.max(claimedNanos, minNanos), maxArrivalNanos);
    setAnchor(sentMillis, startNanos);
    return isAnchorUncertain ? Math.min(startNanos, observedNanos) : startNanos;
  }

  private boolean isNewest(boolean isLast) {
    return isLast && isDrained && !hasOverflowed;
  }

  private void setAnchor(long sentMillis, long startNanos) {
    anchorMillis = sentMillis;
    anchorNanos = startNanos;
  }
}
