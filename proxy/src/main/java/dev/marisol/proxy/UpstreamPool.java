package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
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

  /** The limit of nginx for one header field. */
  private static final int MAX_SMALL_HEAD_BYTES = 8 << 10;

  /** Past this many lingering connections, further ones are used again instead. */
  private static final int MAX_LINGERING_COUNT = 64;

  /** The time for a server to read a body that it has acknowledged, once all of it has arrived. */
  private static final long LINGER_NANOS = SECONDS.toNanos(30);

  final Upstream upstream;
  private final ProxyLoop loop;

  /** The most recently used connection is first, so that the surplus expires. */
  private final Deque<Http1UpstreamConnection> idleConnections = new ArrayDeque<>();

  /** Those that take no more requests, but whose server may still read a body. Oldest first. */
  private final Set<Http1UpstreamConnection> lingeringConnections = new LinkedHashSet<>();

  private final Queue<UpstreamListener> http1Waiters = new ArrayDeque<>();
  private int connectingCount;

  private final Http2Pool smallRequestPool;
  private final Http2Pool largeHeadPool;
  private final Http2Pool largeBodyPool;

  UpstreamPool(ProxyLoop loop, Upstream upstream) {
    this.loop = loop;
    this.upstream = upstream;
    smallRequestPool = new Http2Pool(loop, upstream);
    largeHeadPool = new Http2Pool(loop, upstream);
    largeBodyPool = new Http2Pool(loop, upstream);
    loop.addMember(LoopMember.of(this::closeExpiredConnections));
  }

  /** Gives {@code listener} a stream, now or later, or tells it that there is none. */
  void openStream(UpstreamListener listener) {
    ClientRequest request = listener.getRequest();
    if (loop.controls.settings.upstreams().usesHttp2() && !request.isWebSocket()) {
      selectHttp2Pool(request).openStream(listener);
      return;
    }
    while (!idleConnections.isEmpty() && !idleConnections.getFirst().hasCurrentAddress()) {
      idleConnections.getFirst().retire();
    }
    Http1UpstreamConnection idle = idleConnections.peekFirst();
    if (idle != null) {
      boolean mayBeStale = loop.getCoarseNanos() - idle.getIdleSinceNanos() >= MIN_STALE_NANOS;
      // A write cannot be repeated if the server closes the connection at that moment.
      if (!mayBeStale || request.isRead()) {
        idleConnections.removeFirst().openStream(listener, mayBeStale);
        return;
      }
      idleConnections.getLast().retire(); // The new connection replaces it.
    }
    if (connectingCount == MAX_CONNECTING_COUNT) {
      listener.setWaitingInPool(true);
      http1Waiters.add(listener);
    } else if (loop.tryReserveSocket(request)) {
      connectHttp1(listener);
    } else {
      listener.onNotProcessed();
    }
  }

  /**
   * Some servers end a whole HTTP/2 connection for a head that is too large. In others, one large
   * body that the application does not read uses up the connection's window. So each of those two
   * kinds has connections of its own.
   */
  private Http2Pool selectHttp2Pool(ClientRequest request) {
    HttpRequest head = request.head();
    if (head.uri().length() + HeaderList.of(head).getEncodedLength() > MAX_SMALL_HEAD_BYTES) {
      return largeHeadPool;
    }
    return request.hasBody() && HttpUtil.getContentLength(head, 0L) > Limits.MAX_BUFFERED_BYTES
        ? largeBodyPool
        : smallRequestPool;
  }

  /** Closes a connection that carries no request, and returns whether there was one. */
  boolean tryCloseIdleConnection() {
    if (!idleConnections.isEmpty()) {
      idleConnections.getLast().abort();
    } else if (!lingeringConnections.isEmpty()) {
      lingeringConnections.iterator().next().abort();
    } else {
      return false;
    }
    return true;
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
          while (connectingCount < MAX_CONNECTING_COUNT && !http1Waiters.isEmpty()) {
            UpstreamListener waiter = pollHttp1Waiter();
            if (waiter != null) {
              openStream(waiter);
            }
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

  static void failWaiters(Queue<UpstreamListener> waiters) {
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
    if (idleConnections.peekFirst() == connection) {
      idleConnections.removeFirst();
    } else {
      idleConnections.removeLastOccurrence(connection);
    }
  }

  void addLingeringConnection(Http1UpstreamConnection connection) {
    lingeringConnections.add(connection);
  }

  boolean hasManyLingeringConnections() {
    return lingeringConnections.size() >= MAX_LINGERING_COUNT;
  }

  void removeLingeringConnection(Http1UpstreamConnection connection) {
    lingeringConnections.remove(connection);
  }

  private void closeExpiredConnections(long nowNanos) {
    while (!idleConnections.isEmpty()
        && nowNanos - idleConnections.getLast().getIdleSinceNanos() >= Limits.UPSTREAM_IDLE_NANOS) {
      idleConnections.getLast().retire();
    }
    if (!lingeringConnections.isEmpty()) {
      for (Http1UpstreamConnection connection : List.copyOf(lingeringConnections)) {
        if (nowNanos - connection.getIdleSinceNanos() >= LINGER_NANOS
            && !connection.hasSentWithin(LINGER_NANOS)) {
          connection.abort();
        }
      }
    }
    smallRequestPool.checkTimeouts(nowNanos);
    largeHeadPool.checkTimeouts(nowNanos);
    largeBodyPool.checkTimeouts(nowNanos);
  }
}
