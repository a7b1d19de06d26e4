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
    /** It is completed work. */
    SUCCESS,
    /** It outlasted its timeout, so its caller has left. */
    LATE,
    /** It failed after a long wait, and may have left its work in a queue. */
    ERROR,
    /** It says nothing about the load: it was discarded, or failed quickly. */
    IGNORED;

    boolean isFailure() {
      return this == LATE || this == ERROR;
    }
  }

  /** A shorter pause, such as the read of a body that has already arrived, keeps its slot. */
  private static final long MIN_PAUSE_NANOS = 10_000_000;

  /** A request that may be a long poll occupies its slot for this long at most. */
  private static final long MAX_POLL_LOAD_NANOS = 1_000_000_000;

  private static final long MIN_FAILURE_NANOS = 100_000_000;

  final RouteLoad route;
  final long startNanos;

  /** The caller's timeout, or the assumed one if the request has no deadline. */
  long timeoutNanos;

  /** Whether the caller is known to have left once the active time exceeds the timeout. */
  boolean failsAtTimeout;

  /** Whether the request may be a long poll. */
  boolean isAsynchronous;

  Outcome outcome = Outcome.PENDING;

  /** The active time as of the estimator's last update, or of the request's end. */
  long activeNanos;

  /** Whether the request occupies a slot of the adaptive limit. */
  boolean isCounted;

  /** Whether the active time has exceeded the timeout, after which it occupies no slot. */
  boolean isOverdue;

  /** The index of this sample among those that its route has started. */
  final long sequence;

  private int pauseCount;
  private long pauseStartNanos;
  private long pausedNanos;

  Sample(RouteLoad route, long startNanos, long timeoutNanos, boolean hasDeadline) {
    this.route = route;
    this.sequence = route.startCount++;
    this.startNanos = startNanos;
    this.timeoutNanos = timeoutNanos;
    this.failsAtTimeout = hasDeadline;
  }

  /**
   * Records the request's end. {@code reported} is the outcome that its caller saw. Returns the
   * whole active time.
   */
  long end(Outcome reported, long nowNanos) {
    long elapsedNanos = measureActiveNanos(nowNanos);
    activeNanos = Math.min(elapsedNanos, timeoutNanos);
    if (reported == Outcome.ERROR) {
      // An error that comes as fast as an answer is no sign of a queue.
      boolean isSlow = elapsedNanos > Math.min((double) timeoutNanos, 1.5 * route.baselineNanos);
      outcome = isSlow && elapsedNanos > MIN_FAILURE_NANOS ? Outcome.ERROR : Outcome.IGNORED;
    } else if (!isOverdue) {
      outcome = reported;
    }
    return elapsedNanos;
  }

  /** Records that the request has outlasted its timeout. Its later time is not measured. */
  void markOverdue() {
    isOverdue = true;
    activeNanos = timeoutNanos;
    // One caller's very short timeout is no sign of a queue either.
    outcome =
        !failsAtTimeout
            ? Outcome.SUCCESS
            : timeoutNanos >= MIN_FAILURE_NANOS ? Outcome.LATE : Outcome.IGNORED;
  }

  void markAsynchronous() {
    isAsynchronous = true;
    failsAtTimeout = false;
    timeoutNanos = Math.min(timeoutNanos, MAX_POLL_LOAD_NANOS);
  }

  synchronized void beginPause(long nowNanos) {
    if (pauseCount++ == 0) {
      pauseStartNanos = nowNanos;
    }
  }

  synchronized void endPause(long nowNanos) {
    if (pauseCount > 0 && --pauseCount == 0) {
      pausedNanos += nowNanos - pauseStartNanos;
    }
  }

  /** Returns whether the request is paused, and has been for long enough to free its slot. */
  synchronized boolean isPaused(long nowNanos) {
    return pauseCount > 0 && pausedNanos + nowNanos - pauseStartNanos >= MIN_PAUSE_NANOS;
  }

  synchronized long measureActiveNanos(long nowNanos) {
    long totalPausedNanos = pausedNanos + (pauseCount > 0 ? nowNanos - pauseStartNanos : 0);
    long elapsedNanos = nowNanos - startNanos;
    return Math.max(
        activeNanos,
        totalPausedNanos < MIN_PAUSE_NANOS ? elapsedNanos : elapsedNanos - totalPausedNanos);
  }
}
