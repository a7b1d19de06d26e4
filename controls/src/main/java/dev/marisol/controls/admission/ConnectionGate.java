package dev.marisol.controls.admission;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Holds a permit of a {@link WorkerGate} for as long as a JDBC connection is open. Thread-safe.
 *
 * <p>A thread that already holds a connection needs no second permit. Otherwise nested transactions
 * could hold every worker while each waits for another.
 */
final class ConnectionGate {
  private static final Set<String> RELEASING_METHODS = Set.of("close", "abort");

  private final WorkerGate gate;
  private final Set<Thread> permitHolders = ConcurrentHashMap.newKeySet();

  /** Creates a gate for the connections of one pool. */
  ConnectionGate(WorkerGate gate) {
    this.gate = gate;
  }

  /**
   * Waits for a permit for the current request context, and returns the connection of {@code
   * opener}.
   *
   * @throws ShedException if refused, in which case {@code opener} did not run
   * @throws SQLException if interrupted while waiting, or if {@code opener} throws it
   */
  Connection openConnection(WorkerGate.Call<Connection, SQLException> opener) throws SQLException {
    Thread thread = Thread.currentThread();
    if (permitHolders.contains(thread)) {
      return opener.call();
    }
    Permit permit = new NotifyingPermit(acquirePermit(), () -> permitHolders.remove(thread));
    permitHolders.add(thread);
    try {
      return ReleasingProxy.create(
          Connection.class, opener.call(), permit, RELEASING_METHODS::contains);
    } catch (SQLException | RuntimeException | Error e) {
      permit.discard();
      throw e;
    }
  }

  private Permit acquirePermit() throws SQLException {
    try {
      return gate.acquireOrThrow();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("interrupted while waiting for a connection permit", e);
    }
  }
}
