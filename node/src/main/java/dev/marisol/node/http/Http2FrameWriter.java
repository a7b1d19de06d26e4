package dev.marisol.node.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import dev.marisol.runtime.netty.WriteBatcher;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends HTTP/2 frames to a connection's output batch, with no buffer or promise per frame. */
final class Http2FrameWriter {
  /**
   * An extension frame with the sender's interval between writes, in nanoseconds. Other
   * implementations ignore it (RFC 9113, section 5.5).
   */
  static final byte WRITE_INTERVAL_TYPE = (byte) 0xf7;

  private static final AsciiString PATH = Http2Headers.PseudoHeaderName.PATH.value();

  /** A literal field that is not indexed, named by the static table's entry 28. */
  static final int CONTENT_LENGTH_PREFIX = 0x0f0d;

  private static final int MAX_CACHED_BLOCKS = 8;

  /** Of the length of a body that fits one frame. */
  private static final int MAX_LENGTH_DIGITS = 5;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private final WriteBatcher batcher;

  /** Blocks that only refer to table entries, and so stay valid until the table changes. */
  private final List<CachedBlock> cachedBlocks = new ArrayList<>();

  /** The header block of all responses with one status and the same headers. */
  private static final class CachedBlock {
    final Response example;
    final byte[] bytes;

    /**
     * A HEADERS frame with this block and the name of {@code Content-Length}, and room for that
     * value and for the header of a DATA frame.
     */
    final byte[] prefix;

    /** The body for which the first {@link #prefixLength} bytes lack only the stream ids. */
    int bodyLength = -1;

    int prefixLength;

    CachedBlock(Response example, byte[] bytes) {
      this.example = example;
      this.bytes = bytes;
      int nameBytes = Short.BYTES + 1;
      prefix = new byte[2 * FRAME_HEADER_LENGTH + bytes.length + nameBytes + MAX_LENGTH_DIGITS];
      ByteBuffer.wrap(prefix)
          .position(FRAME_HEADER_LENGTH)
          .put(bytes)
          .putShort((short) CONTENT_LENGTH_PREFIX);
    }

    void setBodyLength(int length) {
      int digitCount = Digits.countDigits(length);
      int digitsStart = prefix.length - FRAME_HEADER_LENGTH - MAX_LENGTH_DIGITS;
      int dataStart = digitsStart + digitCount;
      prefix[digitsStart - 1] = (byte) digitCount;
      Digits.writeDigits(prefix, digitsStart, digitCount, length);
      setFrameHeader(
          0, dataStart - FRAME_HEADER_LENGTH, Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS);
      setFrameHeader(dataStart, length, Http2FrameTypes.DATA, Http2Flags.END_STREAM);
      bodyLength = length;
      prefixLength = dataStart + FRAME_HEADER_LENGTH;
    }

    private void setFrameHeader(int start, int payloadLength, byte type, int flags) {
      INTS.set(prefix, start, payloadLength << Byte.SIZE | type);
      prefix[start + Integer.BYTES] = (byte) flags;
    }
  }

  /** Values that rarely repeat would only evict the others from the dynamic table. */
  private final DefaultHttp2HeadersEncoder headersEncoder =
      new DefaultHttp2HeadersEncoder((name, value) -> PATH.contentEquals(name), true);

  Http2FrameWriter(WriteBatcher batcher) {
    this.batcher = batcher;
  }

  /** Applies the remote end's {@code SETTINGS_HEADER_TABLE_SIZE}, up to the default size. */
  void limitHeaderTable(long maxBytes) throws Http2Exception {
    clearCaches();
    headersEncoder.maxHeaderTableSize(Math.min(maxBytes, Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE));
  }

  void writeClientPreface() {
    batcher.getBuffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
  }

  /** Writes one HEADERS frame. The rider API's header blocks are far below the frame size limit. */
  void writeHeaders(int streamId, Http2Headers headers, boolean endOfStream) {
    ByteBuf output = beginHeaders(streamId, endOfStream);
    int start = output.writerIndex();
    encodeHeaders(streamId, headers, output);
    endHeaders(output, start);
  }

  /** Writes the HEADERS frame of {@code response}, with its {@code Content-Length}. */
  void writeResponseHeaders(int streamId, Response response, boolean endOfStream) {
    ByteBuf output = beginHeaders(streamId, endOfStream);
    int start = output.writerIndex();
    CachedBlock cached = findCachedBlock(response);
    if (cached != null) {
      output.writeBytes(cached.bytes);
    } else if (encodeHeaders(streamId, createHeaders(response), output)) {
      if (cachedBlocks.size() == MAX_CACHED_BLOCKS) {
        clearCaches();
      }
      byte[] bytes = ByteBufUtil.getBytes(output, start, output.writerIndex() - start);
      cachedBlocks.add(new CachedBlock(response, bytes));
    }
    String length = Integer.toString(response.body().length);
    output.writeShort(CONTENT_LENGTH_PREFIX).writeByte(length.length());
    ByteBufUtil.writeAscii(output, length);
    endHeaders(output, start);
  }

