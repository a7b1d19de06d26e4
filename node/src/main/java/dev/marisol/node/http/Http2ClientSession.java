package dev.marisol.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.netty.ConnectionLifecycle;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.Sockets;
import dev.marisol.runtime.netty.WriteBatcher;
import dev.marisol.services.settings.Inventory;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongPredicate;

/** A rider's HTTP/2 connection, which carries each request frame and its reply on one stream. */
final class Http2ClientSession extends Http2Session<Http2ClientSession.Exchange>
    implements Connection {
  /** Streams are reset in batches, within two intervals of their caller's timeout. */
  private static final long RESET_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** Each send time is a new entry, and a full default table made every lookup slow. */
  private static final int HEADER_TABLE_BYTES = 512;

  private final NettyEventLoop loop;
  private final ConnectionLifecycle lifecycle;

  /** A frame's timeout is the server's, and its caller may wait a round trip longer. */
  private final LongPredicate isCallPending;

  private final AsciiString authority;
  private final RequestCodec requestCodec;
  private final ResponseCodec responseCodec;
  private final Queue<Frame.Request> unsentCalls = new ArrayDeque<>();
  private long maxStreamCount = Long.MAX_VALUE;
  private int nextStreamId = 1;
  private boolean resetScheduled;
  private boolean wasResetAtResume;

  /** A stream, with its call and the part of the response that has arrived. */
  static final class Exchange extends Http2Stream {
    private final Frame.Request call;
    private int statusCode;
    private byte[] body = Request.NO_BODY;

    private Exchange(int streamId, Frame.Request call) {
      super(streamId);
      this.call = call;
    }
  }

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
    this.authority = AsciiString.of(authority);
    requestCodec = new RequestCodec(inventory, shadowTrains);
    responseCodec = new ResponseCodec(inventory);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) throws Http2Exception {
    writer.limitHeaderTable(HEADER_TABLE_BYTES);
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
    unsentCalls.add((Frame.Request) frame);
    writeUnsentCalls();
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
      } else if (!batcher.isInBackoff() && batcher.countUnsentBytes() < 2 * REQUEST_BUFFER_BYTES) {
        writeCall(unsentCalls.remove());
      } else {
        return;
      }
    }
  }

  private void writeCall(Frame.Request call) {
    if (!channel.isOpen() || nextStreamId < 0 || streams.size() >= maxStreamCount) {
      close();
      return;
    }
    Exchange exchange = new Exchange(nextStreamId, call);
    nextStreamId += 2;
    Request request =
        requestCodec.encode(call.message(), call.sentAtNanos(), call.timeoutNanos(), call.retry());
    streams.open(exchange);
    writer.writeHeaders(exchange.id, createHeaders(request), request.body().length == 0);
    streams.finishMessage(exchange, request.body());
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
    if (!lifecycle.isOpen()) {
      lifecycle.open(this);
    }
  }

  @Override
  void onReset(Exchange exchange, long errorCode) {
    rejectReply(exchange, "the stream was reset with error code " + errorCode);
  }

  @Override
  void onHeaders(int streamId, Http2Headers headers, boolean endOfStream) {
    Exchange exchange = endOfStream ? streams.close(streamId) : streams.find(streamId);
    if (exchange != null) {
      exchange.statusCode = headers.getInt(Http2Headers.PseudoHeaderName.STATUS.value(), 0);
      if (endOfStream) {
        rejectReply(exchange, "the response has no body");
      }
    }
  }

  @Override
  void onData(int streamId, ByteBuf data, boolean endOfStream) {
    Exchange exchange = endOfStream ? streams.close(streamId) : streams.find(streamId);
    if (exchange == null) {
      return;
    }
    loop.recordInput();
    try {
      exchange.body =
          HttpLimits.appendChunk(exchange.body, data, HttpLimits.MAX_RESPONSE_BODY_BYTES);
      if (endOfStream) {
        Message reply =
            responseCodec.decode(exchange.call.message(), exchange.statusCode, exchange.body);
        lifecycle.deliver(new Frame.Reply(exchange.call.callId(), 0, reply));
      }
    } catch (ProblemException exception) {
      rejectReply(exchange, exception.toString());
    }
  }

  private Http2Headers createHeaders(Request request) {
    List<AsciiString> namesAndValues = new ArrayList<>(8);
    request.forEachHeader(
        (name, value) -> {
          namesAndValues.add(name);
          namesAndValues.add(AsciiString.of(value));
        });
    return ReadOnlyHttp2Headers.clientHeaders(
        false,
        AsciiString.of(request.method()),
        AsciiString.of(request.target()),
        HttpScheme.HTTP.name(),
        authority,
        namesAndValues.toArray(AsciiString[]::new));
  }

  private void rejectReply(Exchange exchange, String reason) {
    Message reply = new MalformedReply(exchange.call.message(), exchange.statusCode, reason);
    lifecycle.deliver(new Frame.Reply(exchange.call.callId(), 0, reply));
  }

  private void scheduleResets() {
    if (!resetScheduled && (streams.size() > 0 || !unsentCalls.isEmpty())) {
      resetScheduled = true;
      loop.schedule(RESET_INTERVAL_NANOS, this::resetExpiredStreams);
    }
  }

  private void resetExpiredStreams() {
    if (!channel.isOpen()) {
      return;
    }
    long cutoffNanos = loop.nanoTime() - RESET_INTERVAL_NANOS;
    for (Exchange oldest = streams.findOldest();
        oldest != null
            && cutoffNanos - oldest.call.sentAtNanos() >= oldest.call.timeoutNanos()
            && !isCallPending.test(oldest.call.callId());
        oldest = streams.findOldest()) {
      streams.close(oldest.id);
      writer.writeReset(oldest.id, Http2Error.CANCEL);
    }
    writeUnsentCalls();
    batcher.closeIfStalled();
    resetScheduled = false;
    scheduleResets();
  }
}
