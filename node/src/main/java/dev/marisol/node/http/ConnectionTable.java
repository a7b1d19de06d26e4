package dev.marisol.node.http;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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

  /**
   * The connections with no executing request, in the order in which they became idle. Every
   * HTTP/1.1 request leaves and enters the list, so its links are in the connections.
   */
  private @Nullable ServerConnection oldestIdle;

  private @Nullable ServerConnection newestIdle;
  private int idleCount;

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
      ServerConnection candidate =
          halfClosedConnections.isEmpty() ? oldestIdle : halfClosedConnections.iterator().next();
      if (candidate == null) {
        return false;
      }
      evictConnection(candidate);
    }
    connections.add(connection);
    markIdle(connection);
    return true;
  }

  /** Returns whether one more connection that cannot be evicted would use the reserve. */
  boolean isFullOfRequests() {
    int busyCount = connections.size() - idleCount - halfClosedConnections.size();
    return busyCount >= maxConnections - maxConnections / RESERVE_DIVISOR;
  }

  void remove(ServerConnection connection) {
    connections.remove(connection);
    halfClosedConnections.remove(connection);
    markBusy(connection);
  }

  void markBusy(ServerConnection connection) {
    if (!isIdle(connection)) {
      return;
    }
    ServerConnection previous = connection.previousIdle;
    ServerConnection next = connection.nextIdle;
    if (previous == null) {
      oldestIdle = next;
    } else {
      previous.nextIdle = next;
    }
    if (next == null) {
      newestIdle = previous;
    } else {
      next.previousIdle = previous;
    }
    connection.previousIdle = null;
    connection.nextIdle = null;
    idleCount--;
  }

  void markHalfClosed(ServerConnection connection) {
    halfClosedConnections.add(connection);
  }

  void markIdle(ServerConnection connection) {
    if (isIdle(connection)) {
      return;
    }
    connection.previousIdle = newestIdle;
    if (newestIdle == null) {
      oldestIdle = connection;
    } else {
      newestIdle.nextIdle = connection;
    }
    newestIdle = connection;
    idleCount++;
  }

  private boolean isIdle(ServerConnection connection) {
    return connection.previousIdle != null || connection.equals(oldestIdle);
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
