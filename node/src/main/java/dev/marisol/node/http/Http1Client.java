package dev.marisol.node.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.Sockets;
import dev.marisol.runtime.rpc.CallFailure;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.ApplicationProtocolNames;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An ordinary HTTP/1.1 client of one http or https origin. A connection carries one request at a
 * time, is kept alive after a response, and is closed at a timeout. A request that finds no idle
 * connection opens one. It never retries and follows no redirect. Confined to its event loop, whose
 * end closes the connections.
 */
public final class Http1Client {
  /** A response with larger headers is a failure. */
  public static final int MAX_RESPONSE_HEADER_BYTES = HttpLimits.MAX_RESPONSE_HEADER_BYTES;

  /** Below the keep-alive timeout of common servers, whose close could cross a new request. */
  private static final long MAX_IDLE_NANOS = SECONDS.toNanos(4);

  private final NettyEventLoop loop;
  private final InetSocketAddress address;
  private final String authority;
  private final @Nullable TlsClient tls;
  private final int maxBodyBytes;
  private final boolean variesLocalAddress;

  /** The most recently used connection is first, so that those opened for a burst expire. */
  private final Deque<IdleConnection> idleConnections = new ArrayDeque<>();

  private record IdleConnection(Http1ClientSession session, long sinceNanos) {}

  /** Receives exactly one response or failure, on the loop and never inside {@link #send}. */
  public interface ResponseHandler {
    /** Precedes {@link #onResponse}, or a failure while the body arrives. */
    default void onHeaders(HttpHeaders headers) {}

    /** {@code body} holds the first {@code maxBodyBytes} of a body that has arrived in full. */
    void onResponse(int statusCode, byte[] body);

    /** An invalid response counts as a lost connection, and a failed TLS handshake as not sent. */
    void onFailure(CallFailure failure);
  }

  /**
   * Creates a client that connects to {@code address}. With https, the server's certificate must be
   * trusted by this JVM and match the host name of that address.
   *
   * @param origin gives the scheme and the {@code Host} header; its path is not used
   * @param maxBodyBytes how much of each response's body is kept
   */
  public Http1Client(NettyEventLoop loop, URI origin, InetSocketAddress address, int maxBodyBytes) {
    this(loop, origin, address, maxBodyBytes, false);
  }

  /** {@code variesLocalAddress} is for a server that accepts every loopback address. */
  Http1Client(
      NettyEventLoop loop,
      URI origin,
      InetSocketAddress address,
      int maxBodyBytes,
      boolean variesLocalAddress) {
    boolean isSecure = "https".equalsIgnoreCase(origin.getScheme());
    if (origin.getRawAuthority() == null
        || !(isSecure || "http".equalsIgnoreCase(origin.getScheme()))) {
      throw new IllegalArgumentException("origin must be an http or https URL, got " + origin);
    }
    this.loop = loop;
    this.address = address;
    this.maxBodyBytes = maxBodyBytes;
    this.variesLocalAddress = variesLocalAddress;
    authority = origin.getRawAuthority();
    tls = isSecure ? new TlsClient(address, ApplicationProtocolNames.HTTP_1_1) : null;
  }

  /**
   * Sends one request. {@code timeoutNanos} covers connecting and the whole response.
   *
   * @param target the encoded path and query
   * @param headers may replace {@code Host}; {@code Content-Length} is computed
   * @throws IllegalArgumentException if HTTP does not allow the method, the target or a header
   */
  public void send(
      String method,
      String target,
      Map<? extends CharSequence, ? extends CharSequence> headers,
      byte[] body,
      long timeoutNanos,
      ResponseHandler handler) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.valueOf(method), target, Unpooled.wrappedBuffer(body));
    request.headers().set(HttpHeaderNames.HOST, authority);
    headers.forEach(request.headers()::set);
    if (body.length > 0 || !(method.equals("GET") || method.equals("HEAD"))) {
      request.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    }
    acquireSession().sendRequest(request, timeoutNanos, handler);
  }

  private Http1ClientSession acquireSession() {
    long nowNanos = loop.nanoTime();
    while (!idleConnections.isEmpty()
        && nowNanos - idleConnections.getLast().sinceNanos() > MAX_IDLE_NANOS) {
      idleConnections.removeLast().session().close();
    }
    while (!idleConnections.isEmpty()) {
      Http1ClientSession session = idleConnections.pop().session();
      if (session.isOpen()) {
        return session;
      }
    }
    var session = new Http1ClientSession(loop, maxBodyBytes, this::releaseSession);
    session.connect(
        address,
        variesLocalAddress ? Sockets.drawLocalAddress(address) : null,
        this::addTlsHandler);
    return session;
  }

  private void releaseSession(Http1ClientSession session) {
    idleConnections.push(new IdleConnection(session, loop.nanoTime()));
  }

  private void addTlsHandler(Channel channel) {
    if (tls != null) {
      tls.addHandler(channel);
    }
  }
}
