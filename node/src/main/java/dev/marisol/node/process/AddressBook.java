package dev.marisol.node.process;

import dev.marisol.runtime.netty.Sockets;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.ToIntFunction;

/**
 * The current address of one port of every node. A node keeps its index when it moves to another
 * host, and each move has a higher generation, so moves may be learned in any order. The command
 * thread writes, since that looks a name up, and the event loop reads.
 */
final class AddressBook {
  private final NodeLaunch launch;
  private final ToIntFunction<NodeAddress> port;

  /** Nodes that are all on loopback use Unix sockets, whose system calls cost less than TCP's. */
  private final boolean usesUnixSockets;

  private final AtomicReferenceArray<SocketAddress> addresses;
  private final long[] generations;

  /** Creates a book in which the addresses of {@code launch} have generation 0. */
  AddressBook(NodeLaunch launch, ToIntFunction<NodeAddress> port) {
    this.launch = launch;
    this.port = port;
    usesUnixSockets =
        launch.addresses().stream().allMatch(address -> address.host().equals("127.0.0.1"))
            && Sockets.supportsUnixSockets();
    addresses =
        new AtomicReferenceArray<>(
            launch.addresses().stream()
                .map(address -> resolveAddress(address.host(), address))
                .toArray(SocketAddress[]::new));
    generations = new long[addresses.length()];
  }

  SocketAddress getBindAddress() {
    return resolveAddress(launch.bindHost(), launch.addresses().get(launch.nodeIndex()));
  }

  SocketAddress getAddress(int nodeIndex) {
    return addresses.get(nodeIndex);
  }

  /** Applies {@code move} unless a later one is known, and returns whether the address changed. */
  boolean applyMove(NodeCommand.SetAddress move) {
    if (move.generation() <= generations[move.nodeIndex()]) {
      return false;
    }
    generations[move.nodeIndex()] = move.generation();
    SocketAddress address = resolveAddress(move.address().host(), move.address());
    return !addresses.getAndSet(move.nodeIndex(), address).equals(address);
  }

  private SocketAddress resolveAddress(String host, NodeAddress ports) {
    return usesUnixSockets
        ? Sockets.getUnixAddress(
            "marisol-" + launch.token().hashCode() + "-" + port.applyAsInt(ports))
        : new InetSocketAddress(host, port.applyAsInt(ports));
  }
}
