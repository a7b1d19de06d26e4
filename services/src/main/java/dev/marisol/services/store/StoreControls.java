package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.services.store.replication.ReplicaTiming;

/**
 * What the control set changes in a replica.
 *
 * @param transfersLeadership whether leadership moves to a follower that serves callers better
 * @param listsSoldOutBookings whether a conflict on a sold-out train carries its booking ids
 * @param refusesLateQueries whether a query that replication would make late is shed
 */
public record StoreControls(
    boolean transfersLeadership,
    boolean listsSoldOutBookings,
    boolean refusesLateQueries,
    long riderTimeoutNanos,
    ReplicaTiming timing) {
  private static final long MAX_TICK_NANOS = MILLISECONDS.toNanos(25);

  /** Keeps the leader timeout above the heartbeat interval of a replica with the longest tick. */
  private static final long MIN_TICK_NANOS = MILLISECONDS.toNanos(7);

  /** A lost leader is replaced within about a fifth of the rider's timeout. */
  private static final int TICKS_PER_RIDER_TIMEOUT = 40;

  /**
   * Callers with {@code failover} find a successor themselves, and work that is returned while the
   * links are only slow costs them two more round trips. With the quorum timeout this makes 90% of
   * the rider's timeout, and at most 0.9 s.
   */
  private static final int SUSPENSION_DELAY_TICKS = 23;

  public static StoreControls create(
      boolean hasFailover,
      boolean listsSoldOutBookings,
      boolean refusesLateQueries,
      long riderTimeoutNanos) {
    long tickNanos = Math.max(MIN_TICK_NANOS, riderTimeoutNanos / TICKS_PER_RIDER_TIMEOUT);
    return new StoreControls(
        hasFailover,
        listsSoldOutBookings,
        refusesLateQueries,
        riderTimeoutNanos,
        hasFailover
            ? new ReplicaTiming(Math.min(tickNanos, MAX_TICK_NANOS), SUSPENSION_DELAY_TICKS)
            : new ReplicaTiming(MAX_TICK_NANOS, 0));
  }
}