  /** Writes all frames of {@code response}, whose body must fit one frame and not be empty. */
  void writeWholeResponse(int streamId, Response response) {
    byte[] body = response.body();
    CachedBlock cached = findCachedBlock(response);
    if (cached == null) {
      writeResponseHeaders(streamId, response, false);
      writeData(streamId, body, 0, body.length);
      return;
    }
    if (cached.bodyLength != body.length) {
      cached.setBodyLength(body.length);
    }
    INTS.set(cached.prefix, FRAME_HEADER_LENGTH - Integer.BYTES, streamId);
    INTS.set(cached.prefix, cached.prefixLength - Integer.BYTES, streamId);
    batcher.getBuffer().writeBytes(cached.prefix, 0, cached.prefixLength).writeBytes(body);
  }

  /** Writes {@code length} bytes of {@code body}, and ends the stream with the last of them. */
  void writeData(int streamId, byte[] body, int offset, int length) {
    int flags = offset + length == body.length ? Http2Flags.END_STREAM : 0;
    beginFrame(length, Http2FrameTypes.DATA, flags, streamId).writeBytes(body, offset, length);
  }

  /**
   * Removes the DATA frames of {@code streamIds} from {@code batch}, which must hold only whole
   * frames.
   *
   * @return the length of the removed payloads
   */
  static int removeDataFrames(ByteBuf batch, IntSet streamIds) {
    ByteBuf frames = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(batch));
    batch.clear();
    int removedByteCount = 0;
    while (frames.isReadable()) {
      int length = frames.getUnsignedMedium(frames.readerIndex());
      ByteBuf frame = frames.readSlice(FRAME_HEADER_LENGTH + length);
      if ((byte) frame.getInt(0) == Http2FrameTypes.DATA
          && streamIds.contains(frame.getInt(FRAME_HEADER_LENGTH - Integer.BYTES))) {
        removedByteCount += length;
      } else {
        batch.writeBytes(frame);
      }
    }
    return removedByteCount;
  }

  void writeReset(int streamId, Http2Error error) {
    beginFrame(Integer.BYTES, Http2FrameTypes.RST_STREAM, 0, streamId).writeInt((int) error.code());
  }

  void writeInterval(long intervalNanos) {
    beginFrame(Long.BYTES, WRITE_INTERVAL_TYPE, 0, 0).writeLong(intervalNanos);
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

  void writePing() {
    beginFrame(Long.BYTES, Http2FrameTypes.PING, 0, 0).writeLong(0);
  }

  void writePingAck(long payload) {
    beginFrame(Long.BYTES, Http2FrameTypes.PING, Http2Flags.ACK, 0).writeLong(payload);
  }

  void writeGoAway(int lastStreamId, Http2Error error) {
    beginFrame(2 * Integer.BYTES, Http2FrameTypes.GO_AWAY, 0, 0)
        .writeInt(lastStreamId)
        .writeInt((int) error.code());
  }

  private void clearCaches() {
    cachedBlocks.clear();
  }

  private @Nullable CachedBlock findCachedBlock(Response response) {
    for (CachedBlock block : cachedBlocks) {
      if (block.example.hasSameHead(response)) {
        return block;
      }
    }
    return null;
  }

  /** Returns whether every field was a one-byte index, whose high bit is set. */
  private boolean encodeHeaders(int streamId, Http2Headers headers, ByteBuf output) {
    int start = output.writerIndex();
    try {
      headersEncoder.encodeHeaders(streamId, headers, output);
    } catch (Http2Exception exception) {
      throw new IllegalArgumentException("cannot encode the headers " + headers, exception);
    }
    boolean isIndexed =
        output.forEachByte(start, output.writerIndex() - start, value -> value < 0) < 0;
    if (!isIndexed) {
      clearCaches();
    }
    return isIndexed;
  }

  private static Http2Headers createHeaders(Response response) {
    Http2Headers headers = new DefaultHttp2Headers().status(response.status().codeAsText());
    response.headers().forEach(headers::add);
    return headers;
  }

  private ByteBuf beginHeaders(int streamId, boolean endOfStream) {
    int flags = Http2Flags.END_HEADERS | (endOfStream ? Http2Flags.END_STREAM : 0);
    return beginFrame(0, Http2FrameTypes.HEADERS, flags, streamId);
  }

  private static void endHeaders(ByteBuf output, int start) {
    output.setMedium(start - FRAME_HEADER_LENGTH, output.writerIndex() - start);
  }

  private ByteBuf beginFrame(int payloadLength, byte type, int flags, int streamId) {
    return batcher
        .getBuffer()
        .writeInt(payloadLength << Byte.SIZE | Byte.toUnsignedInt(type))
        .writeByte(flags)
        .writeInt(streamId);
  }
}
