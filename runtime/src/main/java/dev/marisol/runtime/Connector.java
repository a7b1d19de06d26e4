package dev.marisol.runtime;

import java.util.function.Function;

/** Opens connections to nodes. Callbacks never run inside the call. */
@FunctionalInterface
public interface Connector {
  /** An attempt fails if the handshakes of both ends have not arrived within this time. */
  long CONNECT_TIMEOUT_NANOS = 1_000_000_000L;

  /** Makes one connection attempt, which ends in either {@code onOpen} or {@code onFailure}. */
  void connect(int nodeIndex, Function<Connection, ConnectionHandler> onOpen, Runnable onFailure);
}
