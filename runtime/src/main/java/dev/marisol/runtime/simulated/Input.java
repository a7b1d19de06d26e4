package dev.marisol.runtime.simulated;

import org.jspecify.annotations.Nullable;

/**
 * What one write delivers to the other end of a connection, in order with that connection's other
 * input. Each call of {@link #run} handles the next of its {@link #itemCount} items.
 */
abstract class Input extends Event {
  final SocketBuffer socketBuffer;

  /** The next input in {@link #socketBuffer}. */
  @Nullable Input nextInBuffer;

  Input(SimulatedLoop loop, SocketBuffer socketBuffer) {
    super(loop);
    this.socketBuffer = socketBuffer;
  }

  /** Returns whether the item at {@code index}, which has not run, stands for a new connection. */
  boolean opensConnection(int index) {
    return false;
  }
}
