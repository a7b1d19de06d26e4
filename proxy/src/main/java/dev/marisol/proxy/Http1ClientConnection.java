package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.x connection from a client. Pipelined requests are answered one at a time. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel or stream.
final class Http1ClientConnection extends ChannelInboundHandlerAdapter implements ClientStream {
  /** Closing with unread input resets the connection, which can destroy the response. */
  private static final long LINGER_NANOS = SECONDS.toNanos(5);

  private static final Problem MALFORMED =
      Problem.createBadRequest("the request is malformed, or its framing is ambiguous");
  private static final Problem LINE_TOO_LONG =
      new Problem(
          HttpResponseStatus.REQUEST_URI_TOO_LONG,
          "too_large",
          "the request line exceeds " + Limits.MAX_REQUEST_LINE_BYTES + " bytes");
  private static final Problem HEADERS_TOO_LONG =
      new Problem(
          HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
          "too_large",
          "the headers exceed "
              + Limits.MAX_HEADER_BYTES
              + " bytes or "
              + Limits.MAX_HEADER_COUNT
              + " fields");

  private final Channel channel;
  private final ProxyLoop loop;
  private final RequestRewriter rewriter;
  private final Http1Writer<HttpResponse> writer;
  private final LoopMember member = LoopMember.of(this::checkTimeouts);

  /** The decoded parts of requests that arrived before the previous response ended. */
  private final Queue<HttpObject> backlog = new ArrayDeque<>(1);

  /** Null between a response's end and the next request. */
  private @Nullable RequestHandler handler;

  /** A request without a body, which starts when the decoder ends its message. */
  private @Nullable HttpRequest bodilessHead;

  private boolean isReading = true;
  private boolean isReadingBody;
  private boolean isHeadRequest;
  private boolean isHttp10;
  private boolean isKeptAlive;
  private boolean awaitsContinue;
  private boolean hasResponseBegun;
  private boolean hasResponseLength;
  private boolean isEndDeferred;
  private boolean isInputClosed;
  private boolean isClosing;
  private boolean isLingering;
  private boolean resetsOnClose;
  private long idleSinceNanos;

  private Http1ClientConnection(Channel channel, ProxyLoop loop) {
    this.channel = channel;
    this.loop = loop;
    rewriter = new RequestRewriter(channel, loop.controls.settings);
    writer = Http1Writer.forResponses(loop, () -> isHeadRequest);
    idleSinceNanos = loop.getCoarseNanos();
  }

