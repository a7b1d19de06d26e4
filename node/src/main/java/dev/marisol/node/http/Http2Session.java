package dev.marisol.node.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.CONNECTION_STREAM_ID;
import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;

import dev.marisol.runtime.netty.Sockets;
import dev.marisol.runtime.netty.WriteBatcher;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.List;

/**
 * What both ends of an HTTP/2 connection do with the frames that Netty's reader parses: settings,
 * pings, receive windows and errors. It replaces Netty's connection handler, whose state per stream
 * and per frame was most of a gateway's work; see journal/http2.md.
 */
abstract class Http2Session<S extends Http2Stream> extends ByteToMessageDecoder {
  /** Bodies are consumed as they arrive, so the window only has to exceed any burst. */
  private static final int RECEIVE_WINDOW_INCREMENT = 1 << 28;

  /**
   * The socket buffer for requests, at each end. Linux would grow them to megabytes, where a
   * saturated gateway then has seconds of abandoned requests to read; see journal/rescue.md.
   */
  static final int REQUEST_BUFFER_BYTES = 128 << 10;

  final Channel channel;
  final WriteBatcher batcher;
  final Http2FrameWriter writer;
  final Http2Streams<S> streams;
  private final DefaultHttp2FrameReader reader;
  private final FrameListener listener = new FrameListener();
  private final boolean isServer;
  private boolean hasRemoteSettings;
  private int consumedByteCount;

  Http2Session(
      Channel channel,
      WriteBatcher batcher,
      boolean isServer,
      DefaultHttp2HeadersDecoder headersDecoder) {
    reader = new DefaultHttp2FrameReader(limitHeaders(headersDecoder));
    this.channel = channel;
    this.batcher = batcher;
    this.isServer = isServer;
    channel
        .config()
        .setOption(
            isServer ? ChannelOption.SO_RCVBUF : ChannelOption.SO_SNDBUF, REQUEST_BUFFER_BYTES);
    writer = new Http2FrameWriter(batcher);
    streams = new Http2Streams<>(writer, isServer);
  }

  abstract void onHeaders(int streamId, Http2Headers headers, boolean endOfStream)
      throws Http2Exception;

  abstract void onData(int streamId, ByteBuf data, boolean endOfStream) throws Http2Exception;

  /** Called after either end has reset {@code stream}. */
  void onReset(S stream, long errorCode) {}

  void onPingAck() {}

  /** Writes the frames with which each end begins. */
  final void writeInitialFrames(Http2Settings settings) {
    writer.writeSettings(settings.maxHeaderListSize(HttpLimits.MAX_HEADER_BYTES));
    writer.writeWindowUpdate(CONNECTION_STREAM_ID, RECEIVE_WINDOW_INCREMENT);
    batcher.enablePacing(isServer, writer::writeInterval);
  }

  void applySettings(Http2Settings settings) throws Http2Exception {
    if (settings.initialWindowSize() != null) {
      streams.setInitialWindow(settings.initialWindowSize());
    }
    if (settings.headerTableSize() != null) {
      writer.limitHeaderTable(settings.headerTableSize());
    }
  }

  void handleStreamError(Http2Exception.StreamException exception) {
    writer.writeReset(exception.streamId(), exception.error());
    closeAfterReset(exception.streamId(), exception.error().code());
  }

  void closeConnection(Http2Error error) {
    Sockets.close(channel);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unusedOutput) {
    if (!channel.isOpen()) {
      input.skipBytes(input.readableBytes());
      return;
    }
    try {
      readFrames(context, input);
    } catch (Http2Exception.StreamException exception) {
      handleStreamError(exception);
    } catch (Http2Exception exception) {
      closeConnection(exception.error());
    }
    streams.resumeBlockedStreams();
  }

  /** Consumes as much of {@code input} as it can. */
  void readFrames(ChannelHandlerContext context, ByteBuf input) throws Http2Exception {
    reader.readFrame(context, input, listener);
  }

