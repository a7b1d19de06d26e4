package dev.marisol.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 connection to an upstream, which carries one request at a time. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel or stream.
final class Http1UpstreamConnection extends ChannelInboundHandlerAdapter implements UpstreamStream {
  private final Channel channel;
  private final ProxyLoop loop;
  private final UpstreamPool pool;
  private final InetAddress hostAddress;
  private final Http1Writer<HttpRequest> writer;
  private @Nullable UpstreamListener listener;

  /** A head without a body, which is delivered when the decoder ends its message. */
  private @Nullable HttpResponse bodilessHead;

  private boolean isReading = true;
  private boolean isHeadRequest;
  private boolean isRequestComplete;
  private long writtenBodyBytes;

  /** Whether the response has ended, and the connection stays open only to send the request. */
  private boolean isResponseComplete;

  /**
   * Whether the close is left to the server, which may not have read the last request's body. That
   * holds if the response ended before that body did, or if the server has announced its close.
   * Other connections are closed, since an idle one may hold a thread of the server indefinitely.
   */
  private boolean mayHaveUnreadBody;

  private boolean isOutputClosed;
  private boolean isKeptAlive;
  private boolean isReturning;
  private boolean isIdle;
  private boolean isLingering;
  private boolean hasFailed;
  private long idleSinceNanos;

  private final class ResponseDecoder extends HttpResponseDecoder {
    ResponseDecoder() {
      super(Limits.createDecoderConfig());
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
        throws Exception {
      if (listener == null || isResponseComplete) {
        // Bytes beyond a response would become the response to another client's request.
        input.skipBytes(input.readableBytes());
        failStream();
      } else {
        super.decode(context, input, output);
      }
    }

    @Override
    protected boolean isContentAlwaysEmpty(HttpMessage message) {
      return Responses.isBodiless((HttpResponse) message, isHeadRequest);
    }
  }

  private Http1UpstreamConnection(Channel channel, ProxyLoop loop, UpstreamPool pool) {
    this.channel = channel;
    this.loop = loop;
    this.pool = pool;
    hostAddress = Upstream.getHostAddress(channel);
    writer = Http1Writer.forRequests(loop);
  }

  static Http1UpstreamConnection install(Channel channel, ProxyLoop loop, UpstreamPool pool) {
    Http1UpstreamConnection connection = new Http1UpstreamConnection(channel, loop, pool);
    ClosingHandler.addHandlers(
        channel.pipeline(),
        connection.writer.encoder,
        connection.new ResponseDecoder(),
        connection);
    connection.writer.attachTo(channel.pipeline());
    return connection;
  }

  void openStream(UpstreamListener newListener, boolean mayBeStale) {
    isIdle = false;
    listener = newListener;
    newListener.onStreamOpened(this, mayBeStale);
  }

  void returnToPool() {
    isIdle = true;
    idleSinceNanos = loop.getCoarseNanos();
    pool.addIdleConnection(this);
  }

  boolean hasCurrentAddress() {
    return pool.upstream.isCurrentAddress(hostAddress);
  }

  long getIdleSinceNanos() {
    return idleSinceNanos;
  }

