package dev.marisol.node.http;

import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.Sockets;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A gateway's port for riders, with one {@link HttpServer} for each event loop. Each has its own
 * listening socket and an equal share of the port's limits.
 */
public final class RiderPort {
  private final List<HttpServer> servers = new ArrayList<>();
  private final ConnectionBalancer balancer;

  /** One event loop, and its application. Responses are subject to the delay of {@code faults}. */
  public record ServingLoop(NettyEventLoop loop, NetworkFaults faults, HttpHandler handler) {}

  /** Creates a port that holds at most {@code maxConnections} over all {@code loops}. */
  public RiderPort(List<ServingLoop> loops, int maxConnections) {
    balancer = new ConnectionBalancer(loops.size());
    for (ServingLoop serving : loops) {
      var connections =
          new ConnectionTable(
              Math.max(1, maxConnections / loops.size()),
              HttpLimits.MAX_BUFFERED_BYTES / loops.size());
      servers.add(
          new HttpServer(
              serving.loop(),
              serving.faults(),
              serving.handler(),
              HttpLimits.REQUEST_TIMEOUT_NANOS,
              connections));
    }
    for (int index = 0; loops.size() > 1 && index < loops.size(); index++) {
      servers.get(index).setBinder(new SharedBinder(index, loops.get(index).loop()));
    }
  }

  /** Blocks until every loop listens, and returns the bound address. */
  public InetSocketAddress listen(InetSocketAddress address) {
    InetSocketAddress boundAddress = address;
    for (HttpServer server : servers) {
      boundAddress = server.listen(boundAddress).join();
    }
    return boundAddress;
  }

  /** Returns how many connections the loop {@code loopIndex} has served. Call it on that loop. */
  public long getAcceptedCount(int loopIndex) {
    return servers.get(loopIndex).getAcceptedCount();
  }

  private final class SharedBinder implements HttpServer.Binder {
    private final int loopIndex;
    private final NettyEventLoop loop;

    SharedBinder(int loopIndex, NettyEventLoop loop) {
      this.loopIndex = loopIndex;
      this.loop = loop;
    }

    @Override
    public CompletableFuture<SocketAddress> bindListener(
        SocketAddress address, Consumer<Channel> initializer) {
      balancer.setRefusing(loopIndex, false);
      return Sockets.listenOnSharedPort(loop, address, initializer, this::tryHandOff);
    }

    @Override
    public void onListenerClosed() {
      balancer.setRefusing(loopIndex, true);
    }

    private boolean tryHandOff(Channel channel) {
      int targetIndex = balancer.assignConnection(loopIndex);
      channel.closeFuture().addListener(closed -> balancer.recordClose(targetIndex));
      if (targetIndex != loopIndex) {
        servers.get(targetIndex).adoptConnection(channel);
      }
      return targetIndex != loopIndex;
    }
  }
}
