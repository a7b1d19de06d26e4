package dev.marisol.node.http;

import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static io.netty.handler.codec.http2.Http2Error.STREAM_CLOSED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.WriteBatcher;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The server end of one HTTP/2 connection. A reset stream only loses its response. */
final class Http2ServerSession extends Http2Session<Http2ServerSession.Exchange>
    implements ServerConnection.Session {
  /** A client stops sending on a stream within a round trip, so only the latest matter. */
  private static final int MAX_DISCARDED_STREAMS = 256;

  private static final long STALL_NANOS = MILLISECONDS.toNanos(500);
  private static final int MIN_STALLED_BYTES = 64 << 10;
  private static final int MAX_CONSECUTIVE_REFUSALS = 1000;
  private static final long UNDECLARED_LENGTH = -1;

  private static final Http2Headers CONTINUE_HEADERS =
      ReadOnlyHttp2Headers.serverHeaders(false, HttpResponseStatus.CONTINUE.codeAsText());

  private final NettyEventLoop loop;
  private final ServerConnection connection;
  private final RequestDispatcher dispatcher;
  private final long requestTimeoutNanos;
  private final ByteBuf unreadPreface = Http2CodecUtil.connectionPrefaceBuf();
  private final Map<Integer, PartialRequest> partialRequests = new LinkedHashMap<>();

  /** Streams that this end answered or reset early. Their remaining input is not an error. */
  private final IntLinkedOpenHashSet discardedStreamIds = new IntLinkedOpenHashSet(0);

  private long partialRequestBytes;
  private long stalledAtMessageCount = -1;
  private long stalledSinceNanos;
  private int refusedStreamCount;
  private long lastRequestNanos;
  private @Nullable Timer timer;

  /** A request whose body has not ended. */
  private record PartialRequest(
      Exchange exchange, Request request, long declaredLength, long startNanos) {}

  /** A stream, which takes the response to its request. */
  final class Exchange extends Http2Stream implements Consumer<Response> {
    private boolean isHead;
    private boolean isReset;

    private Exchange(int streamId) {
      super(streamId);
    }

    @Override
    public void accept(Response response) {
      if (!isReset && channel.isOpen()) {
        byte[] body = isHead ? Request.NO_BODY : response.body();
        writer.writeResponseHeaders(id, response, body.length == 0);
        streams.finishMessage(this, body);
      }
    }
  }

  Http2ServerSession(
      NettyEventLoop loop,
      Channel channel,
      WriteBatcher batcher,
      ServerConnection connection,
      RequestDispatcher dispatcher,
      long requestTimeoutNanos) {
    super(channel, batcher, true);
    this.loop = loop;
    this.connection = connection;
    this.dispatcher = dispatcher;
    this.requestTimeoutNanos = requestTimeoutNanos;
  }

  /** Called when the connection has become HTTP/2. */
  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    connection.setSession(this);
    writeInitialFrames(new Http2Settings().maxConcurrentStreams(HttpLimits.MAX_CONCURRENT_STREAMS));
    lastRequestNanos = loop.nanoTime();
    checkTimeouts();
  }

  /** Cancels the timer, which would keep the buffers of a closed connection reachable. */
  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    if (timer != null) {
      timer.cancel();
    }
  }

  @Override
  public long countBufferedBytes() {
    return partialRequestBytes + streams.countBlockedBytes();
  }

  @Override
  public void close() {
    closeConnection(Http2Error.NO_ERROR);
  }

  void dispatchUpgradeRequest(Request request) {
    dispatch(openExchange(Http2CodecUtil.HTTP_UPGRADE_STREAM_ID), request);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unusedOutput) {
    while (unreadPreface.isReadable() && input.isReadable()) {
      if (unreadPreface.readByte() != input.readByte()) {
        closeConnection(PROTOCOL_ERROR);
      }
    }
    if (input.isReadable()) {
      super.decode(context, input, unusedOutput);
    }
  }

  @Override
  void onHeaders(int streamId, Http2Headers headers, boolean endOfStream) throws Http2Exception {
    if (!channel.isOpen()) {
      return;
    }
    if (streamId % 2 == 0) {
      throw Http2Exception.connectionError(
          PROTOCOL_ERROR, "a client's stream id must be odd, got %d", streamId);
    }
    if (streamId <= streams.getLastStreamId()) {
      readTrailers(streamId, headers, endOfStream);
      return;
    }
    if (partialRequests.size() + streams.countBlocked() >= HttpLimits.MAX_STALLED_STREAMS) {
      throw Http2Exception.connectionError(
          Http2Error.ENHANCE_YOUR_CALM,
          "at most %d streams may wait for the client",
          HttpLimits.MAX_STALLED_STREAMS);
    }
    Exchange exchange = openExchange(streamId);
    if (streams.size() > HttpLimits.MAX_CONCURRENT_STREAMS || isStalled()) {
      discardInput(streamId);
      streams.close(streamId);
      writer.writeReset(streamId, Http2Error.REFUSED_STREAM);
      if (++refusedStreamCount > MAX_CONSECUTIVE_REFUSALS) {
        closeConnection(Http2Error.ENHANCE_YOUR_CALM);
      }
      return;
    }
    refusedStreamCount = 0;
    CharSequence method = headers.method();
    CharSequence path = headers.path();
    if (method == null || path == null || headers.scheme() == null) {
      throw Http2Exception.streamError(
          streamId, PROTOCOL_ERROR, ":method, :scheme and :path are required");
    }
    long declaredLength = parseContentLength(streamId, headers);
    Request request =
        new Request(
            method.toString(),
            path.toString(),
            headers.get(RequestCodec.TIMEOUT_HEADER),
            headers.get(RequestCodec.SENT_HEADER),
            headers.get(RequestCodec.RETRY_HEADER),
            Request.NO_BODY);
    if (endOfStream) {
      checkContentLength(streamId, declaredLength, 0);
      dispatch(exchange, request);
    } else {
      addPartialRequest(new PartialRequest(exchange, request, declaredLength, loop.nanoTime()));
      if (headers.contains(HttpHeaderNames.EXPECT, HttpHeaderValues.CONTINUE, true)) {
        writer.writeHeaders(streamId, CONTINUE_HEADERS, false);
      }
    }
  }

  @Override
  void onData(int streamId, ByteBuf data, boolean endOfStream) throws Http2Exception {
    PartialRequest partial = removePartialRequest(streamId);
    if (partial == null) {
      if (discardedStreamIds.contains(streamId)) {
        return;
      }
      throw Http2Exception.streamError(streamId, STREAM_CLOSED, "the request has ended");
    }
    try {
      byte[] body =
          HttpLimits.appendChunk(partial.request().body(), data, HttpLimits.MAX_REQUEST_BODY_BYTES);
      Request request = partial.request().withBody(body);
      if (endOfStream) {
        checkContentLength(streamId, partial.declaredLength(), body.length);
        dispatch(partial.exchange(), request);
      } else {
        addPartialRequest(
            new PartialRequest(
                partial.exchange(), request, partial.declaredLength(), partial.startNanos()));
      }
    } catch (ProblemException exception) {
      rejectRequest(partial.exchange(), exception.getResponse());
    }
  }

  @Override
  void onReset(Exchange exchange, long errorCode) {
    exchange.isReset = true;
    if (!partialRequests.isEmpty()) {
      removePartialRequest(exchange.id);
    }
  }

  @Override
  void handleStreamError(Http2Exception.StreamException exception) {
    if (exception.streamId() > streams.getLastStreamId()) {
      Exchange exchange = openExchange(exception.streamId());
      if (exception instanceof Http2Exception.HeaderListSizeException) {
        rejectRequest(exchange, HttpLimits.HEADERS_TOO_LARGE);
        return;
      }
    }
    discardInput(exception.streamId());
    super.handleStreamError(exception);
  }

  @Override
  void closeConnection(Http2Error error) {
    writer.writeGoAway(streams.getLastStreamId(), error);
    super.closeConnection(error);
  }

  /** Returns whether responses have piled up while flow control has admitted none of them. */
  private boolean isStalled() {
    if (streams.countBlockedBytes() < MIN_STALLED_BYTES) {
      return false;
    }
    if (stalledAtMessageCount != streams.getSentMessageCount()) {
      stalledAtMessageCount = streams.getSentMessageCount();
      stalledSinceNanos = loop.nanoTime();
    }
    return loop.nanoTime() - stalledSinceNanos > STALL_NANOS;
  }

  /** Trailers only end the body. */
  private void readTrailers(int streamId, Http2Headers trailers, boolean endOfStream)
      throws Http2Exception {
    if (partialRequests.containsKey(streamId)) {
      if (!endOfStream
          || trailers.names().stream()
              .anyMatch(Http2Headers.PseudoHeaderName::hasPseudoHeaderFormat)) {
        throw Http2Exception.streamError(
            streamId, PROTOCOL_ERROR, "trailers must end the stream and have no pseudo-header");
      }
    } else if (streams.find(streamId) == null && !discardedStreamIds.contains(streamId)) {
      throw Http2Exception.connectionError(
          streamId == streams.getLastStreamId() ? STREAM_CLOSED : PROTOCOL_ERROR,
          "a new stream's id must exceed %d, got %d",
          streams.getLastStreamId(),
          streamId);
    }
    onData(streamId, Unpooled.EMPTY_BUFFER, endOfStream);
  }

  private static long parseContentLength(int streamId, Http2Headers headers) throws Http2Exception {
    CharSequence text = headers.get(HttpHeaderNames.CONTENT_LENGTH);
    try {
      return text == null ? UNDECLARED_LENGTH : RequestCodec.parseNumber("Content-Length", text);
    } catch (ProblemException exception) {
      throw Http2Exception.streamError(streamId, PROTOCOL_ERROR, "%s", exception);
    }
  }

  private static void checkContentLength(int streamId, long declaredLength, int length)
      throws Http2Exception {
    if (declaredLength != UNDECLARED_LENGTH && declaredLength != length) {
      throw Http2Exception.streamError(
          streamId, PROTOCOL_ERROR, "Content-Length must be %d, got %d", length, declaredLength);
    }
  }

  private void addPartialRequest(PartialRequest partial) {
    partialRequests.put(partial.exchange().id, partial);
    partialRequestBytes += partial.request().estimateHeapBytes();
  }

  private @Nullable PartialRequest removePartialRequest(int streamId) {
    PartialRequest partial = partialRequests.remove(streamId);
    if (partial != null) {
      partialRequestBytes -= partial.request().estimateHeapBytes();
    }
    return partial;
  }

  private void rejectRequest(Exchange exchange, Response response) {
    discardInput(exchange.id);
    exchange.accept(response);
  }

  private void discardInput(int streamId) {
    if (discardedStreamIds.add(streamId) && discardedStreamIds.size() > MAX_DISCARDED_STREAMS) {
      discardedStreamIds.removeFirstInt();
    }
  }

  private Exchange openExchange(int streamId) {
    Exchange exchange = new Exchange(streamId);
    streams.open(exchange);
    return exchange;
  }

  private void dispatch(Exchange exchange, Request request) {
    lastRequestNanos = loop.nanoTime();
    exchange.isHead = request.isHead();
    if (loop.getLagNanos() <= ServerConnection.MAX_NORMAL_LAG_NANOS) {
      dispatcher.dispatch(request, exchange);
      return;
    }
    // The rest of the backlog may hold the reset of a client that has timed out.
    loop.execute(
        () -> {
          if (!exchange.isReset) {
            dispatcher.dispatch(request, exchange);
          }
        });
  }

  private void checkTimeouts() {
    if (!channel.isOpen()) {
      return;
    }
    long nowNanos = loop.nanoTime();
    if (nowNanos - lastRequestNanos > HttpLimits.HTTP2_IDLE_TIMEOUT_NANOS) {
      closeConnection(Http2Error.NO_ERROR);
      return;
    }
    for (PartialRequest partial : List.copyOf(partialRequests.values())) {
      if (nowNanos - partial.startNanos() >= requestTimeoutNanos) {
        removePartialRequest(partial.exchange().id);
        rejectRequest(partial.exchange(), HttpLimits.REQUEST_TIMED_OUT);
      }
    }
    timer = loop.schedule(requestTimeoutNanos / 8, this::checkTimeouts);
  }
}
