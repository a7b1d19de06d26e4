package dev.marisol.controls.admission;

import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.logging.Logger;
import javax.sql.DataSource;

/**
 * A connection pool behind a {@link WorkerGate}. Requests that need no connection are not delayed
 * by those that do. {@code getConnection} throws {@link ShedException} if refused. A thread that
 * already has a connection needs no second permit. A request's {@link ShedRecord} decides whether a
 * refusal sheds it. Thread-safe.
 */
public final class GatedDataSource implements DataSource {
  private static final RequestContext UNSHEDDABLE_CONTEXT =
      RequestContext.DEFAULT.withPriority(Priority.CRITICAL);

  /** A first connection that cannot be shed must still not delay critical requests. */
  static final RequestContext UNSHEDDABLE_FIRST_CONTEXT =
      RequestContext.DEFAULT.withPriority(Priority.ofRank(1));

  private final DataSource pool;
  private final WorkerGate gate;

  /** Creates a view of {@code pool}, which the caller still closes. Give it a gate of its own. */
  public GatedDataSource(DataSource pool, WorkerGate gate) {
    this.pool = pool;
    this.gate = gate;
  }

  @Override
  public Connection getConnection() throws SQLException {
    return openConnection(pool::getConnection);
  }

  @Override
  public Connection getConnection(String username, String password) throws SQLException {
    return openConnection(() -> pool.getConnection(username, password));
  }

  private Connection openConnection(WorkerGate.Call<Connection, SQLException> opener)
      throws SQLException {
    Permit permit;
    try {
      permit = acquirePermit();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("interrupted while waiting for a connection permit", e);
    }
    try {
      return JdbcProxy.wrapConnection(opener.call(), permit);
    } catch (SQLException | RuntimeException | Error e) {
      permit.closeAsFailure();
      throw e;
    }
  }

  private Permit acquirePermit() throws InterruptedException {
    ShedRecord record = ShedRecord.getCurrent();
    if (record == null) {
      return gate.acquireOrThrow();
    }
    record.checkNotShed();
    Permit permit = acquireForRequest(record);
    record.admitConnectionOrThrow(permit, gate);
    // If the gate refused a request that must complete, that request waits in the pool instead.
    CurrentPermit.recordPermit(permit);
    return permit;
  }

  private Permit acquireForRequest(ShedRecord record) throws InterruptedException {
    RequestContext context = RequestContext.getCurrent();
    if (record.isSheddable() || context.priority().equals(Priority.EXEMPT)) {
      Permit permit = gate.acquire(context);
      ShedReason refusal = permit.getShedReason();
      if (refusal == null) {
        return permit;
      }
      record.recordRefusal(refusal);
    }
    return record.hasConnection(gate)
        ? gate.acquire(UNSHEDDABLE_CONTEXT)
        : gate.acquireUnsheddable(
            context.priority().isCritical() ? UNSHEDDABLE_CONTEXT : UNSHEDDABLE_FIRST_CONTEXT,
            record.getFirstCallGate());
  }

  @Override
  public PrintWriter getLogWriter() throws SQLException {
    return pool.getLogWriter();
  }

  @Override
  public void setLogWriter(PrintWriter writer) throws SQLException {
    pool.setLogWriter(writer);
  }

  @Override
  public int getLoginTimeout() throws SQLException {
    return pool.getLoginTimeout();
  }

  @Override
  public void setLoginTimeout(int seconds) throws SQLException {
    pool.setLoginTimeout(seconds);
  }

  @Override
  public Logger getParentLogger() throws SQLFeatureNotSupportedException {
    return pool.getParentLogger();
  }

  @Override
  public <T> T unwrap(Class<T> type) throws SQLException {
    return type.isInstance(this) ? type.cast(this) : pool.unwrap(type);
  }

  @Override
  public boolean isWrapperFor(Class<?> type) throws SQLException {
    return type.isInstance(this) || pool.isWrapperFor(type);
  }
}