  @Override
  public void writeHead(HttpRequest head, boolean isLast) {
    isHeadRequest = head.method().equals(HttpMethod.HEAD);
    isRequestComplete = isLast;
    writtenBodyBytes = 0;
    mayHaveUnreadBody = false;
    if (Objects.requireNonNull(listener).getRequest().isWebSocket()) {
      HopHeaders.addWebSocketUpgrade(head);
    }
    if (!isLast && !head.headers().contains(HttpHeaderNames.CONTENT_LENGTH)) {
      HeaderList.of(head).setValid(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
    }
    writer.writeHead(head);
    if (isLast) {
      writer.writeContent(LastHttpContent.EMPTY_LAST_CONTENT);
    }
  }

  @Override
  public void writeContent(HttpContent content) {
    isRequestComplete = content instanceof LastHttpContent;
    writtenBodyBytes += content.content().readableBytes();
    writer.writeContent(content);
  }

  /** An HTTP/2 client may end its stream some time after the last byte of the stated length. */
  @Override
  public boolean isSending() {
    ClientRequest request = listener == null ? null : listener.getRequest();
    return request != null
        && request.hasBody()
        && (Transport.hasUnsentBytes(channel)
            || !(isRequestComplete
                || writtenBodyBytes == HttpUtil.getContentLength(request.head(), -1L)));
  }

  @Override
  public void awaitRequestSent() {
    UpstreamListener current = listener;
    writer
        .awaitWrites()
        .addListener(
            written -> {
              if (current != null && listener == current && written.isSuccess()) {
                endUpload();
                current.onUploadEnd();
              } else if (listener == current) {
                failStream();
              }
            });
  }

  /**
   * The next request should not wait behind a large body that the server is still reading. That is
   * accepted only when many connections linger already.
   */
  private void endUpload() {
    if (!isResponseComplete) {
      abort();
    } else if (isReusable()
        && (writtenBodyBytes <= Limits.MAX_BUFFERED_BYTES || pool.hasManyLingeringConnections())) {
      isResponseComplete = false;
      mayHaveUnreadBody = true;
      beginReturn();
      loop.eventLoop.execute(this::endReturn);
    } else {
      linger();
    }
  }

  private boolean isReusable() {
    return isKeptAlive && isRequestComplete && !hasFailed && !isOutputClosed;
  }

  /** Gives up an idle connection, without cutting a body that the server may still be reading. */
  void retire() {
    if (mayHaveUnreadBody) {
      linger();
    } else {
      abort();
    }
  }

  /** Leaves the close to the server. At a FIN, Node.js discards the body that it has not read. */
  private void linger() {
    listener = null;
    isReturning = false;
    leavePool();
    if (channel.isActive()) {
      isLingering = true;
      idleSinceNanos = loop.getCoarseNanos();
      setReading(true);
      pool.addLingeringConnection(this);
    }
  }

  @Override
  public void forwardDisconnect() {
    if (!isOutputClosed) {
      isOutputClosed = true;
      writer.awaitWrites().addListener(written -> ((DuplexChannel) channel).shutdownOutput());
    }
  }

  @Override
  public boolean hasSentWithin(long periodNanos) {
    return Transport.hasSentWithin(channel, periodNanos);
  }

  @Override
  public boolean isWritable() {
    return channel.isWritable();
  }

  @Override
  public void setReading(boolean isReading) {
    if (this.isReading != isReading) {
      this.isReading = isReading;
      channel.config().setAutoRead(isReading);
    }
  }

  @Override
  public void abort() {
    listener = null;
    isReturning = false;
    leavePool();
    channel.close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    UpstreamListener current = listener;
    if (current == null) {
      ReferenceCountUtil.release(message);
    } else if (((HttpObject) message).decoderResult().isFailure()
        || (message == LastHttpContent.EMPTY_LAST_CONTENT && isClosedAbruptly())) {
      // The decoder ends a body without a length however the connection closes.
      ReferenceCountUtil.release(message);
      failStream();
    } else if (message instanceof HttpResponse head) {
      readHead(head, current);
    } else {
      readContent((HttpContent) message, current);
    }
  }

  /** Returns whether it closed by a reset, or without TLS's close_notify (RFC 9112, 9.8). */
  private boolean isClosedAbruptly() {
    if (channel.isActive()) {
      return false;
    }
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return tls == null ? hasFailed : !tls.sslCloseFuture().isSuccess();
  }

  private void readHead(HttpResponse head, UpstreamListener current) {
    HttpHeaders headers = head.headers();
    boolean isSwitching = head.status().code() == HttpResponseStatus.SWITCHING_PROTOCOLS.code();
    if (!Responses.hasValidStatus(head)
        || HopHeaders.hasUnknownCoding(headers)
        || (isSwitching
            && !(current.getRequest().isWebSocket()
                && headers.contains(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true)))) {
      failStream();
      return;
    }
    isKeptAlive = HttpUtil.isKeepAlive(head);
    mayHaveUnreadBody = writtenBodyBytes > 0 && (!isKeptAlive || statesIdleTimeout(headers));
    HopHeaders.removeAll(headers);
    if (Responses.isBodiless(head, isHeadRequest)) {
      bodilessHead = head;
    } else {
      current.onHead(head, /* isLast= */ false);
    }
  }

  private static boolean statesIdleTimeout(HttpHeaders headers) {
    String parameters = headers.get("keep-alive");
    return parameters != null && AsciiString.containsIgnoreCase(parameters, "timeout=");
  }

  private void readContent(HttpContent content, UpstreamListener current) {
    HttpResponse head = bodilessHead;
    bodilessHead = null;
    if (head == null) {
      if (content instanceof LastHttpContent) {
        endResponse();
      }
      current.onContent(content);
    } else if (head.status().code() == HttpResponseStatus.SWITCHING_PROTOCOLS.code()) {
      listener = null;
      current.onSwitchingProtocols(head, channel);
    } else if (Responses.isInformational(head)) {
      current.onHead(head, /* isLast= */ false);
    } else {
      endResponse();
      current.onHead(head, /* isLast= */ true);
    }
  }

  private void endResponse() {
    if (isSending()) {
      isResponseComplete = true;
      setReading(true);
      return;
    }
    if (!isRequestComplete) {
      writeContent(LastHttpContent.EMPTY_LAST_CONTENT); // The stated length has been sent.
    }
    if (isReusable()) {
      beginReturn();
    } else if (hasFailed || isOutputClosed || pool.hasManyLingeringConnections()) {
      abort();
    } else {
      retire();
    }
  }

  private void beginReturn() {
    listener = null;
    isReturning = true;
    setReading(true);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    endReturn();
  }

  /** Only after a read is it known that no bytes follow the response. */
  private void endReturn() {
    if (isReturning && channel.isActive()) {
      isReturning = false;
      if (hasCurrentAddress()) {
        returnToPool();
      } else {
        retire();
      }
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (listener != null && channel.isWritable()) {
      listener.onWritable();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    hasFailed = true;
    // After a failed write the response may still be readable. A failed read closes the channel.
    if (listener == null || isResponseComplete || !(cause instanceof IOException)) {
      ProxyLoop.logUnexpectedFailure(cause);
      failStream();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failStream();
  }

  private void failStream() {
    UpstreamListener current = listener;
    abort();
    if (current != null && isDeclined(current.getRequest())) {
      current.onUploadEnd();
    } else if (current != null) {
      current.onAbort();
    }
  }

  /**
   * A server that needs no body may answer with {@code Connection: close}, and close (RFC 9112,
   * 9.5). Without a proxy, that fails only an upload that does not fit the socket's buffer.
   */
  private boolean isDeclined(ClientRequest request) {
    return isResponseComplete
        && !isKeptAlive
        && HttpUtil.getContentLength(request.head(), Long.MAX_VALUE) <= Limits.MAX_BUFFERED_BYTES;
  }

  private void leavePool() {
    if (isIdle) {
      isIdle = false;
      pool.removeIdleConnection(this);
    } else if (isLingering) {
      isLingering = false;
      pool.removeLingeringConnection(this);
    }
  }
}
