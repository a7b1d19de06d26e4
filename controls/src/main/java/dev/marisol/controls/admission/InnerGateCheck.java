package dev.marisol.controls.admission;

import dev.marisol.controls.RequestContext;
import org.jspecify.annotations.Nullable;

/**
 * Asks the gate of a {@link GatedDataSource} at the last point at which a request of one route can
 * be shed, if that gate cannot shed it later. That point is the request's first {@link
 * WorkerGate#runCall}, or else its start, as for a handler that waits for two queries in tasks.
 * Such requests would otherwise take the pool from all others, whatever their priority.
 *
 * <p>A refusal may hit a request that would not have needed the pool. So the check applies only if
 * over a quarter of the requests that pass the point need it, or if those that do form a backlog.
 * Thread-safe.
 */
final class InnerGateCheck {
  /** Below this share, most of the requests that the check sheds might not need the pool. */
  private static final double MIN_UNSHEDDABLE_SHARE = 0.25;

  /**
   * The {@link #excessCount} at which the check begins. A share of 100% reaches it after 11
   * requests, and one of 12% by chance about once in 40 million.
   */
  private static final double MIN_EXCESS_COUNT = 8;

  /** Bounds the requests for which the check goes on after the share has fallen. */
  private static final double MAX_EXCESS_COUNT = 2 * MIN_EXCESS_COUNT;

  /**
   * Only critical requests overtake unsheddable ones, so this many wait only if the pool cannot
   * serve those two kinds alone.
   */
  private static final int MIN_BACKLOG_COUNT = 16;

  /** The check goes on for this long after its last refusal or unsheddable request. */
  private static final long CHECK_NANOS = 1_000_000_000;

  private final WorkerGate innerGate;

  /** Page's cumulative sum of the unsheddable requests beyond {@link #MIN_UNSHEDDABLE_SHARE}. */
  private double excessCount;

  private int waitingCount;
  private long endNanos;

  InnerGateCheck(WorkerGate innerGate, long nowNanos) {
    this.innerGate = innerGate;
    endNanos = nowNanos;
  }

  /** Records that a running request asks for its first connection without the chance of a shed. */
  synchronized void recordUnsheddableConnection(long nowNanos) {
    excessCount = Math.min(MAX_EXCESS_COUNT, excessCount + 1);
    if (excessCount > MIN_EXCESS_COUNT || waitingCount >= MIN_BACKLOG_COUNT) {
      endNanos = nowNanos + CHECK_NANOS;
    }
  }

  /** Counts such a request as waiting for the inner gate until the scope is closed. */
  RequestContext.Scope beginWait() {
    addWaitingCount(1);
    return () -> addWaitingCount(-1);
  }

  private synchronized void addWaitingCount(int change) {
    waitingCount += change;
  }

  /** Records a request that has reached the point, and returns the inner gate's refusal or null. */
  @Nullable Permit findRefusal(RequestContext context, long nowNanos) {
    Permit refusal = isActive(nowNanos) ? innerGate.findRefusal(context) : null;
    recordDecision(refusal != null, nowNanos);
    return refusal;
  }

  private synchronized boolean isActive(long nowNanos) {
    return nowNanos - endNanos < 0;
  }

  private synchronized void recordDecision(boolean isRefused, long nowNanos) {
    if (isRefused) {
      endNanos = nowNanos + CHECK_NANOS;
    } else {
      excessCount = Math.max(0, excessCount - MIN_UNSHEDDABLE_SHARE);
    }
  }
}
