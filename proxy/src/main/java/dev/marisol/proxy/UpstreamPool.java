package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The connections of one event loop to one upstream. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel or stream.
final class UpstreamPool {
  /** No common server closes a connection that has been idle for less. */
  private static final long MIN_STALE_NANOS = MILLISECONDS.toNanos(750);

  /**
   * A burst of HTTP/2 streams would otherwise open a connection for each, and overflow the server's
   * accept queue. The rest take the next connection that is free.
   */
  private static final int MAX_CONNECTING_COUNT = 128;

  final Upstream upstream;
  private final ProxyLoop loop;

  /** The most recently used connection is first, so that the surplus expires. */
  private final Deque<Http1UpstreamConnection> idleConnections = new ArrayDeque<>();

  private final Queue<UpstreamListener> http1Waiters = new ArrayDeque<>();
  private int connectingCount;

  private final List<Http2UpstreamConnection> http2Connections = new ArrayList<>();
  private final Queue<UpstreamListener> http2Waiters = new ArrayDeque<>();
  private boolean isConnectingHttp2;

  UpstreamPool(ProxyLoop loop, Upstream upstream) {
    this.loop = loop;
    this.upstream = upstream;
    loop.addMember(LoopMember.of(this::closeExpiredConnections));
  }

  /** Gives {@code listener} a stream, now or later, or tells it that there is none. */
  void openStream(UpstreamListener listener) {
    ClientRequest request = listener.getRequest();
    if (loop.controls.settings.upstreams().usesHttp2() && !request.isWebSocket()) {
      http2Waiters.add(listener);
      serveHttp2Waiters();
      return;
    }
    Http1UpstreamConnection idle = idleConnections.peekFirst();
    if (idle != null) {
      boolean mayBeStale = loop.getCoarseNanos() - idle.getIdleSinceNanos() >= MIN_STALE_NANOS;
      // A write cannot be repeated if the server closes the connection at that moment.
      if (!mayBeStale || request.isRead()) {
        idleConnections.removeFirst().openStream(listener, mayBeStale);
        return;
      }
    }
    if (connectingCount < MAX_CONNECTING_COUNT) {
      connectHttp1(listener);
    } else {
      listener.setWaitingInPool(true);
      http1Waiters.add(listener);
    }
  }

  private void connectHttp1(UpstreamListener listener) {
    connectingCount++;
    Future<Channel> channel = upstream.connect(loop.eventLoop, /* usesHttp2= */ false);
    channel.addListener(
        unused -> {
          connectingCount--;
          if (!channel.isSuccess()) {
            failWaiters(http1Waiters);
            listener.onNotProcessed();
            return;
          }
          Http1UpstreamConnection connection =
              Http1UpstreamConnection.install(channel.getNow(), loop, this);
          if (listener.needsStream()) {
            connection.openStream(listener, /* mayBeStale= */ false);
          } else {
            connection.returnToPool();
          }
          UpstreamListener waiter = pollHttp1Waiter();
          if (waiter != null) {
            connectHttp1(waiter);
          }
        });
  }

  private @Nullable UpstreamListener pollHttp1Waiter() {
    UpstreamListener waiter = http1Waiters.poll();
    while (waiter != null && !waiter.needsStream()) {
      waiter = http1Waiters.poll();
    }
    if (waiter != null) {
      waiter.setWaitingInPool(false);
    }
    return waiter;
  }

  private static void failWaiters(Queue<UpstreamListener> waiters) {
    List<UpstreamListener> failed = List.copyOf(waiters);
    waiters.clear();
    for (UpstreamListener waiter : failed) {
      waiter.setWaitingInPool(false);
      waiter.onNotProcessed();
    }
  }

  void addIdleConnection(Http1UpstreamConnection connection) {
    UpstreamListener waiter = pollHttp1Waiter();
    if (waiter != null) {
      connection.openStream(waiter, /* mayBeStale= */ false);
    } else {
      idleConnections.addFirst(connection);
    }
  }

  void removeIdleConnection(Http1UpstreamConnection connection) {
    idleConnections.removeLastOccurrence(connection);
  }

  private void closeExpiredConnections(long nowNanos) {
    while (!idleConnections.isEmpty()
        && nowNanos - idleConnections.getLast().getIdleSinceNanos() >= Limits.UPSTREAM_IDLE_NANOS) {
      idleConnections.removeLast().abort();
    }
    http2Connections.removeIf(connection -> connection.closeIfIdle(nowNanos));
  }

  private void serveHttp2Waiters() {
    while (!http2Waiters.isEmpty()) {
      Http2UpstreamConnection connection = findHttp2Connection();
      if (connection == null) {
        connectHttp2();
        return;
      }
      UpstreamListener listener = http2Waiters.remove();
      if (listener.needsStream()) {
        connection.openStream(listener);
      }
    }
  }

  private @Nullable Http2UpstreamConnection findHttp2Connection() {
    for (Http2UpstreamConnection connection : http2Connections) {
      if (connection.canOpenStream()) {
        return connection;
      }
    }
    return null;
  }

  private void connectHttp2() {
    if (isConnectingHttp2) {
      return;
    }
    isConnectingHttp2 = true;
    Future<Channel> channel = upstream.connect(loop.eventLoop, /* usesHttp2= */ true);
    channel.addListener(
        unused -> {
          if (channel.isSuccess()) {
            Http2UpstreamConnection.install(
                channel.getNow(), loop, upstream, this::endHttp2Connect);
          } else {
            endHttp2Connect(null);
          }
        });
  }

  private void endHttp2Connect(@Nullable Http2UpstreamConnection connection) {
    isConnectingHttp2 = false;
    if (connection != null) {
      http2Connections.add(connection);
      serveHttp2Waiters();
    } else {
      failWaiters(http2Waiters);
    }
  }
}
