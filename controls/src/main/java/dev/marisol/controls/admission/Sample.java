package dev.marisol.controls.admission;

/**
 * The measurement of one started request. Its <em>active time</em> leaves out its pauses, in which
 * it waits for its client or for a resource that has a limit of its own. The pause methods are
 * thread-safe, and the gate's lock guards the rest.
 */
final class Sample {
  /** How a request ended. */
  enum Outcome {
    /** It has not ended. */
    PENDING,
    /** It was answered, perhaps after its timeout. */
    SUCCESS,
    /** It failed after a long wait, and may have left its work in a queue. */
    ERROR,
    /** It says nothing about the load: it was discarded, or failed quickly. */
    IGNORED
  }

  /** A request that may be a long poll is measured for this long at most. */
  static final long MAX_POLL_NANOS = 1_000_000_000;

  /** A faster error or a shorter timeout is no sign of a queue. */
  static final long MIN_FAILURE_NANOS = 100_000_000;

  /** A shorter pause, such as the read of a body that has already arrived, is ignored. */
  private static final long MIN_PAUSE_NANOS = 10_000_000;

  final RouteLoad route;

  /** The index of this sample among those that its route has started. */
  final long sequence;

  final long startNanos;

  /** The caller's timeout, or an assumed one if it has none, or one that is too short to meet. */
  final long timeoutNanos;

  final boolean hasDeadline;

  /**
   * Whether its timeout is far longer than is usual on its route. Such requests outwait the others,
   * so their share grows as a limit falls, and their cost must not steer that limit.
   */
  boolean hasLongTimeout;

  boolean mayBeLongPoll;
  Outcome outcome = Outcome.PENDING;

  /** The active time as of the estimator's last update, or of the request's end. */
  long activeNanos;

  /** The part of {@link #activeNanos} that was spent in pauses too short to be left out. */
  long ignoredPauseNanos;

  /** Whether the request occupies a slot of the adaptive limit. */
  boolean isCounted;

  /** Whether it has been active for so long that its caller has left. */
  boolean isOverdue;

  /** Whether far later requests have overtaken it, so that it is in no queue. */
  boolean isHung;

  private volatile boolean hasPaused;
  private int pauseCount;
  private long pauseStartNanos;
  private long pausedNanos;

  Sample(RouteLoad route, long startNanos, long timeoutNanos, boolean hasDeadline) {
    this.route = route;
    this.sequence = route.startCount++;
    this.startNanos = startNanos;
    this.timeoutNanos = timeoutNanos;
    this.hasDeadline = hasDeadline;
  }

  /** Returns whether the request is, or may still become, completed work. */
  boolean isUseful() {
    return outcome != Outcome.ERROR && !(isOverdue && route.breaker.hasMetTimeout());
  }

  synchronized void beginPause(long nowNanos) {
    hasPaused = true;
    if (pauseCount++ == 0) {
      pauseStartNanos = nowNanos;
    }
  }

  synchronized void endPause(long nowNanos) {
    if (pauseCount > 0 && --pauseCount == 0) {
      pausedNanos += nowNanos - pauseStartNanos;
    }
  }

  /** Updates {@link #activeNanos}, and returns whether the request is in a pause. */
  boolean measureActiveTime(long nowNanos) {
    if (!hasPaused) {
      activeNanos = nowNanos - startNanos;
      return false;
    }
    synchronized (this) {
      long totalNanos = pausedNanos + (pauseCount > 0 ? nowNanos - pauseStartNanos : 0);
      boolean isLong = totalNanos >= MIN_PAUSE_NANOS;
      ignoredPauseNanos = isLong ? 0 : totalNanos;
      activeNanos = Math.max(activeNanos, nowNanos - startNanos - (isLong ? totalNanos : 0));
      return isLong && pauseCount > 0;
    }
  }
}
