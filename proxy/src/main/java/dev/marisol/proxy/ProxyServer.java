package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.Mode;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** A running proxy. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel or stream.
public final class ProxyServer implements AutoCloseable {
  /** The JVM caches each answer too, by default for 30 s. */
  private static final long RESOLVE_PERIOD_SECONDS = 5;

  /**
   * The default of nginx. A saturated loop accepts slowly, and from the kernel's usual 4,096 it
   * would accept only connections whose clients have timed out. See journal/proxy.md.
   */
  private static final int ACCEPT_QUEUE_LENGTH = 511;

  private static final long DRAIN_POLL_MILLIS = 10;

  private final EventLoopGroup group;
  private final ProxyControls controls;
  private final Map<EventExecutor, ProxyLoop> loops = new HashMap<>();
  private final ScheduledExecutorService resolver =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("proxy-resolver", /* daemon= */ true));
  private final SocketBudget sockets;
  private final AcceptThrottle throttle;
  private @Nullable Channel listener;
  private @Nullable HTTPServer metricsServer;

  private ProxyServer(ProxySettings settings, EventLoopGroup group, SocketBudget sockets)
      throws IOException {
    this.group = group;
    this.sockets = sockets;
    throttle = new AcceptThrottle(sockets.getMaxClientCount(), this::findMinStartDelayNanos);
    List<Upstream> upstreams = new ArrayList<>();
    for (int index = 0; index < settings.upstreams().addresses().size(); index++) {
      upstreams.add(new Upstream(index, settings, group, sockets));
    }
    controls = new ProxyControls(settings, List.copyOf(upstreams));
    controls.metrics.registerGauge(
        "connections", "Open client connections.", out -> out.call(throttle.getConnectionCount()));
    controls.metrics.registerGauge(
        "cpu_delay_seconds",
        "The time for which requests wait for the proxy's own CPU, on its least busy event loop.",
        out -> out.call(findMinStartDelayNanos() / 1e9));
  }

  /**
   * Starts a proxy, which accepts connections when this returns. The upstreams need not be up.
   *
   * @throws IOException if an address cannot be bound, or a TLS file cannot be used
   */
  public static ProxyServer start(ProxySettings settings) throws IOException {
    return start(settings, SocketBudget.createForProcess());
  }

  static ProxyServer start(ProxySettings settings, SocketBudget sockets) throws IOException {
    EventLoopGroup group = Transport.createGroup(settings.eventLoopCount());
    ProxyServer server = null;
    try {
      server = new ProxyServer(settings, group, sockets);
      server.startLoops();
      server.bindAddresses(settings);
      return server;
    } catch (IOException | RuntimeException failure) {
      if (server != null) {
        server.close();
      }
      group.shutdownGracefully(0, 0, SECONDS);
      throw failure;
    }
  }

  private void startLoops() {
    for (Upstream upstream : controls.upstreams) {
      upstream.resolveHost();
      var unused =
          resolver.scheduleWithFixedDelay(
              upstream::resolveHost, RESOLVE_PERIOD_SECONDS, RESOLVE_PERIOD_SECONDS, SECONDS);
    }
    for (EventExecutor executor : group) {
      loops.put(
          executor,
          executor
              .submit(() -> new ProxyLoop((EventLoop) executor, controls, sockets))
              .syncUninterruptibly()
              .getNow());
    }
    ProxyLoop watcher = Objects.requireNonNull(loops.get(group.next()));
    watcher.eventLoop.execute(watcher::watchUpstreams);
  }

  private void bindAddresses(ProxySettings settings) throws IOException {
    SslContext tls =
        settings.tls() == null ? null : TlsContexts.createServerContext(settings.tls());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channelFactory(Transport.getServerFactory())
            .option(ChannelOption.SO_BACKLOG, ACCEPT_QUEUE_LENGTH)
            .handler(throttle)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel, tls);
                  }
                })
            .bind(settings.listenAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw createBindFailure(settings.listenAddress(), binding.cause());
    }
    listener = binding.channel();
    InetSocketAddress metricsAddress = settings.metricsAddress();
    if (metricsAddress != null) {
      try {
        metricsServer =
            HTTPServer.builder()
                .inetAddress(metricsAddress.getAddress())
                .port(metricsAddress.getPort())
                .registry(controls.metrics.registry)
                .buildAndStart();
      } catch (IOException failure) {
        throw createBindFailure(metricsAddress, failure);
      }
    }
  }

  private static IOException createBindFailure(InetSocketAddress address, Throwable cause) {
    return new IOException(
        "cannot listen on %s: %s"
            .formatted(NetUtil.toSocketAddressString(address), cause.getMessage()),
        cause);
  }

  private void acceptConnection(Channel channel, @Nullable SslContext tls) {
    sockets.addClient(channel);
    throttle.addConnectionCount(channel.parent(), 1);
    channel.closeFuture().addListener(closed -> throttle.addConnectionCount(channel.parent(), -1));
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    ProxyLoop loop = Objects.requireNonNull(loops.get(channel.eventLoop()));
    channel.pipeline().addLast(new ProtocolDetector(channel, loop), new ClosingHandler());
  }

  private long findMinStartDelayNanos() {
    return loops.values().stream().mapToLong(ProxyLoop::getStartDelayNanos).min().orElse(0);
  }

  /** Returns the address that clients connect to. */
  public InetSocketAddress getAddress() {
    return (InetSocketAddress) Objects.requireNonNull(listener).localAddress();
  }

  /** Returns the port of the metrics, or empty if none are served. */
  public synchronized OptionalInt getMetricsPort() {
    return metricsServer == null ? OptionalInt.empty() : OptionalInt.of(metricsServer.getPort());
  }

  /** Changes the mode of admission for the requests that arrive from now on. */
  public void setMode(Mode mode) {
    controls.gate.setMode(mode);
  }

  PrometheusRegistry getRegistry() {
    return controls.metrics.registry;
  }

  /**
   * Releases both ports, and waits up to {@code timeout} for the requests in progress to end.
   *
   * @return the number of client connections that are still open
   */
  public int drain(Duration timeout) throws InterruptedException {
    long endNanos = System.nanoTime() + timeout.toNanos();
    // A successor may start as soon as the listener has closed, and needs both ports.
    closeMetricsServer();
    Objects.requireNonNull(listener).close().await();
    for (ProxyLoop loop : loops.values()) {
      loop.eventLoop.submit(loop::beginDraining).await();
    }
    while (hasWork() && System.nanoTime() - endNanos < 0) {
      Thread.sleep(DRAIN_POLL_MILLIS);
    }
    return throttle.getConnectionCount();
  }

  private boolean hasWork() {
    return throttle.getConnectionCount() > 0
        || loops.values().stream().anyMatch(loop -> loop.detachedUploadCount.get() > 0);
  }

  /** Closes every connection at once. */
  @Override
  public void close() {
    resolver.shutdownNow();
    controls.upstreams.forEach(Upstream::stop);
    closeMetricsServer();
    group.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly();
  }

  private synchronized void closeMetricsServer() {
    if (metricsServer != null) {
      metricsServer.close();
      metricsServer = null;
    }
  }
}
