package dev.marisol.node.http;

import dev.marisol.runtime.netty.PartialInput;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.util.AsciiString;
import java.util.List;

/**
 * Netty's decoder, except that it emits a {@link Request} for what {@link PlainGetParser} accepts,
 * and {@link Signal#HTTP2_PREFACE} for a connection that begins as HTTP/2.
 */
final class Http1RequestDecoder extends HttpRequestDecoder {
  private static final ByteBuf PREFACE = Http2CodecUtil.connectionPrefaceBuf();
  private static final HttpDecoderConfig CONFIG =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(HttpLimits.MAX_REQUEST_LINE_BYTES)
          .setMaxHeaderSize(HttpLimits.MAX_HEADER_BYTES);

  /** The size of a decoded header's objects without their contents. */
  private static final int HEADER_OVERHEAD_BYTES = 160;

  enum Signal {
    /** The receiver must replace this decoder, which has left the preface unread. */
    HTTP2_PREFACE
  }

  private final PlainGetParser parser;
  private boolean mayBePreface;
  private boolean isBetweenRequests = true;

  /** The memory of the decoded part of an incomplete request. */
  private long decodedBytes;

  /** {@code mayBePreface} is whether the connection has had no request yet. */
  Http1RequestDecoder(PlainGetParser parser, boolean mayBePreface) {
    super(CONFIG);
    this.mayBePreface = mayBePreface;
    this.parser = parser;
  }

  /** Returns the memory that an incomplete request holds. */
  long countBufferedBytes() {
    return decodedBytes + PartialInput.countHeldBytes(internalBuffer());
  }

  /** Returns whether the next byte of the connection begins a request. */
  boolean isIdle() {
    return isBetweenRequests && !hasUndecodedInput();
  }

  boolean hasUndecodedInput() {
    return actualReadableBytes() > 0;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    super.channelRead(context, message);
    PartialInput.trimBuffer(internalBuffer());
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    decodedBytes += HEADER_OVERHEAD_BYTES;
    return super.splitHeaderName(line, start, length);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    if (mayBePreface) {
      int length = Math.min(input.readableBytes(), PREFACE.readableBytes());
      if (ByteBufUtil.equals(PREFACE, 0, input, input.readerIndex(), length)) {
        if (length == PREFACE.readableBytes()) {
          context.fireChannelRead(Signal.HTTP2_PREFACE);
        }
        return;
      }
      mayBePreface = false;
    }
    Request request = isBetweenRequests ? parser.tryParseRequest(input) : null;
    if (request != null) {
      output.add(request);
      return;
    }
    int startIndex = input.readerIndex();
    super.decode(context, input, output);
    isBetweenRequests =
        !output.isEmpty()
            && output.get(output.size() - 1) instanceof LastHttpContent last
            && last.decoderResult().isSuccess();
    decodedBytes = isBetweenRequests ? 0 : decodedBytes + input.readerIndex() - startIndex;
  }
}