  static void install(Channel channel, ProxyLoop loop) {
    Http1ClientConnection connection = new Http1ClientConnection(channel, loop);
    ClosingHandler.addHandlers(
        channel.pipeline(),
        connection.writer.encoder,
        new HttpRequestDecoder(Limits.createDecoderConfig()),
        connection);
    connection.writer.attachTo(channel.pipeline());
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    loop.addMember(connection.member);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isClosing) {
      ReferenceCountUtil.release(message);
    } else if (backlog.isEmpty() && canReadPart()) {
      readPart((HttpObject) message);
    } else {
      backlog.add((HttpObject) message);
      setReading(false);
    }
  }

  /** A new request waits until the previous response has ended and is mostly sent. */
  private boolean canReadPart() {
    return isReadingBody || bodilessHead != null || (handler == null && channel.isWritable());
  }

  private void readBacklog() {
    while (!backlog.isEmpty() && !isClosing && canReadPart()) {
      HttpObject part = backlog.remove();
      if (backlog.isEmpty()) {
        setReading(true);
      }
      readPart(part);
    }
    if (isInputClosed) {
      handleInputEnd();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isInputClosed = true;
      handleInputEnd();
    }
  }

  /** Runs after the client's FIN, and again whenever a later pipelined request could start. */
  private void handleInputEnd() {
    RequestHandler current = handler;
    if (isLingering) {
      channel.close();
    } else if (current == null) {
      if (backlog.isEmpty() && !isClosing) {
        closeAfterWrites(/* lingers= */ false);
      }
    } else if (isReadingBody && !hasResponseBegun) {
      abortHandler();
      closeAfterWrites(/* lingers= */ false);
    } else if (isReadingBody) {
      current.onInputClosed();
    } else if (!hasResponseBegun) {
      new DisconnectDetector(channel, writer)
          .probeClient(() -> handler == current && !hasResponseBegun);
    } else {
      new DisconnectDetector(channel, writer)
          .watchResponse(
              hasResponseLength,
              () -> {
                if (handler == current) {
                  current.onInputClosed();
                }
              });
    }
  }

  private void readPart(HttpObject part) {
    Throwable failure = part.decoderResult().cause();
    if (failure != null) {
      ReferenceCountUtil.release(part);
      refuseRequest(
          failure instanceof TooLongHttpLineException
              ? LINE_TOO_LONG
              : failure instanceof TooLongHttpHeaderException ? HEADERS_TOO_LONG : MALFORMED);
    } else if (part instanceof HttpRequest head) {
      readHead(head);
    } else {
      readContent((HttpContent) part);
    }
  }

  private void readHead(HttpRequest head) {
    isHeadRequest = head.method().equals(HttpMethod.HEAD);
    isHttp10 = head.protocolVersion().equals(HttpVersion.HTTP_1_0);
    isKeptAlive = HttpUtil.isKeepAlive(head);
    awaitsContinue = false;
    Problem problem =
        isHttp10 || head.protocolVersion().equals(HttpVersion.HTTP_1_1)
            ? rewriter.findProblem(head)
            : MALFORMED;
    if (problem != null) {
      refuseRequest(problem);
    } else if (head.headers().contains(HttpHeaderNames.TRANSFER_ENCODING)
        || (head.headers().contains(HttpHeaderNames.CONTENT_LENGTH)
            && HttpUtil.getContentLength(head) > 0)) {
      isReadingBody = true;
      awaitsContinue = HttpUtil.is100ContinueExpected(head);
      startRequest(head, /* hasBody= */ true);
    } else {
      bodilessHead = head;
    }
  }

  private void readContent(HttpContent content) {
    HttpRequest head = bodilessHead;
    bodilessHead = null;
    if (head == null) {
      awaitsContinue = false;
      isReadingBody = !(content instanceof LastHttpContent);
      if (handler != null) {
        handler.onContent(content);
      } else {
        content.release();
      }
    } else if (content == LastHttpContent.EMPTY_LAST_CONTENT) {
      startRequest(head, /* hasBody= */ false);
    } else {
      // The decoder gives the handshake of a WebSocket draft a body that no header declares.
      content.release();
      refuseRequest(MALFORMED);
    }
  }

  private void startRequest(HttpRequest head, boolean hasBody) {
    handler =
        loop.createHandler(
            this, rewriter.rewriteRequest(head, hasBody, /* isFurtherStream= */ false));
    handler.start();
  }

  private void refuseRequest(Problem problem) {
    loop.controls.metrics.malformedRequests.inc();
    boolean canRespond = !hasResponseBegun && (handler != null || !isReadingBody);
    abortHandler();
    if (canRespond) {
      isKeptAlive = false;
      isReadingBody = true; // The end of a malformed request is unknown, so the close must linger.
      problem.writeTo(this, isHeadRequest);
    } else {
      abort();
    }
  }

  @Override
  public void writeHead(HttpResponse head, boolean isLast) {
    head.setProtocolVersion(HttpVersion.HTTP_1_1);
    if (Responses.isInformational(head)) {
      awaitsContinue &= head.status().code() != HttpResponseStatus.CONTINUE.code();
      if (!isHttp10) {
        writer.writeHead(head);
        writer.writeContent(LastHttpContent.EMPTY_LAST_CONTENT);
      }
      return;
    }
    hasResponseBegun = true;
    addFramingHeaders(head, isLast);
    writer.writeHead(head);
    if (isLast) {
      writeContent(LastHttpContent.EMPTY_LAST_CONTENT);
    }
  }

  private void addFramingHeaders(HttpResponse head, boolean isLast) {
    HeaderList headers = HeaderList.of(head);
    hasResponseLength = headers.contains(HttpHeaderNames.CONTENT_LENGTH);
    if (!hasResponseLength && !Responses.isBodiless(head, isHeadRequest)) {
      if (isLast) {
        headers.addValid(HttpHeaderNames.CONTENT_LENGTH, HttpHeaderValues.ZERO);
      } else if (isHttp10) {
        isKeptAlive = false;
        setResetOnClose(true);
      } else {
        headers.addValid(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
      }
    }
    // A client that got no 100 Continue may or may not send its body.
    isKeptAlive &= !awaitsContinue && !loop.isDraining();
    if (!isKeptAlive) {
      headers.addValid(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (isHttp10) {
      headers.addValid(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
  }

  /**
   * A client takes a body without a length for complete at an orderly close. So until all of it is
   * written, any close resets the connection, even the one at the end of the process.
   */
  private void setResetOnClose(boolean newValue) {
    if (resetsOnClose != newValue && channel.isActive()) {
      resetsOnClose = newValue;
      channel.config().setOption(ChannelOption.SO_LINGER, newValue ? 0 : -1);
    }
  }

  @Override
  public void writeContent(HttpContent content) {
    boolean isLast = content instanceof LastHttpContent;
    writer.writeContent(content);
    if (isLast && !isEndDeferred) {
      endExchange();
    } else if (isLast && resetsOnClose) {
      writer.awaitWrites().addListener(written -> endBodyByHalfClose(written.isSuccess()));
    }
  }

  /** Ends an HTTP/1.0 body without a length while the request's body still arrives. */
  private void endBodyByHalfClose(boolean isWritten) {
    if (isWritten) {
      setResetOnClose(false);
      Transport.shutDownOutput(channel);
    }
  }

  @Override
  public void deferEnd() {
    isEndDeferred = true;
  }

  /** The rest of a body that is still arriving is discarded. */
  @Override
  public void endExchange() {
    handler = null;
    isEndDeferred = false;
    hasResponseBegun = false;
    isHeadRequest = false;
    idleSinceNanos = loop.getCoarseNanos();
    if (!isKeptAlive) {
      closeAfterWrites(/* lingers= */ isReadingBody || !backlog.isEmpty());
    } else if (backlog.isEmpty() && !isInputClosed) {
      setReading(true);
    } else {
      loop.eventLoop.execute(this::readBacklog);
    }
  }

  private void closeAfterWrites(boolean lingers) {
    isClosing = true;
    releaseBacklog();
    setReading(true);
    writer
        .awaitWrites()
        .addListener(
            written -> {
              setResetOnClose(resetsOnClose && !written.isSuccess());
              if (lingers && written.isSuccess() && !isInputClosed) {
                isLingering = true;
                idleSinceNanos = loop.getCoarseNanos();
                ((DuplexChannel) channel).shutdownOutput();
              } else {
                channel.close();
              }
            });
  }

  @Override
  public void switchProtocols(HttpResponse response, Channel upstream) {
    handler = null;
    if (!backlog.isEmpty() || isInputClosed) {
      // RFC 6455 forbids sending before the handshake ends, and those bytes were decoded as HTTP.
      upstream.close();
      abort();
      return;
    }
    HopHeaders.addWebSocketUpgrade(response);
    writer.writeHead(response);
    writer.flushNow();
    loop.removeMember(member);
    Tunnel.joinChannels(channel, upstream, loop);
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
    boolean newValue = isReading && backlog.isEmpty();
    if (this.isReading != newValue) {
      this.isReading = newValue;
      channel.config().setAutoRead(newValue);
    }
  }

  @Override
  public void abort() {
    handler = null;
    isClosing = true;
    writer.flushNow();
    if (resetsOnClose) {
      // This skips the TLS handler, whose close_notify is an orderly close.
      channel.pipeline().firstContext().close();
    } else {
      channel.close();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (!channel.isWritable()) {
      return;
    }
    idleSinceNanos = loop.getCoarseNanos();
    if (handler != null) {
      handler.onWritable();
    } else if (!backlog.isEmpty()) {
      loop.eventLoop.execute(this::readBacklog);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    isClosing = true;
    loop.removeMember(member);
    releaseBacklog();
    abortHandler();
  }

  private void abortHandler() {
    RequestHandler current = handler;
    handler = null;
    if (current != null) {
      current.onAbort();
    }
  }

  private void releaseBacklog() {
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
  }

  private void checkTimeouts(long nowNanos) {
    if (handler != null) {
      return;
    }
    long idleNanos = nowNanos - idleSinceNanos;
    long timeoutNanos =
        isLingering
            ? LINGER_NANOS
            : Transport.hasUnsentBytes(channel) ? loop.idleTimeoutNanos : Limits.CLIENT_IDLE_NANOS;
    if (idleNanos >= timeoutNanos + ProxyLoop.SWEEP_PERIOD_NANOS && !hasSentWithin(timeoutNanos)) {
      abort();
    } else if (loop.isDraining() && !isClosing && idleNanos >= loop.getClientIdleNanos()) {
      closeAfterWrites(/* lingers= */ false);
    }
  }
}
