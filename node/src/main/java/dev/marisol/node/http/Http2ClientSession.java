package dev.marisol.node.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.netty.ConnectionLifecycle;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.Sockets;
import dev.marisol.runtime.netty.WriteBatcher;
import dev.marisol.services.protocol.ClientRequest;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.settings.Inventory;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongPredicate;

/** A rider's HTTP/2 connection, which carries each request frame and its reply on one stream. */
final class Http2ClientSession extends Http2Session<Http2Stream> implements Connection {
  /** Streams are reset in batches, within two intervals of their caller's timeout. */
  private static final long RESET_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  private static final int MAX_REUSED_BODY_BYTES = 1024;

  private final NettyEventLoop loop;
  private final ConnectionLifecycle lifecycle;

  /** A frame's timeout is the server's, and its caller may wait a round trip longer. */
  private final LongPredicate isCallPending;

  private final RequestFrameEncoder requestEncoder;
  private final RequestCodec requestCodec;
  private final ResponseCodec responseCodec;
  private final Queue<Frame.Request> unsentCalls = new ArrayDeque<>();

  /** Every open stream. The inherited {@link #streams} has only those with a request body. */
  private final ClientStreams openStreams = new ClientStreams();

  /** By stream id, the start of each response body that has more than one DATA frame. */
  private final Int2ObjectMap<byte[]> partialBodies = new Int2ObjectOpenHashMap<>();

  /** By length modulo their number. The bodies of one inventory differ only by a few digits. */
  private final byte[][] reusedBodies = new byte[32][0];

  private final StatusCache statusCache = new StatusCache();
  private long maxStreamCount = Long.MAX_VALUE;
  private boolean expectsContinuation;

  /** The {@link StatusCache} key of the frame that Netty's reader is decoding. */
  private long headerBlockKey;

  private boolean resetScheduled;
  private boolean wasResetAtResume;

  Http2ClientSession(
      NettyEventLoop loop,
      Channel channel,
      ConnectionLifecycle lifecycle,
      String authority,
      Inventory inventory,
      ShadowTrains shadowTrains,
      LongPredicate isCallPending) {
    super(
        channel,
        WriteBatcher.install(loop, channel, HttpLimits.MAX_BUFFERED_BYTES),
        false,
        new DefaultHttp2HeadersDecoder(true));
    this.loop = loop;
    this.lifecycle = lifecycle;
    this.isCallPending = isCallPending;
    requestEncoder = new RequestFrameEncoder(authority);
    requestCodec = new RequestCodec(inventory, shadowTrains);
    responseCodec = new ResponseCodec(inventory);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    writer.writeClientPreface();
    writeInitialFrames(new Http2Settings().pushEnabled(false));
  }

  /** Input on a connection in backoff means that a paused server has resumed. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    super.channelRead(context, message);
    if (batcher.isInBackoff() && channel.isOpen()) {
      batcher.closeIfStalledNow();
      wasResetAtResume = !channel.isOpen();
    }
  }

  @Override
  public List<Frame.Request> listRequestsToResend() {
    return wasResetAtResume ? List.copyOf(unsentCalls) : List.of();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Sockets.closeOnException(loop, channel, cause);
  }

  @Override
  public void send(Frame frame) {
    if (unsentCalls.isEmpty() && isWritable()) {
      writeCall((Frame.Request) frame);
    } else {
      unsentCalls.add((Frame.Request) frame);
      writeUnsentCalls();
    }
    scheduleResets();
  }

  /**
   * A call waits here while the socket is full or in backoff, and is never written if it ends
   * meanwhile. See journal/reset-after-a-long-pause.md.
   */
  private void writeUnsentCalls() {
    while (!unsentCalls.isEmpty()) {
      if (!isCallPending.test(unsentCalls.element().callId())) {
        unsentCalls.remove();
      } else if (isWritable()) {
        writeCall(unsentCalls.remove());
      } else {
        return;
      }
    }
  }

  private boolean isWritable() {
    return !batcher.isInBackoff() && batcher.countUnsentBytes() < 2 * REQUEST_BUFFER_BYTES;
  }

