package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.Scheduler;
import dev.marisol.controls.routing.EndpointSelector;
import dev.marisol.controls.routing.FailureDetector;
import dev.marisol.controls.routing.Health;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.PromiseNotifier;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One upstream server: its addresses, its health and its load. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel or stream.
final class Upstream implements EndpointSelector.Candidate, FailureDetector.Target {
  private static final Logger LOGGER = LoggerFactory.getLogger(Upstream.class);

  private static final Duration MAX_CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MIN_CONNECT_TIMEOUT = Duration.ofMillis(250);
  private static final long LOG_INTERVAL_NANOS = SECONDS.toNanos(10);

  /** A socket's remote address can differ from it: 0.0.0.0 connects to 127.0.0.1. */
  private static final AttributeKey<InetAddress> HOST_ADDRESS =
      AttributeKey.valueOf(Upstream.class, "hostAddress");

  final int index;
  final UpstreamAddress address;
  final AsciiString authority;
  final UpstreamLoad load = new UpstreamLoad();
  private final EventLoopGroup group;
  private final int connectTimeoutMillis;
  private final @Nullable SslContext http1Context;
  private final @Nullable SslContext http2Context;
  private final FailureDetector detector;
  private final SocketBudget sockets;
  private final boolean usesHttp2;
  private volatile List<InetAddress> hostAddresses = List.of();

  /** The address of the host that accepted the latest connection. */
  private volatile @Nullable InetAddress preferredAddress;

  private volatile long nextLogNanos = System.nanoTime();

  Upstream(int index, ProxySettings settings, EventLoopGroup group, SocketBudget sockets)
      throws IOException {
    ProxySettings.Upstreams upstreams = settings.upstreams();
    this.index = index;
    this.group = group;
    this.sockets = sockets;
    usesHttp2 = upstreams.usesHttp2();
    address = upstreams.addresses().get(index);
    authority = new AsciiString(address.getAuthority());
    http1Context = createContext(address, upstreams, ApplicationProtocolNames.HTTP_1_1);
    http2Context = createContext(address, upstreams, ApplicationProtocolNames.HTTP_2);
    // With another upstream to turn to, a request should have most of its time left for it.
    long failoverMillis =
        Math.max(MIN_CONNECT_TIMEOUT.toMillis(), settings.timeout().toMillis() / 4);
    connectTimeoutMillis =
        (int)
            Math.min(
                MAX_CONNECT_TIMEOUT.toMillis(),
                upstreams.addresses().size() > 1 ? failoverMillis : Long.MAX_VALUE);
    detector = new FailureDetector(Duration.ZERO, MAX_CONNECT_TIMEOUT, Scheduler.SYSTEM, this);
  }

  private static @Nullable SslContext createContext(
      UpstreamAddress address, ProxySettings.Upstreams upstreams, String protocol)
      throws IOException {
    return address.usesTls()
        ? TlsContexts.createClientContext(upstreams, address.host(), protocol)
        : null;
  }

  /** Looks up the host's addresses, and keeps the previous ones if that fails. Blocks. */
  void resolveHost() {
    try {
      hostAddresses = List.of(address.resolver().resolveName(address.host()));
    } catch (UnknownHostException failure) {
      logFailure(failure);
    }
  }

  /**
   * Returns a future of a connection that has completed any TLS handshake. Runs on {@code
   * eventLoop}.
   */
  Future<Channel> connect(EventLoop eventLoop, boolean usesHttp2) {
    SslContext context = usesHttp2 ? http2Context : http1Context;
    Promise<Channel> result = eventLoop.newPromise();
    Promise<Channel> socket = context == null ? result : eventLoop.newPromise();
    result.addListener(
        unused -> {
          if (!result.isSuccess()) {
            logFailure(result.cause());
          }
          // A server that speaks only HTTP/2 refuses the handshake of a WebSocket, and is healthy.
          if (!result.isSuccess() && usesHttp2 == this.usesHttp2) {
            detector.recordDisconnect();
          }
        });
    if (context != null) {
      socket.addListener(
          unused -> {
            if (socket.isSuccess()) {
              startHandshake(socket.getNow(), context, result);
            } else {
              result.setFailure(socket.cause());
            }
          });
    }
    List<InetAddress> candidates = hostAddresses;
    InetAddress preferred = preferredAddress;
    int firstIndex = preferred == null ? 0 : Math.max(0, candidates.indexOf(preferred));
    openSocket(eventLoop, candidates, firstIndex, /* attemptIndex= */ 0, socket);
    return result;
  }

