package dev.marisol.node.process;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;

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

  /** Returns a loopback address with three ports from {@code ports}. */
  public static NodeAddress acquireOnLoopback(PortLease ports) throws IOException {
    return new NodeAddress(
        InetAddress.getLoopbackAddress().getHostAddress(),
        ports.acquirePort(),
        ports.acquirePort(),
        ports.acquirePort());
  }
}
