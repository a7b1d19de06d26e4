package dev.marisol.node.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import dev.marisol.runtime.netty.WriteBatcher;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;

/** Appends HTTP/2 frames to a connection's output batch, with no buffer or promise per frame. */
final class Http2FrameWriter {
  private static final AsciiString PATH = Http2Headers.PseudoHeaderName.PATH.value();

  private final WriteBatcher batcher;

  /** Values that rarely repeat would only evict the others from the dynamic table. */
  private final DefaultHttp2HeadersEncoder headersEncoder =
      new DefaultHttp2HeadersEncoder(
          (name, value) ->
              PATH.contentEquals(name) || HttpHeaderNames.CONTENT_LENGTH.contentEquals(name),
          true);

  Http2FrameWriter(WriteBatcher batcher) {
    this.batcher = batcher;
  }

  /** Applies the remote end's {@code SETTINGS_HEADER_TABLE_SIZE}, up to the default size. */
  void limitHeaderTable(long maxBytes) throws Http2Exception {
    headersEncoder.maxHeaderTableSize(Math.min(maxBytes, Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE));
  }

  void writeClientPreface() {
    batcher.getBuffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
  }

  /** Writes one HEADERS frame. The rider API's header blocks are far below the frame size limit. */
  void writeHeaders(int streamId, Http2Headers headers, boolean endOfStream) {
    int flags = Http2Flags.END_HEADERS | (endOfStream ? Http2Flags.END_STREAM : 0);
    ByteBuf output = beginFrame(0, Http2FrameTypes.HEADERS, flags, streamId);
    int start = output.writerIndex();
    try {
      headersEncoder.encodeHeaders(streamId, headers, output);
    } catch (Http2Exception exception) {
      throw new IllegalArgumentException("cannot encode the headers " + headers, exception);
    }
    output.setMedium(start - FRAME_HEADER_LENGTH, output.writerIndex() - start);
  }

  /** Writes {@code length} bytes of {@code body}, and ends the stream with the last of them. */
  void writeData(int streamId, byte[] body, int offset, int length) {
    int flags = offset + length == body.length ? Http2Flags.END_STREAM : 0;
    beginFrame(length, Http2FrameTypes.DATA, flags, streamId).writeBytes(body, offset, length);
  }

  void writeReset(int streamId, Http2Error error) {
    beginFrame(Integer.BYTES, Http2FrameTypes.RST_STREAM, 0, streamId).writeInt((int) error.code());
  }

  void writeWindowUpdate(int streamId, int increment) {
    beginFrame(Integer.BYTES, Http2FrameTypes.WINDOW_UPDATE, 0, streamId).writeInt(increment);
  }

  void writeSettings(Http2Settings settings) {
    int length = settings.size() * Http2CodecUtil.SETTING_ENTRY_LENGTH;
    ByteBuf output = beginFrame(length, Http2FrameTypes.SETTINGS, 0, 0);
    settings.forEach((key, value) -> output.writeChar(key).writeInt(value.intValue()));
  }

  void writeSettingsAck() {
    beginFrame(0, Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0);
  }

  void writePingAck(long payload) {
    beginFrame(Long.BYTES, Http2FrameTypes.PING, Http2Flags.ACK, 0).writeLong(payload);
  }

  void writeGoAway(int lastStreamId, Http2Error error) {
    beginFrame(2 * Integer.BYTES, Http2FrameTypes.GO_AWAY, 0, 0)
        .writeInt(lastStreamId)
        .writeInt((int) error.code());
  }

  private ByteBuf beginFrame(int payloadLength, byte type, int flags, int streamId) {
    return batcher
        .getBuffer()
        .writeInt(payloadLength << Byte.SIZE | type)
        .writeByte(flags)
        .writeInt(streamId);
  }
}