  private void writeCall(Frame.Request call) {
    if (!channel.isOpen() || openStreams.isExhausted() || openStreams.size() >= maxStreamCount) {
      close();
      return;
    }
    int streamId = openStreams.open(call);
    Message message = ClientRequest.removeClient(call.message());
    byte[] body = RequestCodec.encodeBody(message);
    requestEncoder.writeFrame(
        batcher.getBuffer(),
        streamId,
        requestCodec.formatPath(message),
        RequestCodec.toSentMillis(call.sentAtNanos()),
        ResponseCodec.roundUpToMillis(call.timeoutNanos()),
        call.retry(),
        call.message() instanceof ClientRequest client ? client : null,
        body.length > 0);
    batcher.recordRequest();
    if (body.length == 0) {
      streams.recordWholeStream(streamId, 0);
    } else {
      Http2Stream stream = new Http2Stream(streamId);
      streams.open(stream);
      streams.finishMessage(stream, body);
    }
  }

  @Override
  public void close() {
    Sockets.close(channel);
  }

  @Override
  void applySettings(Http2Settings settings) throws Http2Exception {
    super.applySettings(settings);
    if (settings.maxConcurrentStreams() != null) {
      maxStreamCount = settings.maxConcurrentStreams();
    }
    if (settings.headerTableSize() != null) {
      requestEncoder.limitHeaderTable(settings.headerTableSize());
    }
    if (!lifecycle.isOpen()) {
      lifecycle.open(this);
    }
  }

  /**
   * Reads the two frames of an ordinary response itself: a HEADERS frame that repeats an earlier
   * one, and an unpadded DATA frame that ends an open stream. Netty's reader gets the rest.
   */
  @Override
  void readFrames(ChannelHandlerContext context, ByteBuf input) throws Http2Exception {
    while (input.readableBytes() >= FRAME_HEADER_LENGTH && channel.isOpen()) {
      int start = input.readerIndex();
      int lengthAndType = input.getInt(start);
      int length = lengthAndType >>> Byte.SIZE;
      // Netty's reader rejects an oversized frame by its header alone.
      int frameLength = FRAME_HEADER_LENGTH + (length > DEFAULT_MAX_FRAME_SIZE ? 0 : length);
      if (input.readableBytes() < frameLength) {
        return;
      }
      byte type = (byte) lengthAndType;
      byte flags = input.getByte(start + Integer.BYTES);
      headerBlockKey =
          type == Http2FrameTypes.HEADERS && flags == Http2Flags.END_HEADERS && !expectsContinuation
              ? StatusCache.readKey(
                  input, start + FRAME_HEADER_LENGTH, frameLength - FRAME_HEADER_LENGTH)
              : StatusCache.NO_KEY;
      int statusCode = statusCache.findStatusCode(headerBlockKey);
      int streamId = input.getInt(start + Integer.BYTES + 1) & Integer.MAX_VALUE;
      if (statusCode != StatusCache.UNKNOWN_STATUS) {
        readStatus(streamId, statusCode, false);
        input.skipBytes(frameLength);
      } else if (type == Http2FrameTypes.DATA
          && flags == Http2Flags.END_STREAM
          && length <= MAX_REUSED_BODY_BYTES
          && !expectsContinuation
          && partialBodies.isEmpty()
          && openStreams.findRequest(streamId) != null) {
        byte[] body = getReusedBody(length);
        input.skipBytes(FRAME_HEADER_LENGTH).readBytes(body);
        consumeWindow(length);
        loop.recordInput();
        decodeReply(streamId, body);
      } else {
        expectsContinuation =
            (type == Http2FrameTypes.HEADERS || type == Http2FrameTypes.CONTINUATION)
                && (flags & Http2Flags.END_HEADERS) == 0;
        super.readFrames(context, input.readSlice(frameLength));
      }
    }
  }

  @Override
  void onHeaders(int streamId, Http2Headers headers, boolean endOfStream) {
    int statusCode = headers.getInt(Http2Headers.PseudoHeaderName.STATUS.value(), 0);
    statusCache.recordBlock(headerBlockKey, statusCode);
    readStatus(streamId, statusCode, endOfStream);
  }