  private void startHandshake(Channel channel, SslContext context, Promise<Channel> result) {
    SslHandler handler = context.newHandler(channel.alloc(), address.host(), address.port());
    handler.setHandshakeTimeoutMillis(MAX_CONNECT_TIMEOUT.toMillis());
    channel.pipeline().addFirst(handler);
    PromiseNotifier.cascade(handler.handshakeFuture(), result);
  }

  /** Tries each of {@code candidates} in turn, beginning at {@code firstIndex}. */
  private void openSocket(
      EventLoop eventLoop,
      List<InetAddress> candidates,
      int firstIndex,
      int attemptIndex,
      Promise<Channel> result) {
    if (candidates.isEmpty()) {
      result.setFailure(new UnknownHostException(address.host()));
      return;
    }
    int addressIndex = (firstIndex + attemptIndex) % candidates.size();
    ChannelFuture connection =
        connectSocket(
            eventLoop, new InetSocketAddress(candidates.get(addressIndex), address.port()));
    connection.addListener(
        unused -> {
          if (connection.isSuccess()) {
            preferredAddress = candidates.get(addressIndex);
            result.setSuccess(connection.channel());
          } else if (attemptIndex + 1 < candidates.size()) {
            openSocket(eventLoop, candidates, firstIndex, attemptIndex + 1, result);
          } else {
            result.setFailure(connection.cause());
          }
        });
  }

  /**
   * Registers and connects in one task. {@link Bootstrap#connect} takes two, and a busy loop that
   * polls between them finds the unconnected socket readable, and fails it.
   */
  private ChannelFuture connectSocket(EventLoop eventLoop, InetSocketAddress target) {
    ChannelFuture registration =
        new Bootstrap()
            .group(eventLoop)
            .channelFactory(Transport.getClientFactory())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, connectTimeoutMillis)
            .option(ChannelOption.SO_KEEPALIVE, true)
            // A server may answer an upload early and close. Its response must still be read.
            .option(ChannelOption.AUTO_CLOSE, false)
            .attr(HOST_ADDRESS, target.getAddress())
            .handler(new ClosingHandler())
            .register();
    if (registration.cause() != null) {
      return registration;
    }
    sockets.addUpstream(registration.channel());
    return registration.channel().connect(target);
  }

  private void logFailure(Throwable cause) {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextLogNanos >= 0 && !group.isShuttingDown()) {
      nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
      LOGGER.warn(
          "No connection to the upstream {}: {}",
          address,
          (cause.getCause() instanceof CertificateException rejection ? rejection : cause)
              .getMessage());
    }
  }

  /** Returns the address that {@link #connect} chose for {@code channel}. */
  static InetAddress getHostAddress(Channel channel) {
    return channel.attr(HOST_ADDRESS).get();
  }

  /** Returns whether the host name still resolves to {@code hostAddress}. */
  boolean isCurrentAddress(InetAddress hostAddress) {
    return hostAddresses.contains(hostAddress);
  }

  void stop() {
    detector.stop();
  }

  /** An upstream that is down remains the last resort, so a restarted one is used at once. */
  @Override
  public Health getHealth() {
    return detector.getHealth() == Health.HEALTHY ? Health.HEALTHY : Health.SUSPECT;
  }

  @Override
  public long getBacklogNanos() {
    return load.getBacklogNanos();
  }

  /** HTTP has no request that a server never queues, so the probe is a connection attempt. */
  @Override
  public void sendProbe(long timeoutNanos, Runnable onReply) {
    EventLoop eventLoop = group.next();
    eventLoop.execute(() -> probeConnection(eventLoop, onReply));
  }

  private void probeConnection(EventLoop eventLoop, Runnable onReply) {
    Future<Channel> connection = connect(eventLoop, usesHttp2);
    connection.addListener(
        unused -> {
          if (connection.isSuccess()) {
            connection.getNow().close();
            onReply.run();
          }
        });
  }

  /** Returns false, so that the detector probes only after a connection attempt has failed. */
  @Override
  public boolean hasPendingCalls() {
    return false;
  }
}
