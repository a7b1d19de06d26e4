package dev.marisol.runtime.netty;

import static dev.marisol.runtime.TcpStatistics.MAX_RETRANSMISSIONS;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.NotYetConnectedException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Opens stream sockets on a {@link NettyEventLoop}, with epoll on Linux and NIO elsewhere. */
public final class Sockets {
  private static final boolean EPOLL = Epoll.isAvailable();

  /** Bounds the share of an iteration that new connections take. */
  public static final int MAX_ACCEPTS_PER_POLL = 32;

  /** Linux's timeout, in seconds, for a closed socket whose remote end has not closed its side. */
  private static final ChannelOption<Integer> TCP_LINGER2 =
      new IntegerUnixChannelOption("TCP_LINGER2", /* level= */ 6, /* optname= */ 8);

  private static final ChannelOption<Integer> IP_LOCAL_PORT_RANGE =
      new IntegerUnixChannelOption("IP_LOCAL_PORT_RANGE", /* level= */ 0, /* optname= */ 51);

  /** An upper bound of 65,535 in the high half. The kernel keeps to its own range within it. */
  private static final int WHOLE_PORT_RANGE = 0xffff_0000;

  /** A host whose receive buffer is full drops retransmissions too, but answers each. */
  private static final long MAX_SILENCE_MILLIS = 1000;

  private static final String ECONNREFUSED_MARKER = "error(-111)";
  private static final String EADDRNOTAVAIL_MARKER = "error(-99)";

  /** Why a connection that this process opened has ended. */
  public enum CloseCause {
    /** The host replied that nothing listens at the address. */
    REFUSED,
    /** It failed or was closed. */
    DISCONNECTED,
    /** This host had no file descriptor or local port for it. */
    NO_LOCAL_SOCKET
  }

  /**
   * Only a backlog allocates, since each loop reuses its buffers. The first use of Netty's pool
   * would then load a buffer class, which discards the compiled request path; see
   * journal/rescue.md.
   */
  private static final ByteBufAllocator ALLOCATOR = UnpooledByteBufAllocator.DEFAULT;

  private Sockets() {}

  /**
   * Listens on {@code address}. A failure to bind ends the loop.
   *
   * @return the bound address, once the socket listens
   */
  public static CompletableFuture<SocketAddress> listen(
      NettyEventLoop loop, SocketAddress address, Consumer<Channel> initializer) {
    return bindListener(loop, createServer(loop, address, initializer), address);
  }

  /**
   * Listens on a TCP port on which other loops of this process listen too. The kernel gives each
   * new connection to one of them.
   *
   * @param tryHandOff sees each accepted connection first, and returns true if it has passed that
   *     to {@link #adoptConnection}
   */
  public static CompletableFuture<SocketAddress> listenOnSharedPort(
      NettyEventLoop loop,
      SocketAddress address,
      Consumer<Channel> initializer,
      Predicate<Channel> tryHandOff) {
    ServerBootstrap server =
        createServer(loop, address, initializer)
            .option(
                EPOLL
                    ? EpollChannelOption.SO_REUSEPORT
                    : NioChannelOption.of(StandardSocketOptions.SO_REUSEPORT),
                true)
            .handler(
                new ChannelInboundHandlerAdapter() {
                  @Override
                  public void channelRead(ChannelHandlerContext context, Object accepted) {
                    if (!tryHandOff.test((Channel) accepted)) {
                      context.fireChannelRead(accepted);
                    }
                  }
                });
    return bindListener(loop, server, address);
  }

  /** Makes {@code loop} serve a connection that another has accepted. Called from that one. */
  public static void adoptConnection(
      NettyEventLoop loop, Channel channel, Consumer<Channel> initializer) {
    channel.config().setAllocator(ALLOCATOR).setRecvByteBufAllocator(loop.getRequestBuffers());
    channel.pipeline().addLast(createChildInitializer(loop, initializer));
    var unused = loop.getIoLoop().register(channel);
  }