  /** Accounts for the payload of a DATA frame in the connection's receive window. */
  final void consumeWindow(int byteCount) {
    consumedByteCount += byteCount;
    if (consumedByteCount >= RECEIVE_WINDOW_INCREMENT / 2) {
      writer.writeWindowUpdate(CONNECTION_STREAM_ID, consumedByteCount);
      consumedByteCount = 0;
    }
  }

  final boolean hasRemoteSettings() {
    return hasRemoteSettings;
  }

  /** Does not request more input, as the superclass would, so that turning auto-read off holds. */
  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  protected final void handlerRemoved0(ChannelHandlerContext context) {
    reader.close();
  }

  private static DefaultHttp2HeadersDecoder limitHeaders(DefaultHttp2HeadersDecoder decoder) {
    try {
      decoder.maxHeaderListSize(HttpLimits.MAX_HEADER_BYTES, HttpLimits.MAX_HEADER_BLOCK_BYTES);
    } catch (Http2Exception exception) {
      throw new IllegalStateException(
          "MAX_HEADER_BLOCK_BYTES is below MAX_HEADER_BYTES", exception);
    }
    return decoder;
  }

  /** Called after either end has reset the stream {@code streamId}, which may be closed already. */
  void closeAfterReset(int streamId, long errorCode) {
    S stream = streams.close(streamId);
    if (stream != null) {
      onReset(stream, errorCode);
    }
  }

  private void requireOpenedBefore(int streamId) throws Http2Exception {
    if (streamId > streams.getLastStreamId()) {
      throw connectionError(PROTOCOL_ERROR, "stream %d has not been opened", streamId);
    }
  }

  private final class FrameListener extends Http2FrameAdapter {
    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int streamId,
        Http2Headers headers,
        int padding,
        boolean endOfStream)
        throws Http2Exception {
      if (!hasRemoteSettings) {
        throw connectionError(PROTOCOL_ERROR, "SETTINGS must precede stream %d", streamId);
      }
      onHeaders(streamId, headers, endOfStream);
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int streamId,
        Http2Headers headers,
        int streamDependency,
        short weight,
        boolean exclusive,
        int padding,
        boolean endOfStream)
        throws Http2Exception {
      onHeadersRead(context, streamId, headers, padding, endOfStream);
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream)
        throws Http2Exception {
      requireOpenedBefore(streamId);
      int byteCount = data.readableBytes() + padding;
      consumeWindow(byteCount);
      onData(streamId, data, endOfStream);
      if (!endOfStream && byteCount > 0) {
        writer.writeWindowUpdate(streamId, byteCount);
      }
      return byteCount;
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode)
        throws Http2Exception {
      requireOpenedBefore(streamId);
      closeAfterReset(streamId, errorCode);
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int increment)
        throws Http2Exception {
      requireOpenedBefore(streamId);
      streams.widenWindow(streamId, increment);
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
        throws Http2Exception {
      hasRemoteSettings = true;
      applySettings(settings);
      writer.writeSettingsAck();
    }

    @Override
    public void onPingRead(ChannelHandlerContext context, long payload) {
      writer.writePingAck(payload);
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext context, long payload) {
      onPingAck();
    }

    @Override
    public void onUnknownFrame(
        ChannelHandlerContext context, byte type, int streamId, Http2Flags flags, ByteBuf payload) {
      if (type == Http2FrameWriter.WRITE_INTERVAL_TYPE && payload.readableBytes() == Long.BYTES) {
        batcher.adoptInterval(payload.readLong());
      }
    }

    @Override
    public void onPushPromiseRead(
        ChannelHandlerContext context,
        int streamId,
        int promisedStreamId,
        Http2Headers headers,
        int padding)
        throws Http2Exception {
      throw connectionError(PROTOCOL_ERROR, "push is disabled, got it on stream %d", streamId);
    }
  }
}
