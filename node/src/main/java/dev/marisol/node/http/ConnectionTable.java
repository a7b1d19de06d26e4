package dev.marisol.node.http;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds the number of a server's connections, and the memory that they hold for slow clients. It
 * enforces both by closing the connections that are least useful. Confined to the server's loop.
 */
final class ConnectionTable {
  /** One connection in this many is kept free of requests, so that a new one can get a refusal. */
  private static final int RESERVE_DIVISOR = 9;

  private final int maxConnections;
  private final long maxBufferedBytes;
  private final Set<ServerConnection> connections = new HashSet<>();

  /** The connections with no executing request, in the order in which they became idle. */
  private final Set<ServerConnection> idleConnections = new LinkedHashSet<>();

  /** The connections whose client has closed its output, and has probably left. */
  private final Set<ServerConnection> halfClosedConnections = new LinkedHashSet<>();

  private long bufferedBytes;

  ConnectionTable(int maxConnections, long maxBufferedBytes) {
    this.maxConnections = maxConnections;
    this.maxBufferedBytes = maxBufferedBytes;
  }

  /** Returns false if the table is full and every connection has an executing request. */
  boolean tryAdd(ServerConnection connection) {
    if (connections.size() == maxConnections) {
      Set<ServerConnection> candidates =
          halfClosedConnections.isEmpty() ? idleConnections : halfClosedConnections;
      if (candidates.isEmpty()) {
        return false;
      }
      evictConnection(candidates.iterator().next());
    }
    connections.add(connection);
    idleConnections.add(connection);
    return true;
  }

  /** Returns whether connections that cannot be evicted have begun to fill the reserve. */
  boolean isReserveInUse() {
    int busyCount = connections.size() - idleConnections.size() - halfClosedConnections.size();
    return busyCount > maxConnections - maxConnections / RESERVE_DIVISOR;
  }

  void remove(ServerConnection connection) {
    connections.remove(connection);
    halfClosedConnections.remove(connection);
    idleConnections.remove(connection);
  }

  void markBusy(ServerConnection connection) {
    idleConnections.remove(connection);
  }

  void markHalfClosed(ServerConnection connection) {
    halfClosedConnections.add(connection);
  }

  void markIdle(ServerConnection connection) {
    idleConnections.add(connection);
  }

  /**
   * Records a change in one connection's buffers. Flushes and closes are not reported, so the sum
   * errs high, and is measured again before a connection is closed for it.
   */
  void addBufferedBytes(long byteCount) {
    bufferedBytes += byteCount;
    if (bufferedBytes > maxBufferedBytes) {
      evictLargestConnections();
    }
  }

  /** Frees a quarter of the limit, which amortizes the scan. */
  private void evictLargestConnections() {
    List<ServerConnection> candidates = new ArrayList<>(connections);
    bufferedBytes = candidates.stream().mapToLong(ServerConnection::measureBufferedBytes).sum();
    candidates.sort(Comparator.comparingLong(ServerConnection::getBufferedBytes));
    while (bufferedBytes > maxBufferedBytes - maxBufferedBytes / 4) {
      ServerConnection largest = candidates.remove(candidates.size() - 1);
      bufferedBytes -= largest.getBufferedBytes();
      evictConnection(largest);
    }
  }

  private void evictConnection(ServerConnection connection) {
    remove(connection);
    connection.close();
  }
}
