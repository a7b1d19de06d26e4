package dev.marisol.proxy;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Divides the process's file descriptors: half for client connections, and half for one upstream
 * connection each. Idle upstream connections, and those for further streams of an HTTP/2 client,
 * only use what is left. Thread-safe.
 */
final class SocketBudget {
  private static final int MAX_CLIENT_COUNT = 100_000;

  /** For jars, event loops, metrics and probes. */
  private static final int RESERVED_FILE_COUNT = 256;

  /** Further streams leave the rest of the sockets to clients that have not connected yet. */
  private static final double FURTHER_STREAM_SHARE = 0.75;

  private final long maxSocketCount;
  private final AtomicInteger clientCount = new AtomicInteger();
  private final AtomicInteger upstreamCount = new AtomicInteger();

  SocketBudget(long maxSocketCount) {
    this.maxSocketCount = maxSocketCount;
  }

  static SocketBudget createForProcess() {
    long fileCount =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : Long.MAX_VALUE;
    return new SocketBudget(fileCount - RESERVED_FILE_COUNT);
  }

  int getMaxClientCount() {
    return (int) Math.max(1, Math.min(MAX_CLIENT_COUNT, maxSocketCount / 2));
  }

  /** Counts {@code channel} until it closes. */
  void addClient(Channel channel) {
    countChannel(channel, clientCount);
  }

  /** Counts {@code channel} until it closes. */
  void addUpstream(Channel channel) {
    countChannel(channel, upstreamCount);
  }

  private static void countChannel(Channel channel, AtomicInteger count) {
    count.incrementAndGet();
    var unused = channel.closeFuture().addListener(closed -> count.decrementAndGet());
  }

  /** Returns whether a new upstream connection must replace an idle one, if there is any. */
  boolean isUpstreamShareUsed() {
    return upstreamCount.get() >= maxSocketCount / 2;
  }

  /** Returns whether {@code request} may open an upstream connection of its own. */
  boolean allowsConnection(ClientRequest request) {
    return !request.isFurtherStream()
        || clientCount.get() + upstreamCount.get() < FURTHER_STREAM_SHARE * maxSocketCount;
  }
}
