package dev.marisol.proxy;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** HTTP/2 connections of one event loop to one upstream, and the requests that wait for one. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel or stream.
final class Http2Pool {
  private final ProxyLoop loop;
  private final Upstream upstream;
  private final List<Http2UpstreamConnection> connections = new ArrayList<>();
  private final Queue<UpstreamListener> waiters = new ArrayDeque<>();
  private boolean isConnecting;

  Http2Pool(ProxyLoop loop, Upstream upstream) {
    this.loop = loop;
    this.upstream = upstream;
  }

  /** Gives {@code listener} a stream, now or later, or tells it that there is none. */
  void openStream(UpstreamListener listener) {
    waiters.add(listener);
    serveWaiters();
  }

  void checkTimeouts(long nowNanos) {
    connections.removeIf(connection -> connection.checkTimeouts(nowNanos));
    serveWaiters(); // A connection may have become usable again.
  }

  private void serveWaiters() {
    while (!waiters.isEmpty()) {
      UpstreamListener listener = waiters.element();
      Http2UpstreamConnection connection = findConnection(listener.getRequest());
      if (!listener.needsStream()) {
        waiters.remove();
      } else if (connection != null) {
        connection.openStream(waiters.remove());
      } else {
        connect();
        return;
      }
    }
  }

  private @Nullable Http2UpstreamConnection findConnection(ClientRequest request) {
    for (Http2UpstreamConnection connection : connections) {
      if (connection.canOpenStream(request)) {
        return connection;
      }
    }
    return null;
  }

  private void connect() {
    if (isConnecting) {
      return;
    }
    isConnecting = true;
    Future<Channel> channel = upstream.connect(loop.eventLoop, /* usesHttp2= */ true);
    channel.addListener(
        unused -> {
          if (channel.isSuccess()) {
            Http2UpstreamConnection.install(channel.getNow(), loop, upstream, this::endHandshake);
          } else {
            isConnecting = false;
            UpstreamPool.failWaiters(waiters);
          }
        });
  }

  private void endHandshake(@Nullable Http2UpstreamConnection connection) {
    isConnecting = false;
    if (connection != null) {
      connections.add(connection);
      serveWaiters();
    } else if (!isOnlyUpstreamPaused()) {
      UpstreamPool.failWaiters(waiters);
    }
  }

  /** Such an upstream's kernel still accepts connections, and requests can only wait for it. */
  private boolean isOnlyUpstreamPaused() {
    return loop.controls.upstreams.size() == 1
        && connections.stream().anyMatch(Http2UpstreamConnection::isUnresponsive);
  }
}
