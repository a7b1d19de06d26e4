package dev.marisol.node.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static io.netty.handler.codec.http2.Http2Error.STREAM_CLOSED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PartialInput;
import dev.marisol.runtime.netty.WriteBatcher;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The server end of one HTTP/2 connection. A reset stream only loses its response. */
final class Http2ServerSession extends Http2Session<Http2ServerSession.Exchange>
    implements ServerConnection.Session {
  /** A client stops sending on a stream within a round trip, so only the latest matter. */
  private static final int MAX_DISCARDED_STREAMS = 256;

  /** After a pause this long, a client's retransmission timeout may be as long again. */
  private static final long PING_TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);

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
  private final HpackDecoder hpack;
  private final RequestHeaders headers;
  private final ByteBuf unreadPreface = Http2CodecUtil.connectionPrefaceBuf();
  private final Int2ObjectMap<PartialRequest> partialRequests = new Int2ObjectLinkedOpenHashMap<>();

  /** Streams that this end answered or reset early. Their remaining input is not an error. */
  private final IntLinkedOpenHashSet discardedStreamIds = new IntLinkedOpenHashSet(0);

  private final PlainStreams plainStreams = new PlainStreams();

  private boolean expectsContinuation;

  /** The fragments of an unfinished header block, which Netty's reader holds. */
  private int headerBlockBytes;

  /** Whether the current read has completed a header block, or a frame outside of one. */
  private boolean hasCompletedInput;

  private long incompleteSinceNanos;
  private boolean isLastFrame;
  private boolean hasInputSincePingCheck;
  private @Nullable Timer pingTimer;
  private long partialRequestBytes;
  private long stalledAtMessageCount = -1;
  private long stalledSinceNanos;
  private int refusedStreamCount;
  private boolean hasRecentRequest;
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
        expiryNanos = response.expiryNanos();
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
      long requestTimeoutNanos,
      RequestHeadersDecoder decoder) {
    super(channel, batcher, true, decoder);
    hpack = decoder.hpack;
    headers = decoder.headers;
    this.loop = loop;
    this.connection = connection;
    this.dispatcher = dispatcher;
    this.requestTimeoutNanos = requestTimeoutNanos;
  }

  /** Called when the connection has become HTTP/2. */
  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    connection.setSession(this);
    batcher.setOutputCheck(batch -> streams.resetExpiredStreams(batch, loop));
    writeInitialFrames(new Http2Settings().maxConcurrentStreams(HttpLimits.MAX_CONCURRENT_STREAMS));
    lastRequestNanos = loop.nanoTime();
    incompleteSinceNanos = lastRequestNanos;
    checkTimeouts();
  }

  /** Cancels the timer, which would keep the buffers of a closed connection reachable. */
  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    if (timer != null) {
      timer.cancel();
    }
    cancelPingTimer();
  }

  @Override
  public long countBufferedBytes() {
    return partialRequestBytes
        + streams.countBlockedBytes()
        + headerBlockBytes
        + PartialInput.countHeldBytes(internalBuffer());
  }

  /**
   * A full socket drops segments. Their sender may wait for minutes to repeat them, and nothing
   * that it sends meanwhile arrives. See journal/retransmission-backoff-after-pause.md.
   */
  @Override
  public void onOverflowDrained(long ageNanos) {
    if (ageNanos > PING_TIMEOUT_NANOS && pingTimer == null && channel.isOpen()) {
      writer.writePing();
      schedulePingCheck();
    }
  }

  @Override
  public boolean isWaiting(int streamId) {
    return plainStreams.contains(streamId) || streams.find(streamId) != null;
  }

  @Override
  public void sendReadResponse(int streamId, Response response) {
    int byteCount = response.body().length;
    if (channel.isOpen() && streams.canSendAtOnce(byteCount) && plainStreams.remove(streamId)) {
      streams.recordWholeMessage(streamId, byteCount, response.expiryNanos());
      writer.writeWholeResponse(streamId, response);
      return;
    }
    restoreExchange(streamId);
    Exchange exchange = streams.find(streamId);
    if (exchange != null) {
      exchange.accept(response);
    }
  }

  @Override
  void onPingAck() {
    cancelPingTimer();
  }

  @Override
  public void close() {
    closeConnection(Http2Error.NO_ERROR);
  }

  void dispatchUpgradeRequest(Request request, boolean isLast) {
    isLastFrame = isLast;
    dispatch(openExchange(Http2CodecUtil.HTTP_UPGRADE_STREAM_ID), request);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    hasCompletedInput = !hasIncompleteInput();
    hasInputSincePingCheck = true;
    super.channelRead(context, message);
    PartialInput.trimBuffer(internalBuffer());
    headers.releaseValues();
    connection.suspendIfSaturated();
    if (hasCompletedInput && hasIncompleteInput()) {
      incompleteSinceNanos = loop.nanoTime();
    }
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

  /**
   * Decodes a HEADERS frame that is a whole request, as every read is, and a valid reset. It gives
   * any other frame to Netty's reader. That only ever gets whole frames, so it holds no state in
   * between.
   */
  @Override
  void readFrames(ChannelHandlerContext context, ByteBuf input) throws Http2Exception {
    while (input.readableBytes() >= FRAME_HEADER_LENGTH && channel.isOpen()) {
      int start = input.readerIndex();
      int lengthAndType = input.getInt(start);
      int length = lengthAndType >>> Byte.SIZE;
      if (length > Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE) {
        throw Http2Exception.connectionError(
            Http2Error.FRAME_SIZE_ERROR, "a frame must have at most 16,384 bytes, got %d", length);
      } else if (input.readableBytes() < FRAME_HEADER_LENGTH + length) {
        return;
      }
      byte type = (byte) lengthAndType;
      int flags = input.getByte(start + Integer.BYTES);
      if (!hasRemoteSettings()
          && (type != Http2FrameTypes.SETTINGS || (flags & Http2Flags.ACK) != 0)) {
        throw Http2Exception.connectionError(
            PROTOCOL_ERROR, "the first frame must be SETTINGS, got type %d", type);
      }
      isLastFrame = input.readableBytes() == FRAME_HEADER_LENGTH + length;
      int streamId = input.getInt(start + Integer.BYTES + 1) & Integer.MAX_VALUE;
      if (type == Http2FrameTypes.RST_STREAM
          && length == Integer.BYTES
          && !expectsContinuation
          && streamId != 0
          && streamId <= streams.getLastStreamId()) {
        hasCompletedInput = true;
        long errorCode = input.skipBytes(FRAME_HEADER_LENGTH).readUnsignedInt();
        if (!plainStreams.remove(streamId)) {
          closeAfterReset(streamId, errorCode);
        }
        continue;
      }
      restoreExchange(streamId);
      if (type == Http2FrameTypes.HEADERS
          && flags == (Http2Flags.END_HEADERS | Http2Flags.END_STREAM)
          && !expectsContinuation) {
        hasCompletedInput = true;
        input.skipBytes(FRAME_HEADER_LENGTH + length);
        hpack.decodeBlock(input, start + FRAME_HEADER_LENGTH, length, headers);
        readHeaders(streamId, true);
      } else {
        expectsContinuation =
            (type == Http2FrameTypes.HEADERS || type == Http2FrameTypes.CONTINUATION)
                && (flags & Http2Flags.END_HEADERS) == 0;
        headerBlockBytes = expectsContinuation ? headerBlockBytes + length : 0;
        hasCompletedInput |= !expectsContinuation;
        super.readFrames(context, input.readSlice(FRAME_HEADER_LENGTH + length));
      }
    }
  }

  @Override
  void onHeaders(int streamId, Http2Headers empty, boolean endOfStream) throws Http2Exception {
    readHeaders(streamId, endOfStream);
  }

  private void readHeaders(int streamId, boolean endOfStream) throws Http2Exception {
    if (!channel.isOpen()) {
      return;
    }
    if (streamId % 2 == 0) {
      throw Http2Exception.connectionError(
          PROTOCOL_ERROR, "a client's stream id must be odd, got %d", streamId);
    }
    if (streamId <= streams.getLastStreamId()) {
      readTrailers(streamId, endOfStream);
      return;
    }
    if (endOfStream
        && headers.isValidRequest()
        && (tryShedRead(streamId) || tryDispatchRead(streamId))) {
      return;
    }
    if (partialRequests.size() + streams.countBlocked() >= HttpLimits.MAX_STALLED_STREAMS) {
      throw Http2Exception.connectionError(
          Http2Error.ENHANCE_YOUR_CALM,
          "at most %d streams may wait for the client",
          HttpLimits.MAX_STALLED_STREAMS);
    }
    Exchange exchange = openExchange(streamId);
    if (countOpenStreams() > HttpLimits.MAX_CONCURRENT_STREAMS || isStalled()) {
      discardInput(streamId);
      streams.close(streamId);
      writer.writeReset(streamId, Http2Error.REFUSED_STREAM);
      if (++refusedStreamCount > MAX_CONSECUTIVE_REFUSALS) {
        closeConnection(Http2Error.ENHANCE_YOUR_CALM);
      }
      return;
    }
    refusedStreamCount = 0;
    exchange.isHead = headers.isHead();
    if (headers.isTooLarge()) {
      rejectRequest(exchange, HttpLimits.HEADERS_TOO_LARGE);
      return;
    } else if (!headers.isValidRequest()) {
      throw Http2Exception.streamError(streamId, PROTOCOL_ERROR, "the headers are malformed");
    }
    long declaredLength = headers.parseContentLength(streamId, UNDECLARED_LENGTH);
    Request request = headers.createRequest(streamId);
    if (endOfStream) {
      checkContentLength(streamId, declaredLength, 0);
      dispatch(exchange, request);
    } else {
      addPartialRequest(new PartialRequest(exchange, request, declaredLength, loop.nanoTime()));
      if (headers.expectsContinue()) {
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
      openExchange(exception.streamId());
    }
    discardInput(exception.streamId());
    super.handleStreamError(exception);
  }

  @Override
  void closeConnection(Http2Error error) {
    writer.writeGoAway(streams.getLastStreamId(), error);
    super.closeConnection(error);
  }

  /** Refuses a read with prebuilt frames and no state for its stream, if the gateway says so. */
  private boolean tryShedRead(int streamId) throws Http2Exception {
    Response refusal = ReplyProblem.LOCAL_SHED_RESPONSE;
    if (!headers.isAvailabilityRead(streamId)
        || !streams.canSendAtOnce(refusal.body().length)
        || !dispatcher.tryShedRead(headers.hashClientId(), headers.isRetry())) {
      return false;
    }
    streams.recordWholeStream(streamId, refusal.body().length);
    writer.writeWholeResponse(streamId, refusal);
    return true;
  }

  /** Takes a {@link PlainRead} without an {@link Exchange}, unless a limit may apply to it. */
  private boolean tryDispatchRead(int streamId) throws Http2Exception {
    if (countOpenStreams() >= HttpLimits.MAX_CONCURRENT_STREAMS
        || partialRequests.size() + streams.countBlocked() >= HttpLimits.MAX_STALLED_STREAMS
        || isStalled()) {
      return false;
    }
    PlainRead read = headers.findPlainRead(dispatcher.getReadHandler());
    if (read == null) {
      return false;
    }
    streams.recordOpening(streamId);
    int displacedId = plainStreams.add(streamId);
    if (displacedId != PlainStreams.NONE) {
      streams.restore(new Exchange(displacedId));
    }
    refusedStreamCount = 0;
    hasRecentRequest = true;
    long startNanos = connection.estimateStartNanos(read, isLastFrame);
    if (connection.isInputDelayed()) {
      deferRead(read, startNanos, streamId);
    } else {
      dispatcher.dispatchRead(read, startNanos, streamId);
    }
    return true;
  }

  /** The rest of the current input may hold the reset of a client that has timed out. */
  private void deferRead(PlainRead read, long startNanos, int streamId) {
    loop.execute(
        () -> {
          if (isWaiting(streamId)) {
            dispatcher.dispatchRead(read, startNanos, streamId);
          }
        });
  }

  /** Gives a plain read's stream the state that flow control and other frames need. */
  private void restoreExchange(int streamId) {
    if (plainStreams.remove(streamId)) {
      streams.restore(new Exchange(streamId));
    }
  }

  private int countOpenStreams() {
    return streams.size() + plainStreams.size();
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
  private void readTrailers(int streamId, boolean endOfStream) throws Http2Exception {
    if (partialRequests.containsKey(streamId)) {
      if (!endOfStream || !headers.areValidTrailers()) {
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
    hasRecentRequest = true;
    exchange.isHead = request.isHead();
    long startNanos = connection.estimateStartNanos(request, isLastFrame);
    if (!connection.isInputDelayed()) {
      dispatcher.dispatch(request, startNanos, /* isHttp1= */ false, exchange);
      return;
    }
    // The rest of this read may hold the reset of a client that has timed out.
    loop.execute(
        () -> {
          if (!exchange.isReset) {
            dispatcher.dispatch(request, startNanos, /* isHttp1= */ false, exchange);
          }
        });
  }

  private boolean hasIncompleteInput() {
    return expectsContinuation || actualReadableBytes() > 0 || unreadPreface.isReadable();
  }

  private void schedulePingCheck() {
    hasInputSincePingCheck = false;
    pingTimer = loop.schedule(PING_TIMEOUT_NANOS, this::closeIfSilent);
  }

  private void closeIfSilent() {
    if (hasInputSincePingCheck || connection.isBusy()) {
      schedulePingCheck();
    } else {
      close();
    }
  }

  private void cancelPingTimer() {
    if (pingTimer != null) {
      pingTimer.cancel();
      pingTimer = null;
    }
  }

  private void checkTimeouts() {
    if (!channel.isOpen()) {
      return;
    }
    long nowNanos = loop.nanoTime();
    plainStreams.shrinkIfEmpty();
    if (hasRecentRequest) {
      hasRecentRequest = false;
      lastRequestNanos = nowNanos;
    } else if (nowNanos - lastRequestNanos > HttpLimits.HTTP2_IDLE_TIMEOUT_NANOS) {
      closeConnection(Http2Error.NO_ERROR);
      return;
    }
    if (hasIncompleteInput() && nowNanos - incompleteSinceNanos >= requestTimeoutNanos) {
      close();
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
