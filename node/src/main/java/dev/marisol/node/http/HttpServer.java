package dev.marisol.node.http;

import static java.util.Objects.requireNonNull;

import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.netty.InputState;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.NettyTransport;
import dev.marisol.runtime.netty.Sockets;
import dev.marisol.runtime.netty.WriteBatcher;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves HTTP/1.1 and h2c, by prior knowledge or upgrade, on one port. Confined to its loop. */
public final class HttpServer {
  /** An upper bound on the jars, pipes and selectors that a node keeps open. */
  private static final int JVM_DESCRIPTOR_COUNT = 256;

  private final NettyEventLoop loop;
  private final NetworkFaults faults;
  private final HttpHandler handler;
  private final long requestTimeoutNanos;
  private final ConnectionTable connections;
  private final ReadScheduler http2Turns;
  private final ReadScheduler http1Turns;
  private final PlainGetParser parser = new PlainGetParser();
  private final Http1ResponseWriter responseWriter = new Http1ResponseWriter();
  private final ConnectionAdmission admission;
  private final ListeningSocket socket = new ListeningSocket();
  private Binder binder;
  private long acceptedCount;

  /** Opens the listening socket, at the start and after each overload. */
  interface Binder {
    CompletableFuture<SocketAddress> bindListener(
        SocketAddress address, Consumer<Channel> initializer);

    default void onListenerClosed() {}
  }

  /**
   * Creates the server of a metrics or control port. Responses are subject to the delay of {@code
   * faults}.
   */
  public HttpServer(NettyEventLoop loop, NetworkFaults faults, HttpHandler handler) {
    this(
        loop,
        faults,
        handler,
        HttpLimits.REQUEST_TIMEOUT_NANOS,
        new ConnectionTable(HttpLimits.MAX_OPERATOR_CONNECTIONS, HttpLimits.MAX_BUFFERED_BYTES));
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
    this.http2Turns = new ReadScheduler(loop);
    this.http1Turns = new ReadScheduler(loop);
    this.admission = new ConnectionAdmission(loop, handler::getMaxAcceptWaitNanos, socket);
    binder = (address, initializer) -> Sockets.listen(loop, address, initializer);
  }

  /**
   * Returns the connection limit of a rider port, in a process that may open {@code
   * descriptorLimit} files. It leaves descriptors for the other ports and for the links to {@code
   * nodeCount} nodes: without one, nothing is accepted.
   */
  public static int getMaxRiderConnections(long descriptorLimit, int nodeCount) {
    long reservedCount =
        JVM_DESCRIPTOR_COUNT
            + HttpLimits.MAX_OPERATOR_CONNECTIONS
            + NettyTransport.MAX_EXTRA_HANDSHAKES
            + 3L * nodeCount;
    return (int)
        Math.min(
            HttpLimits.MAX_CONNECTIONS,
            Math.max(descriptorLimit / 4, descriptorLimit - reservedCount));
  }

  /** Starts listening, and returns the bound address. */
  public CompletableFuture<InetSocketAddress> listen(InetSocketAddress address) {
    return binder
        .bindListener(address, this::acceptConnection)
        .thenApply(InetSocketAddress.class::cast);
  }

  /** Must precede {@link #listen}. */
  void setBinder(Binder newBinder) {
    binder = newBinder;
  }

  /** Serves a connection that another loop has accepted. Called from that loop. */
  void adoptConnection(Channel channel) {
    Sockets.adoptConnection(loop, channel, adopted -> buildPipeline(adopted, InputState.FRESH));
  }

  /** Returns how many connections the server has accepted. */
  public long getAcceptedCount() {
    return acceptedCount;
  }

  /** Established connections outlast it, and keep its port from being given to another socket. */
  private final class ListeningSocket implements ConnectionAdmission.Listener {
    private @Nullable Channel channel;
    private @Nullable SocketAddress address;
    private int acceptCount;

    void setChannel(Channel newChannel) {
      if (channel != newChannel) {
        channel = newChannel;
        address = newChannel.localAddress();
      }
    }

    /**
     * While reads wait for their turns, the socket takes turns with them. The short iterations
     * would otherwise accept every connection, and leave no CPU for the established ones.
     */
    void recordAccept() {
      acceptCount = http1Turns.getWaitNanos() > 0 ? acceptCount + 1 : 0;
      if (acceptCount == Sockets.MAX_ACCEPTS_PER_POLL) {
        acceptCount = 0;
        Channel suspended = requireNonNull(channel);
        suspended.config().setAutoRead(false);
        http1Turns.addResumption(() -> suspended.config().setAutoRead(suspended.isOpen()));
      }
    }

    @Override
    public long getBacklogNanos() {
      return http1Turns.getWaitNanos();
    }

    @Override
    public void close() {
      // Netty is still accepting from the socket.
      Channel closed = requireNonNull(channel);
      loop.execute(() -> Sockets.close(closed));
      binder.onListenerClosed();
    }

    @Override
    public void open() {
      // A failure ends the loop.
      loop.execute(
          () -> {
            var unused =
                binder.bindListener(requireNonNull(address), HttpServer.this::acceptConnection);
          });
    }
  }

  private void acceptConnection(Channel channel) {
    socket.setChannel(channel.parent());
    socket.recordAccept();
    // No connection has waited for longer than the loop lags, and its turn takes.
    boolean mayBeOld =
        loop.getLagNanos() + http1Turns.getWaitNanos()
            > Math.min(ArrivalEstimator.MAX_NORMAL_LAG_NANOS, handler.getMaxAcceptWaitNanos());
    InputState state = mayBeOld ? InputState.readFrom(channel) : InputState.FRESH;
    admission.recordAccept(state.ageNanos());
    buildPipeline(channel, state);
  }

  private void buildPipeline(Channel channel, InputState state) {
    acceptedCount++;
    if (ServerConnection.isAbandoned(state)) {
      Sockets.close(channel);
      return;
    }
    WriteBatcher batcher = WriteBatcher.install(loop, channel, HttpLimits.MAX_BUFFERED_BYTES);
    batcher.setFaults(faults);
    var connection = new ServerConnection(loop, channel, batcher, connections, http2Turns);
    if (!connections.tryAdd(connection)) {
      Sockets.close(channel);
      return;
    }
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    var dispatcher = new RequestDispatcher(loop, faults, handler, connection, connections);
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
            loop,
            channel,
            connection,
            parser,
            dispatcher,
            requestTimeoutNanos,
            batcher,
            responseWriter,
            http1Turns,
            http2Factory);
    connection.setSession(http1);
    channel
        .pipeline()
        .addLast("connection", connection)
        .addLast(Http1ServerSession.HANDLER_NAME, http1);
  }
}
