package dev.marisol.runtime;

import java.util.function.Function;

/** Opens connections to nodes. Callbacks never run inside the call. */
@FunctionalInterface
public interface Connector {
  /** An attempt fails if the handshakes of both ends have not arrived within this time. */
  long CONNECT_TIMEOUT_NANOS = 1_000_000_000L;

  /** An {@code onFailure} that tells a refusal from other failures. */
  interface RefusalHandler extends Runnable {
    /** Runs in place of {@link #run} if the host replied that nothing listens at the address. */
    void onRefused();
  }

  /** Ends an attempt that the host has refused. */
  static void reportRefusal(Runnable onFailure) {
    if (onFailure instanceof RefusalHandler handler) {
      handler.onRefused();
    } else {
      onFailure.run();
    }
  }

  /** Makes one connection attempt, which ends in either {@code onOpen} or {@code onFailure}. */
  void connect(int nodeIndex, Function<Connection, ConnectionHandler> onOpen, Runnable onFailure);
}
