package dev.marisol.runtime.simulated;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.Connector;
import dev.marisol.runtime.Transport;
import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.fault.PacketQueue;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One port of a simulated process. As with real processes, the kernel refuses and closes
 * connections: a pause or a partition does not stop that.
 */
final class SimulatedTransport implements Transport {
  final SimulatedNode node;
  final SimulatedLoop loop;
  final NetworkFaults faults;
  final Set<SimulatedConnection> openConnections = new LinkedHashSet<>();

  private final EventScheduler scheduler;
  private final IntFunction<@Nullable SimulatedTransport> portsByNodeIndex;
  private @Nullable Function<Connection, ConnectionHandler> acceptor;

  SimulatedTransport(
      EventScheduler scheduler,
      SimulatedNode node,
      SimulatedLoop loop,
      PacketQueue packetQueue,
      IntFunction<@Nullable SimulatedTransport> portsByNodeIndex) {
    this.scheduler = scheduler;
    this.node = node;
    this.loop = loop;
    this.faults = new NetworkFaults(loop, packetQueue);
    this.portsByNodeIndex = portsByNodeIndex;
  }

  @Override
  public void listen(Function<Connection, ConnectionHandler> newAcceptor) {
    acceptor = newAcceptor;
  }

  @Override
  public void connect(
      int nodeIndex, Function<Connection, ConnectionHandler> onOpen, Runnable onFailure) {
    SimulatedTransport server = portsByNodeIndex.apply(nodeIndex);

    if (server == null || server.acceptor == null) {
      loop.schedule(2 * node.drawLatencyNanos(), () -> Connector.reportRefusal(onFailure));
      return;
    }
    new SimulatedConnection(scheduler, this, server).connect(server.acceptor, onOpen, onFailure);
  }

  /** Closes the connections that this port has opened, or is opening, to {@code machine}. */
  void closeConnectionsTo(SimulatedNode machine) {
    List.copyOf(openConnections).stream()
        .filter(connection -> connection.isOpenedTo(machine))
        .forEach(Connection::close);
  }

  /** Stops the loop and closes every connection, as the death of the process does. */
  void stop() {
    loop.stop();
    List.copyOf(openConnections).forEach(Connection::close);
  }
}
