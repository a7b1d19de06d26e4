package dev.marisol.node.http;

import static dev.marisol.node.http.HttpLimits.MAX_REQUEST_BODY_BYTES;
import static dev.marisol.node.http.HttpLimits.MAX_REQUEST_LINE_BYTES;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.netty.InputState;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.Sockets;
import dev.marisol.runtime.netty.WriteBatcher;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessageDecoderResult;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection, until it closes or becomes HTTP/2. Pipelined requests are executed one
 * at a time, so that each sees the effects of those before it.
 */
final class Http1ServerSession extends SimpleChannelInboundHandler<Object>
    implements ServerConnection.Session {
  /** The scheme and authority, which a request target may include (RFC 9112, section 3.2.2). */
  private static final Pattern ABSOLUTE_FORM_PREFIX = Pattern.compile("^(?i)https?://[^/?]*");

  static final String HANDLER_NAME = "http1";

  private static final int LINE_END_BYTES = 2;

  /** Holds the place of an executing {@link PlainRead}. */
  private static final Exchange PLAIN_READ = new Exchange(() -> {}, 0);

  private final NettyEventLoop loop;
  private final Channel channel;
  private final ServerConnection connection;
  private final PlainGetParser parser;
  private final RequestDispatcher dispatcher;
  private final long requestTimeoutNanos;
  private final WriteBatcher batcher;
  private final Http1ResponseWriter writer;
  private final ReadScheduler turns;
  private final Supplier<Http2ServerSession> http2Factory;

  /** The first element is executing. */
  private final Queue<Exchange> exchanges = new ArrayDeque<>(1);

  /** Null while the connection has had only plain reads. */
  private @Nullable Http1RequestDecoder decoder;

  private @Nullable HttpRequest head;
  private byte[] body = Request.NO_BODY;
  private boolean inputRejected;
  private long idleSinceNanos;
  private Timer timer;
  private long queuedBytes;
  private boolean isContinueDue;
  private boolean isLingering;
  private boolean hasInputEnded;

  /** The age of the latest request when its execution began. */
  private long previousAgeNanos = -1;

  /** The earliest expiry of the responses in the current output batch. */
  private long batchExpiryNanos = Response.NO_EXPIRY;

  /** The length of that batch before its first response with an expiry. */
  private int unexpiringByteCount;

  /** A queued request, whose {@code task} ends by calling {@link #sendResponse}. */
  private record Exchange(Runnable task, int byteCount) {}

  Http1ServerSession(
      NettyEventLoop loop,
      Channel channel,
      ServerConnection connection,
      PlainGetParser parser,
      RequestDispatcher dispatcher,
      long requestTimeoutNanos,
      WriteBatcher batcher,
      Http1ResponseWriter writer,
      ReadScheduler turns,
      Supplier<Http2ServerSession> http2Factory) {
    this.loop = loop;
    this.channel = channel;
    this.connection = connection;
    this.parser = parser;
    this.dispatcher = dispatcher;
    this.requestTimeoutNanos = requestTimeoutNanos;
    this.batcher = batcher;
    this.writer = writer;
    this.turns = turns;
    this.http2Factory = http2Factory;
    batcher.setOutputCheck(this::dropExpiredResponses);
    idleSinceNanos = loop.nanoTime();
    timer = loop.schedule(requestTimeoutNanos, this::checkTimeout);
  }

  @Override
  public long countBufferedBytes() {
    return queuedBytes + (decoder == null ? 0 : decoder.countBufferedBytes());
  }

  @Override
  public void close() {
    Sockets.close(channel);
  }

  @Override
  public boolean tryHandleInput(ByteBuf input) {
    PlainRead read =
        exchanges.isEmpty()
                && !inputRejected
                && (decoder == null || decoder.isIdle())
                && !dispatcher.isAtConnectionLimit()
            ? parser.findPlainRead(input, dispatcher.getReadHandler())
            : null;
    if (read == null) {
      if (decoder == null) {
        decoder = new Http1RequestDecoder(parser, /* mayBePreface= */ previousAgeNanos < 0);
        channel.pipeline().addBefore(HANDLER_NAME, "decoder", decoder);
      }
      return false;
    }
    exchanges.add(PLAIN_READ);
    long arrivalNanos = connection.estimateStartNanos(read, /* isLast= */ true);
    long startNanos = recordStart(arrivalNanos, read.timeoutMillis() != PlainRead.ABSENT);
    dispatcher.recordRead();
    if (turns.isSaturated() && dispatcher.hasAdmission()) {
      // Receiving a request costs a fifth of answering it, so bookings and health checks pass.
      long ageNanos = previousAgeNanos;
      turns.addResumption(() -> executeDeferredRead(read, startNanos, ageNanos));
    } else {
      dispatcher.executeRead(read, startNanos, 0);
    }
    return true;
  }

  /**
   * Only a client's own timeout counts the wait for a turn, which began at {@code ageNanos}. Any
   * other client that is still connected gets an answer, since a refusal would cost as much.
   */
  private void executeDeferredRead(PlainRead read, long startNanos, long ageNanos) {
    var state = new InputState(loop.nanoTime() - startNanos, hasInputEnded);
    if (ServerConnection.isAbandoned(state)) {
      close();
    } else if (channel.isOpen()) {
      boolean hasTimeout = read.timeoutMillis() != PlainRead.ABSENT;
      dispatcher.executeRead(read, hasTimeout ? startNanos : loop.nanoTime() - ageNanos, 0);
    }
  }

  @Override
  public void sendReadResponse(int unusedStreamId, Response response) {
    writeResponse(response, /* isHead= */ false, /* keepAlive= */ true);
    if (channel.isOpen()) {
      endExchange();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Object message) {
    if (inputRejected) {
      return;
    }
    if (message instanceof Request request) {
      addRequest(request, /* keepAlive= */ true);
    } else if (message == Http1RequestDecoder.Signal.HTTP2_PREFACE) {
      addHttp2Session(context, http2Factory.get());
      context.pipeline().remove(Http1RequestDecoder.class);
    } else {
      try {
        readMessage(context, (HttpObject) message);
      } catch (ProblemException exception) {
        rejectInput(exception.getResponse());
      }
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    updateAutoRead();
  }

  /** A client may close its output and still read the responses to what it has sent. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      hasInputEnded = true;
      if (exchanges.isEmpty() || isLingering) {
        close();
      } else {
        // Netty now removes the socket from epoll, and any later change of auto-read would fail.
        updateAutoRead();
        connection.recordInputEnd();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    timer.cancel();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Sockets.closeOnException(loop, channel, cause);
  }

  private void readMessage(ChannelHandlerContext context, HttpObject message)
      throws ProblemException {
    if (message.decoderResult().isFailure()) {
      throw describeDecoderFailure(message.decoderResult().cause());
    }
    if (message instanceof HttpRequest newHead) {
      head = newHead;
      checkHeaderLength(newHead);
      HttpLimits.checkBodyLength(HttpUtil.getContentLength(newHead, 0L), MAX_REQUEST_BODY_BYTES);
      body = Request.NO_BODY;
      isContinueDue = HttpUtil.is100ContinueExpected(newHead);
      sendContinueIfDue();
    }
    if (message instanceof HttpContent chunk) {
      body = HttpLimits.appendChunk(body, chunk.content(), MAX_REQUEST_BODY_BYTES);
    }
    if (message instanceof LastHttpContent && head != null) {
      Request request = convertRequest(head).withBody(body);
      if (!tryUpgrade(context, head, request)) {
        addRequest(request, HttpUtil.isKeepAlive(head));
      }
      head = null;
      isContinueDue = false;
    }
  }

  /** Netty's own limit does not count line ends. */
  private static void checkHeaderLength(HttpRequest request) throws ProblemException {
    if (request.decoderResult() instanceof HttpMessageDecoderResult result
        && result.headerSize() + LINE_END_BYTES * request.headers().size()
            > HttpLimits.MAX_HEADER_BYTES) {
      throw new ProblemException(HttpLimits.HEADERS_TOO_LARGE);
    }
  }

  /** An interim response must follow the responses to all earlier requests. */
  private void sendContinueIfDue() {
    if (isContinueDue && exchanges.isEmpty()) {
      isContinueDue = false;
      ByteBufUtil.writeAscii(batcher.getBuffer(), "HTTP/1.1 100 Continue\r\n\r\n");
    }
  }

  /** A request with a body, or behind another request, is answered in HTTP/1.1. */
  private boolean tryUpgrade(
      ChannelHandlerContext context, HttpRequest requestHead, Request request) {
    if (!exchanges.isEmpty()
        || batchExpiryNanos != Response.NO_EXPIRY
        || request.body().length > 0
        || !Http2Upgrade.isRequested(requestHead.headers())) {
      return false;
    }
    Http2ServerSession http2 = http2Factory.get();
    if (!Http2Upgrade.tryApplySettings(context, requestHead.headers(), http2)) {
      return false;
    }
    ByteBufUtil.writeAscii(batcher.getBuffer(), Http2Upgrade.RESPONSE);
    // The HTTP/2 session parses its output batches as frames.
    batcher.writeBuffer();
    addHttp2Session(context, http2);
    http2.dispatchUpgradeRequest(request, isInputDecoded());
    context.pipeline().remove(Http1RequestDecoder.class);
    return true;
  }

  private void addHttp2Session(ChannelHandlerContext context, Http2ServerSession http2) {
    timer.cancel();
    context.pipeline().addBefore(context.name(), null, http2);
  }

  private void addRequest(Request request, boolean keepAlive) {
    Consumer<Response> responder = response -> sendResponse(response, request.isHead(), keepAlive);
    long arrivalNanos = connection.estimateStartNanos(request, isInputDecoded());
    addExchange(
        new Exchange(
            () -> dispatchRequest(request, arrivalNanos, responder), request.estimateHeapBytes()));
  }

  private boolean isInputDecoded() {
    return decoder == null || !decoder.hasUndecodedInput();
  }

  private void dispatchRequest(Request request, long arrivalNanos, Consumer<Response> responder) {
    long startNanos = recordStart(arrivalNanos, request.timeoutMillis() != null);
    dispatcher.dispatch(request, startNanos, /* isHttp1= */ true, responder);
  }

  /**
   * Returns the start of the deadline of the request that executes next. Only a client's own
   * timeout counts the execution of its earlier pipelined requests.
   */
  private long recordStart(long arrivalNanos, boolean hasTimeout) {
    long startNanos =
        previousAgeNanos < 0 || hasTimeout
            ? arrivalNanos
            : Math.max(arrivalNanos, idleSinceNanos - previousAgeNanos);
    previousAgeNanos = loop.nanoTime() - startNanos;
    return startNanos;
  }

  private void rejectInput(Response response) {
    inputRejected = true;
    connection.discardInput();
    boolean isHead = head != null && head.method().equals(HttpMethod.HEAD);
    addExchange(new Exchange(() -> sendResponse(response, isHead, /* keepAlive= */ false), 0));
  }

  private void addExchange(Exchange exchange) {
    if (exchanges.size() == HttpLimits.MAX_PIPELINE_DEPTH) {
      inputRejected = true;
      Sockets.close(channel);
      return;
    }
    queuedBytes += exchange.byteCount();
    exchanges.add(exchange);
    if (exchanges.size() == 1) {
      exchange.task().run();
    }
    updateAutoRead();
  }

  private void writeResponse(Response response, boolean isHead, boolean keepAlive) {
    ByteBuf output = batcher.getBuffer();
    if (batchExpiryNanos == Response.NO_EXPIRY) {
      unexpiringByteCount = output.writerIndex();
    }
    batchExpiryNanos = Math.min(batchExpiryNanos, response.expiryNanos());
    writer.writeHead(output, response, keepAlive);
    output.writeBytes(isHead ? Request.NO_BODY : response.body());
  }

  private void sendResponse(Response response, boolean isHead, boolean keepAlive) {
    writeResponse(response, isHead, keepAlive);
    if (keepAlive && channel.isOpen()) {
      loop.execute(this::endExchange);
    } else if (inputRejected && !hasInputEnded && channel.isOpen()) {
      beginLingeringClose();
    } else {
      Sockets.close(channel);
    }
  }

  /** HTTP/1.1 cannot skip a response, so nothing follows an expired one but the close. */
  private void dropExpiredResponses(ByteBuf batch) {
    if (batchExpiryNanos == Response.NO_EXPIRY || loop.nanoTime() <= batchExpiryNanos) {
      batchExpiryNanos = Response.NO_EXPIRY;
      return;
    }
    batch.writerIndex(unexpiringByteCount);
    // The expiry stays in the past, so any later batch is dropped whole.
    unexpiringByteCount = 0;
    inputRejected = true;
    loop.execute(this::close);
  }

  /** Closing with unread input sends a reset, and a client that still writes loses the response. */
  private void beginLingeringClose() {
    batcher.shutdownOutput();
    isLingering = true;
    updateAutoRead();
    timer.cancel();
    timer = loop.schedule(Math.min(requestTimeoutNanos, HttpLimits.LINGER_NANOS), this::close);
  }

  /**
   * Runs as a task even after an immediate response, unless the request was all of its input.
   * Requests pipelined behind it then queue and stop the reading, so one connection cannot hold the
   * loop for more than one read.
   */
  private void endExchange() {
    queuedBytes -= exchanges.remove().byteCount();
    idleSinceNanos = loop.nanoTime();
    if (!exchanges.isEmpty()) {
      loop.execute(exchanges.element().task());
    } else if (hasInputEnded) {
      close();
      return;
    }
    sendContinueIfDue();
    updateAutoRead();
  }

  /** Stops reading from a client that pipelines ahead or does not read its responses. */
  private void updateAutoRead() {
    connection.setAcceptsInput(
        !hasInputEnded && (isLingering || (exchanges.size() <= 1 && channel.isWritable())));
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
        request.headers().get(RequestCodec.CLIENT_HEADER),
        request.headers().get(RequestCodec.TICKET_HEADER),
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
