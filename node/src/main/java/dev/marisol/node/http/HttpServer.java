package dev.marisol.node.http;

import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.netty.InputState;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.Sockets;
import dev.marisol.runtime.netty.WriteBatcher;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves HTTP/1.1 and h2c, by prior knowledge or upgrade, on one port. Confined to its loop. */
public final class HttpServer {
  private final NettyEventLoop loop;
  private final NetworkFaults faults;
  private final HttpHandler handler;
  private final long requestTimeoutNanos;
  private final ConnectionTable connections;
  private final PlainGetParser parser = new PlainGetParser();
  private final Http1ResponseWriter responseWriter = new Http1ResponseWriter();
  private @Nullable AcceptQueueLimit acceptLimit;
  private long acceptedCount;

  /** Creates a server whose responses are subject to the delay of {@code faults}. */
  public HttpServer(NettyEventLoop loop, NetworkFaults faults, HttpHandler handler) {
    this(
        loop,
        faults,
        handler,
        HttpLimits.REQUEST_TIMEOUT_NANOS,
        new ConnectionTable(HttpLimits.MAX_CONNECTIONS, HttpLimits.MAX_BUFFERED_BYTES));
  }

  HttpServer(
      NettyEventLoop loop,
      NetworkFaults faults,
      HttpHandler handler,
      long requestTimeoutNanos,
      ConnectionTable connections) {
    this.loop = loop;
    this.faults = faults;
    this.handler = handler;
    this.requestTimeoutNanos = requestTimeoutNanos;
    this.connections = connections;
  }

  /** Starts listening, and returns the bound address. */
  public CompletableFuture<InetSocketAddress> listen(InetSocketAddress address) {
    return Sockets.listen(loop, address, this::buildPipeline)
        .thenApply(InetSocketAddress.class::cast);
  }

  /** Returns how many connections the server has accepted. */
  public long getAcceptedCount() {
    return acceptedCount;
  }

  private void recordAccept(Channel listener) {
    if (acceptLimit == null) {
      acceptLimit =
          new AcceptQueueLimit(
              loop,
              handler::getMaxAcceptLagNanos,
              length -> Sockets.setAcceptQueueLength(listener, length));
    }
    acceptLimit.recordAccept();
    acceptedCount++;
  }

  private void buildPipeline(Channel channel) {
    recordAccept(channel.parent());
    if (loop.getLagNanos() > ServerConnection.MAX_NORMAL_LAG_NANOS
        && ServerConnection.isAbandoned(InputState.readFrom(channel))) {
      Sockets.close(channel);
      return;
    }
    WriteBatcher batcher = WriteBatcher.install(loop, channel, HttpLimits.MAX_BUFFERED_BYTES);
    var connection = new ServerConnection(loop, channel, batcher, connections);
    if (!connections.tryAdd(connection)) {
      Sockets.close(channel);
      return;
    }
    var dispatcher = new RequestDispatcher(loop, faults, handler, connection);
    Supplier<Http2ServerSession> http2Factory =
        () ->
            new Http2ServerSession(
                loop,
                channel,
                batcher,
                connection,
                dispatcher,
                requestTimeoutNanos,
                new RequestHeadersDecoder());
    var http1 =
        new Http1ServerSession(
            loop, channel, dispatcher, requestTimeoutNanos, batcher, responseWriter, http2Factory);
    connection.setSession(http1);
    channel.pipeline().addLast(connection, new Http1RequestDecoder(parser), http1);
  }
}
