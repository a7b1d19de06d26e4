package dev.marisol.services.store;

import dev.marisol.services.store.replication.ReplicaTiming;

/**
 * What the control set changes in a replica.
 *
 * @param transfersLeadership whether leadership moves to a follower that serves callers better
 * @param coalescesBookings whether a conflict on a sold-out train carries its booking ids, and a
 *     further attempt of a booking that is being replicated waits for that one
 * @param refusesLateQueries whether a query that replication would make late is shed
 */
public record StoreControls(
    boolean transfersLeadership,
    boolean coalescesBookings,
    boolean refusesLateQueries,
    long riderTimeoutNanos,
    ReplicaTiming timing) {
  /**
   * Callers with {@code failover} find a successor themselves, and work that is returned while the
   * links are only slow costs them two more round trips. With the quorum timeout this makes 0.9 s.
   */
  private static final int SUSPENSION_DELAY_TICKS = 23;

  public static StoreControls create(
      boolean hasFailover,
      boolean coalescesBookings,
      boolean refusesLateQueries,
      long riderTimeoutNanos) {
    return new StoreControls(
        hasFailover,
        coalescesBookings,
        refusesLateQueries,
        riderTimeoutNanos,
        new ReplicaTiming(hasFailover ? SUSPENSION_DELAY_TICKS : 0));
  }
}
