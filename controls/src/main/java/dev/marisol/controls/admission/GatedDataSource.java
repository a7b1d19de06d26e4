package dev.marisol.controls.admission;

import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.logging.Logger;
import javax.sql.DataSource;

/**
 * A connection pool behind a {@link WorkerGate}. Requests that need no connection are not delayed
 * by those that do. {@code getConnection} throws {@link ShedException} if refused. A thread that
 * already has a connection needs no second permit. Thread-safe.
 */
public final class GatedDataSource implements DataSource {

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
      permit = gate.acquireOrThrow();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("interrupted while waiting for a connection permit", e);
    }
    try {
      return JdbcProxy.wrapConnection(opener.call(), permit);
    } catch (SQLException | RuntimeException | Error e) {
      permit.discard();
      throw e;
    }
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