  private static ServerBootstrap createServer(
      NettyEventLoop loop, SocketAddress address, Consumer<Channel> initializer) {
    ChannelFactory<ServerChannel> factory =
        address instanceof DomainSocketAddress
            ? EpollServerDomainSocketChannel::new
            : EPOLL ? EpollServerSocketChannel::new : NioServerSocketChannel::new;
    return new ServerBootstrap()
        .group(loop.getIoLoop())
        .channelFactory(factory)
        // By default the epoll transport accepts one connection in each poll.
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new ServerChannelRecvByteBufAllocator()
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(MAX_ACCEPTS_PER_POLL))
        .option(ChannelOption.ALLOCATOR, ALLOCATOR)
        .childOption(ChannelOption.ALLOCATOR, ALLOCATOR)
        .childOption(ChannelOption.RECVBUF_ALLOCATOR, loop.getRequestBuffers())
        .childHandler(createChildInitializer(loop, initializer));
  }

  private static Initializer createChildInitializer(
      NettyEventLoop loop, Consumer<Channel> initializer) {
    return new Initializer(
        channel -> {
          loop.recordAccept();
          // Ends a connection whose remote end was reset during a partition.
          channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
          initializer.accept(channel);
        });
  }

  private static CompletableFuture<SocketAddress> bindListener(
      NettyEventLoop loop, ServerBootstrap server, SocketAddress address) {
    ChannelFuture bind = server.bind(address);
    CompletableFuture<SocketAddress> boundAddress = new CompletableFuture<>();
    bind.addListener(
        result -> {
          if (result.isSuccess()) {
            boundAddress.complete(bind.channel().localAddress());
          } else {
            IOException failure =
                new IOException(
                    "cannot listen on " + address + ": " + result.cause().getMessage(),
                    result.cause());
            loop.fail(failure);
            boundAddress.completeExceptionally(failure);
          }
        });
    return boundAddress;
  }

  /**
   * Makes one connection attempt, without a timeout. {@code onClose} runs as a task once the
   * attempt has failed or the connection has closed.
   */
  public static Channel connect(
      NettyEventLoop loop,
      SocketAddress address,
      Consumer<Channel> initializer,
      Consumer<CloseCause> onClose) {
    return connect(loop, address, null, initializer, onClose);
  }

  /** Connects from {@code localAddress}, or if that is null, from the kernel's choice. */
  public static Channel connect(
      NettyEventLoop loop,
      SocketAddress address,
      @Nullable SocketAddress localAddress,
      Consumer<Channel> initializer,
      Consumer<CloseCause> onClose) {
    ChannelFactory<Channel> factory =
        address instanceof DomainSocketAddress
            ? EpollDomainSocketChannel::new
            : EPOLL ? EpollSocketChannel::new : NioSocketChannel::new;
    ChannelFuture connect =
        new Bootstrap()
            .group(loop.getIoLoop())
            .channelFactory(factory)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
            .option(ChannelOption.ALLOCATOR, ALLOCATOR)
            .option(ChannelOption.RECVBUF_ALLOCATOR, loop.getReplyBuffers())
            // The port is chosen at the connect, so that sockets to other servers can share it.
            .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, localAddress == null ? null : true)
            .handler(new Initializer(initializer))
            .connect(address, localAddress);
    Channel channel = connect.channel();
    connect.addListener(
        result -> {
          if (result.isSuccess()) {
            channel
                .closeFuture()
                .addListener(closed -> loop.execute(() -> onClose.accept(CloseCause.DISCONNECTED)));
          } else {
            loop.execute(() -> onClose.accept(classifyConnectFailure(result.cause())));
          }
        });
    return channel;
  }

  /**
   * Returns a random loopback address from which to reach {@code server}, or null if there is no
   * choice. Linux has 28,000 ports for each pair of addresses, and scans those in use at each
   * connect, which thousands of clients on one address would exhaust.
   */
  public static @Nullable SocketAddress drawLocalAddress(InetSocketAddress server) {
    return EPOLL && server.getAddress().equals(NetUtil.LOCALHOST4)
        ? new InetSocketAddress("127.0.0." + ThreadLocalRandom.current().nextInt(1, 255), 0)
        : null;
  }

  /**
   * Frees the local port of {@code channel} 1 s after its close instead of 60 s, if the server does
   * not close its side. A stalled server would otherwise hold most ephemeral ports, and each
   * connect would scan them for milliseconds. The server still receives the request. No effect
   * without epoll.
   */
  public static void shortenFinTimeout(Channel channel) {
    channel.config().setOption(TCP_LINGER2, 1);
  }

  /**
   * Lets {@code channel}, which must not be connected yet, take an odd local port as readily as an
   * even one. Linux otherwise scans all 14,000 even ports at each connect once those are in use,
   * which takes a millisecond. No effect without epoll, or before Linux 6.8.
   */
  public static void useAllLocalPorts(Channel channel) {
    try {
      channel.config().setOption(IP_LOCAL_PORT_RANGE, WHOLE_PORT_RANGE);
    } catch (ChannelException unsupported) {
      // The kernel does not have the option.
    }
  }

  /**
   * Resets {@code channel} if the remote host has stopped acknowledging. TCP doubles its
   * retransmission timeout, so after a partition it would stay silent for up to as long again. The
   * host of a paused process still acknowledges, but may drop a segment once its buffer is full.
   * That connection is reset when the process sends again, instead of waiting for the next
   * retransmission. Costs a system call; no effect without epoll.
   *
   * @return whether TCP is in retransmission backoff, so that no further output would be delivered
   */
  static boolean closeIfStalled(Channel channel) {
    if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
      EpollTcpInfo info = socket.tcpInfo();
      boolean isUnreachable =
          Math.max(info.retransmits(), info.probes()) >= MAX_RETRANSMISSIONS
              && info.lastAckRecv() > MAX_SILENCE_MILLIS;
      boolean isInBackoff = info.unacked() > 0 && info.backoff() >= MAX_RETRANSMISSIONS;
      boolean hasResumed = isInBackoff && info.lastDataRecv() < info.lastDataSent();
      if (isUnreachable || hasResumed) {
        socket.config().setSoLinger(0);
        close(socket);
      }
      return isInBackoff;
    }
    return false;
  }

  /** Returns whether the remote end of the connected {@code channel} is on another host. */
  static boolean hasRemoteHost(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress remote
        && channel.localAddress() instanceof InetSocketAddress local
        && !remote.getAddress().isLoopbackAddress()
        && !remote.getAddress().equals(local.getAddress());
  }

  public static boolean supportsUnixSockets() {
    return EPOLL;
  }

  /**
   * Returns the address of an abstract Unix socket, which needs no file and ends with its owner.
   */
  public static SocketAddress getUnixAddress(String name) {
    return new DomainSocketAddress("\0" + name);
  }

  /** Starts to close {@code channel}, after any output that the socket takes at once. */
  public static void close(Channel channel) {
    if (channel.isOpen()) {
      var unused = channel.close();
    }
  }

  /** Closes {@code channel} after a pipeline exception. An {@link Error} also ends the loop. */
  public static void closeOnException(NettyEventLoop loop, Channel channel, Throwable cause) {
    if (cause instanceof NotYetConnectedException) {
      // A socket that is opened during a poll can get the event of a closed one that had its file
      // descriptor. Netty then reads it, before the task that connects it.
      return;
    }
    if (cause instanceof Error) {
      loop.fail(cause);
    } else if (!(cause instanceof IOException)) {
      loop.getWarnings()
          .logWarning(
              "closing the connection with " + channel.remoteAddress() + ": " + cause, null);
    }
    close(channel);
  }

  static IoHandlerFactory createIoHandlerFactory() {
    return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /**
   * Netty reports a failed {@code socket} call by its type. With epoll, only the message has the
   * error number of a failed {@code connect}. The text after that number depends on the locale.
   */
  private static CloseCause classifyConnectFailure(Throwable cause) {
    String message = String.valueOf(cause.getMessage());
    // The JDK's ConnectException also stands for ETIMEDOUT, which outlasts any attempt's timeout.
    if (EPOLL ? message.contains(ECONNREFUSED_MARKER) : cause instanceof ConnectException) {
      return CloseCause.REFUSED;
    }
    return cause instanceof ChannelException
            || (EPOLL
                ? message.contains(EADDRNOTAVAIL_MARKER)
                : cause.getCause() instanceof BindException)
        ? CloseCause.NO_LOCAL_SOCKET
        : CloseCause.DISCONNECTED;
  }

  private static final class Initializer extends ChannelInitializer<Channel> {
    private final Consumer<Channel> initializer;

    Initializer(Consumer<Channel> initializer) {
      this.initializer = initializer;
    }

    @Override
    protected void initChannel(Channel channel) {
      initializer.accept(channel);
    }
  }
}
