package dev.marisol.testbed.simulation;

import dev.marisol.node.http.ConnectionAdmission;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The kernel's side of a gateway's listening socket. */
final class SimulatedAcceptQueue implements ConnectionAdmission.Listener {
  /** Linux's default {@code somaxconn}. It drops further connection attempts. */
  private static final int MAX_LENGTH = 4096;

  /** A connection attempt. Compared by identity. */
  interface PendingConnection {
    long getAgeNanos();

    void onReset();
  }

  private final Set<PendingConnection> connections = new LinkedHashSet<>();
  private final long maxLength;
  private boolean isOpen = true;

  /** One simulated connection stands for {@code requestWeight} real ones. */
  SimulatedAcceptQueue(double requestWeight) {
    maxLength = Math.max(1, Math.round(MAX_LENGTH / requestWeight));
  }

  boolean isOpen() {
    return isOpen;
  }

  /** Returns false if the queue is full. */
  boolean tryAdd(PendingConnection connection) {
    return connections.size() < maxLength && connections.add(connection);
  }

  /** Returns false if {@code connection} has been reset. */
  boolean tryRemove(PendingConnection connection) {
    return connections.remove(connection);
  }

  @Override
  public void close() {
    isOpen = false;
    List<PendingConnection> reset = List.copyOf(connections);
    connections.clear();
    reset.forEach(PendingConnection::onReset);
  }

  @Override
  public void open() {
    isOpen = true;
  }

  /** Empties the queue for a new process. */
  void reset() {
    connections.clear();
    open();
  }
}
