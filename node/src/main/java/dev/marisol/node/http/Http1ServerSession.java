package dev.marisol.node.http;

import static dev.marisol.node.http.HttpLimits.MAX_REQUEST_BODY_BYTES;
import static dev.marisol.node.http.HttpLimits.MAX_REQUEST_LINE_BYTES;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.Sockets;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerUpgradeHandler.UpgradeEvent;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.codec.http2.CleartextHttp2ServerUpgradeHandler.PriorKnowledgeUpgradeEvent;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection, until it closes or becomes HTTP/2. Pipelined requests are executed one
 * at a time, so that each sees the effects of those before it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Http1ServerSession extends SimpleChannelInboundHandler<HttpObject>
    implements ServerConnection.Session {
  /** The scheme and authority, which a request target may include (RFC 9112, section 3.2.2). */
  private static final Pattern ABSOLUTE_FORM_PREFIX = Pattern.compile("^(?i)https?://[^/?]*");

  private final NettyEventLoop loop;
  private final Channel channel;
  private final RequestDispatcher dispatcher;
  private final long requestTimeoutNanos;
  private final Http2ServerSession http2;

  /** The first element is executing. */
  private final Queue<Exchange> exchanges = new ArrayDeque<>();

  private @Nullable HttpRequest head;
  private byte[] body = Request.NO_BODY;
  private boolean inputRejected;
  private long idleSinceNanos;
  private Timer timer;
  private long queuedBytes;

  /** A queued request, whose {@code task} ends by calling {@link #sendResponse}. */
  private record Exchange(Runnable task, int byteCount) {}

  Http1ServerSession(
      NettyEventLoop loop,
      Channel channel,
      RequestDispatcher dispatcher,
      long requestTimeoutNanos,
      Http2ServerSession http2) {
    this.loop = loop;
    this.channel = channel;
    this.dispatcher = dispatcher;
    this.requestTimeoutNanos = requestTimeoutNanos;
    this.http2 = http2;
    idleSinceNanos = loop.nanoTime();
    timer = loop.schedule(requestTimeoutNanos, this::checkTimeout);
  }

  /** A request with a body, or behind another request, is answered in HTTP/1.1. */
  boolean canUpgrade(HttpRequest request) {
    return exchanges.isEmpty()
        && request.decoderResult().isSuccess()
        && HttpUtil.getContentLength(request, 0L) == 0
        && !HttpUtil.isTransferEncodingChunked(request);
  }

  @Override
  public long countBufferedBytes() {
    return queuedBytes;
  }

  @Override
  public void close() {
    Sockets.close(channel);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (inputRejected) {
      return;
    }
    try {
      readMessage(message);
    } catch (ProblemException exception) {
      rejectInput(exception.getResponse());
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof UpgradeEvent upgrade) {
      timer.cancel();
      http2.dispatchUpgradeRequest(convertRequest(upgrade.upgradeRequest()));
      upgrade.release();
    } else if (event instanceof PriorKnowledgeUpgradeEvent) {
      timer.cancel();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    updateAutoRead();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    timer.cancel();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Sockets.closeOnException(loop, channel, cause);
  }

  private void readMessage(HttpObject message) throws ProblemException {
    if (message.decoderResult().isFailure()) {
      throw describeDecoderFailure(message.decoderResult().cause());
    }
    if (message instanceof HttpRequest newHead) {
      HttpLimits.checkBodyLength(HttpUtil.getContentLength(newHead, 0L), MAX_REQUEST_BODY_BYTES);
      head = newHead;
      body = Request.NO_BODY;
      if (HttpUtil.is100ContinueExpected(newHead) && exchanges.isEmpty()) {
        channel.writeAndFlush(
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
    }
    if (message instanceof HttpContent chunk) {
      body = HttpLimits.appendChunk(body, chunk.content(), MAX_REQUEST_BODY_BYTES);
    }
    if (message instanceof LastHttpContent && head != null) {
      Request request = convertRequest(head).withBody(body);
      boolean keepAlive = HttpUtil.isKeepAlive(head);
      head = null;
      addExchange(
          new Exchange(
              () ->
                  dispatcher.dispatch(
                      request, /* isHttp1= */ true, response -> sendResponse(response, keepAlive)),
              request.estimateHeapBytes()));
    }
  }

  private void rejectInput(Response response) {
    inputRejected = true;
    addExchange(new Exchange(() -> sendResponse(response, false), 0));
  }

  private void addExchange(Exchange exchange) {
    queuedBytes += exchange.byteCount();
    exchanges.add(exchange);
    if (exchanges.size() == 1) {
      exchange.task().run();
    }
    updateAutoRead();
  }

  private void sendResponse(Response response, boolean keepAlive) {
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, response.status(), Unpooled.wrappedBuffer(response.body()));
    response.headers().forEach(message.headers()::set);
    message
        .headers()
        .setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length)
        .set(
            HttpHeaderNames.CONNECTION,
            keepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
    channel.writeAndFlush(message);
    if (!keepAlive || !channel.isOpen()) {
      Sockets.close(channel);
      return;
    }
    loop.execute(this::endExchange);
  }

  /**
   * Runs as a task even after an immediate response. Requests pipelined behind that one then queue
   * and stop the reading, so one connection cannot hold the loop for more than one read.
   */
  private void endExchange() {
    queuedBytes -= exchanges.remove().byteCount();
    idleSinceNanos = loop.nanoTime();
    if (!exchanges.isEmpty()) {
      loop.execute(exchanges.element().task());
    }
    updateAutoRead();
  }

  /** Stops reading from a client that pipelines ahead or does not read its responses. */
  private void updateAutoRead() {
    channel.config().setAutoRead(exchanges.size() <= 1 && channel.isWritable());
  }

  private void checkTimeout() {
    long idleNanos = exchanges.isEmpty() ? loop.nanoTime() - idleSinceNanos : 0;
    if (idleNanos < requestTimeoutNanos) {
      timer = loop.schedule(requestTimeoutNanos - idleNanos, this::checkTimeout);
    } else if (head != null) {
      rejectInput(HttpLimits.REQUEST_TIMED_OUT);
    } else {
      Sockets.close(channel);
    }
  }

  private static Request convertRequest(HttpRequest request) {
    return new Request(
        request.method().name(),
        request.uri().startsWith("/")
            ? request.uri()
            : ABSOLUTE_FORM_PREFIX.matcher(request.uri()).replaceFirst(""),
        request.headers().get(RequestCodec.TIMEOUT_HEADER),
        request.headers().get(RequestCodec.SENT_HEADER),
        request.headers().get(RequestCodec.RETRY_HEADER),
        Request.NO_BODY);
  }

  private static ProblemException describeDecoderFailure(Throwable cause) {
    if (cause instanceof TooLongHttpLineException) {
      return new ProblemException(
          Problem.TARGET_TOO_LONG,
          "the request line must have at most " + MAX_REQUEST_LINE_BYTES + " bytes");
    } else if (cause instanceof TooLongHttpHeaderException) {
      return new ProblemException(HttpLimits.HEADERS_TOO_LARGE);
    }
    return ProblemException.createMalformed("the request is not valid HTTP/1.1");
  }
}
