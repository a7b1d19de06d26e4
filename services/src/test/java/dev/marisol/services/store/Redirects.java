package dev.marisol.services.store;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.Transport;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** The addresses that, as one node sees them, another machine has taken. */
final class Redirects {
  /** As a target, makes attempts fail at once without a refusal, as with no route to the host. */
  static final int UNREACHABLE = -1;

  /** As a target, makes attempts be refused, as by a firewall. Node 0 has no replication port. */
  static final int REFUSED = 0;

  private final Map<Integer, Integer> targetIndexes = new HashMap<>();
  private final Map<Integer, Connection> connections = new HashMap<>();

  /** Closes the connection to {@code nodeIndex}, and makes later ones reach {@code targetIndex}. */
  void setTarget(int nodeIndex, int targetIndex) {
    targetIndexes.put(nodeIndex, targetIndex);
    Connection connection = connections.remove(nodeIndex);
    if (connection != null) {
      connection.close();
    }
  }

  Transport decorateTransport(Transport delegate) {
    return new Transport() {
      @Override
      public void listen(Function<Connection, ConnectionHandler> acceptor) {
        delegate.listen(acceptor);
      }

      @Override
      public void connect(
          int nodeIndex, Function<Connection, ConnectionHandler> onOpen, Runnable onFailure) {
        int targetIndex = targetIndexes.getOrDefault(nodeIndex, nodeIndex);
        if (targetIndex == UNREACHABLE) {
          // The wrapper is no RefusalHandler.
          delegate.connect(REFUSED, onOpen, () -> onFailure.run());
          return;
        }
        delegate.connect(
            targetIndex,
            connection -> {
              connections.put(nodeIndex, connection);
              ConnectionHandler handler = onOpen.apply(connection);
              if (targetIndex != targetIndexes.getOrDefault(nodeIndex, nodeIndex)) {
                connection.close();
              }
              return handler;
            },
            onFailure);
      }
    };
  }
}