  private void readStatus(int streamId, int statusCode, boolean endOfStream) {
    Message request = openStreams.findRequest(streamId);
    if (request != null) {
      openStreams.setStatusCode(streamId, statusCode);
      if (endOfStream) {
        rejectReply(streamId, request, "the response has no body");
      }
    }
  }

  @Override
  void onData(int streamId, ByteBuf data, boolean endOfStream) {
    Message request = openStreams.findRequest(streamId);
    if (request == null) {
      return;
    }
    loop.recordInput();
    try {
      byte[] body =
          HttpLimits.appendChunk(
              partialBodies.getOrDefault(streamId, Request.NO_BODY),
              data,
              HttpLimits.MAX_RESPONSE_BODY_BYTES);
      if (endOfStream) {
        decodeReply(streamId, body);
      } else {
        partialBodies.put(streamId, body);
      }
    } catch (ProblemException exception) {
      rejectReply(streamId, request, exception.toString());
    }
  }

  /** Decodes the whole body of an open stream. The reply keeps no reference to {@code body}. */
  private void decodeReply(int streamId, byte[] body) {
    Message request = requireNonNull(openStreams.findRequest(streamId));
    try {
      deliverReply(
          streamId, responseCodec.decode(request, openStreams.getStatusCode(streamId), body));
    } catch (ProblemException exception) {
      rejectReply(streamId, request, exception.toString());
    }
  }

  private byte[] getReusedBody(int length) {
    int slot = length % reusedBodies.length;
    if (reusedBodies[slot].length != length) {
      reusedBodies[slot] = new byte[length];
    }
    return reusedBodies[slot];
  }

  @Override
  void handleStreamError(Http2Exception.StreamException exception) {
    // A rejected header block does not reach onHeaders, but may have changed the HPACK table.
    statusCache.recordBlock(StatusCache.NO_KEY, StatusCache.UNKNOWN_STATUS);
    super.handleStreamError(exception);
  }

  @Override
  void closeAfterReset(int streamId, long errorCode) {
    Message request = openStreams.findRequest(streamId);
    if (request instanceof ReadAvailability
        && errorCode == Http2Error.CANCEL.code()
        && openStreams.getStatusCode(streamId) == HttpResponseStatus.OK.code()) {
      // The gateway withheld a body that had become too stale before it could be written.
      deliverReply(streamId, Refusal.STALE);
    } else if (request != null) {
      rejectReply(streamId, request, "the stream was reset with error code " + errorCode);
    }
  }

  private void rejectReply(int streamId, Message request, String reason) {
    deliverReply(
        streamId, new MalformedReply(request, openStreams.getStatusCode(streamId), reason));
  }

  private void deliverReply(int streamId, Message reply) {
    long callId = openStreams.getCallId(streamId);
    closeStream(streamId);
    lifecycle.deliver(new Frame.Reply(callId, 0, reply));
  }

  private void closeStream(int streamId) {
    if (openStreams.findRequest(streamId) instanceof BookSeat) {
      streams.close(streamId);
    }
    if (!partialBodies.isEmpty()) {
      partialBodies.remove(streamId);
    }
    openStreams.close(streamId);
  }

  private void scheduleResets() {
    if (!resetScheduled && (openStreams.size() > 0 || !unsentCalls.isEmpty())) {
      resetScheduled = true;
      loop.schedule(RESET_INTERVAL_NANOS, this::resetExpiredStreams);
    }
  }

  private void resetExpiredStreams() {
    if (!channel.isOpen()) {
      return;
    }
    long cutoffNanos = loop.nanoTime() - RESET_INTERVAL_NANOS;
    while (openStreams.size() > 0) {
      int streamId = openStreams.getOldestId();
      if (cutoffNanos - openStreams.getExpiryNanos(streamId) < 0
          || isCallPending.test(openStreams.getCallId(streamId))) {
        break;
      }
      closeStream(streamId);
      writer.writeReset(streamId, Http2Error.CANCEL);
    }
    writeUnsentCalls();
    batcher.closeIfStalled();
    resetScheduled = false;
    scheduleResets();
  }
}
