package dev.marisol.runtime.simulated;

import java.util.Queue;

/** An event that reaches its loop through a connection, in order with that connection's others. */
abstract class Input extends Event {
  /** The input that has arrived on the connection and that a {@link PollingLoop} has not read. */
  final Queue<Input> socketBuffer;

  Input(SimulatedLoop loop, Queue<Input> socketBuffer) {
    super(loop);
    this.socketBuffer = socketBuffer;
  }

  boolean opensConnection() {
    return false;
  }
}
