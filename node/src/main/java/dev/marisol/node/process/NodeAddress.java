package dev.marisol.node.process;

import dev.marisol.runtime.netty.Sockets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Where one node listens. If every host of a run is {@code 127.0.0.1}, the RPC and Raft ports name
 * Unix sockets on Linux.
 *
 * @param host the name or address by which other nodes reach it
 * @param tierPort the rider API of a gateway or the Raft port of a store replica; other tiers
 *     ignore it
 */
public record NodeAddress(String host, int rpcPort, int tierPort, int metricsPort) {
  public InetSocketAddress resolveTierAddress() {
    return new InetSocketAddress(host, tierPort);
  }

  /**
   * Returns the function from a host and an inner port to a socket address, in the run that has
   * {@code addresses} and {@code token}. Nodes that are all on loopback use Unix sockets, whose
   * system calls cost less than TCP's.
   */
  public static BiFunction<String, Integer, SocketAddress> createResolver(
      List<NodeAddress> addresses, String token) {
    return addresses.stream().allMatch(address -> address.host().equals("127.0.0.1"))
            && Sockets.supportsUnixSockets()
        ? (host, port) -> Sockets.getUnixAddress("marisol-" + token.hashCode() + "-" + port)
        : InetSocketAddress::new;
  }

  /** Returns a loopback address with three ports from {@code ports}. */
  public static NodeAddress acquireOnLoopback(PortLease ports) throws IOException {
    return new NodeAddress(
        InetAddress.getLoopbackAddress().getHostAddress(),
        ports.acquirePort(),
        ports.acquirePort(),
        ports.acquirePort());
  }
}
