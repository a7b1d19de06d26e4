package dev.marisol.node.process;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Loopback ports that stay free for one cluster, even while a node is down. They lie outside the
 * host's ephemeral range while there is room, so no outgoing connection takes one. Runs claim them
 * in blocks by listening on a block's first port, a claim that the kernel drops however a run ends.
 */
public final class PortLease implements Closeable {
  private static final int BLOCK_SIZE = 64;
  private static final int FIRST_UNPRIVILEGED_PORT = 1024;
  private static final int PORT_COUNT = 65536;

  /** Servers that start later are more likely to need a port below this one. */
  private static final int FIRST_PREFERRED_PORT = 16384;

  private final Iterator<Integer> blockStarts;
  private final List<ServerSocket> claims = new ArrayList<>();
  private int nextPort;
  private int blockEnd;

  public PortLease() throws IOException {
    this(PortRange.readEphemeralPorts());
  }

  PortLease(PortRange ephemeral) {
    blockStarts =
        IntStream.iterate(
                FIRST_UNPRIVILEGED_PORT, port -> port < PORT_COUNT, port -> port + BLOCK_SIZE)
            .boxed()
            .sorted(
                Comparator.comparing(
                        (Integer port) ->
                            port + BLOCK_SIZE > ephemeral.first() && port <= ephemeral.last())
                    .thenComparing(port -> port < FIRST_PREFERRED_PORT))
            .iterator();
  }

  /** Returns a port that nothing listens on, and that no other lease returns until this closes. */
  public int acquirePort() throws IOException {
    return acquirePorts(1);
  }

  /** Acquires {@code portCount} consecutive ports, at most 63, and returns the first. */
  public int acquirePorts(int portCount) throws IOException {
    if (portCount < 1 || portCount >= BLOCK_SIZE) {
      throw new IllegalArgumentException(
          "portCount must be from 1 to " + (BLOCK_SIZE - 1) + ", got " + portCount);
    }
    while (true) {
      try {
        if (nextPort + portCount > blockEnd) {
          claimNextBlock();
        }
        for (int index = 0; index < portCount; index++) {
          bindPort(nextPort++).close();
        }
        return nextPort - portCount;
      } catch (BindException inUse) {
        // The next port or block is tried.
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket claim : claims) {
      claim.close();
    }
  }

  private void claimNextBlock() throws IOException {
    if (!blockStarts.hasNext()) {
      throw new IOException("no loopback port is free");
    }
    int blockStart = blockStarts.next();
    claims.add(bindPort(blockStart));
    nextPort = blockStart + 1;
    blockEnd = blockStart + BLOCK_SIZE;
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
