package dev.marisol.node.process;

import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;

/**
 * The current address of one port of every node. A node keeps its index when it moves to another
 * host, and each move has a higher generation, so moves may be learned in any order. The command
 * thread writes, since that looks a name up, and the event loop reads.
 */
final class AddressBook {
  private final NodeLaunch launch;
  private final ToIntFunction<NodeAddress> port;
  private final BiFunction<String, Integer, SocketAddress> resolver;
  private final AtomicReferenceArray<SocketAddress> addresses;
  private final long[] generations;

  /** Creates a book in which the addresses of {@code launch} have generation 0. */
  AddressBook(NodeLaunch launch, ToIntFunction<NodeAddress> port) {
    this.launch = launch;
    this.port = port;
    resolver = NodeAddress.createResolver(launch.addresses(), launch.token());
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
    return resolver.apply(host, port.applyAsInt(ports));
  }
}
