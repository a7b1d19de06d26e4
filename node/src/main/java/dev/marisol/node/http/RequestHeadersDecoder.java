package dev.marisol.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.EmptyHttp2Headers;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;

/**
 * Makes Netty's frame reader decode into {@link #headers}. The superclass only holds the limits.
 */
final class RequestHeadersDecoder extends DefaultHttp2HeadersDecoder {
  final HpackDecoder hpack = new HpackDecoder();
  final RequestHeaders headers = new RequestHeaders();

  @Override
  public Http2Headers decodeHeaders(int streamId, ByteBuf block) throws Http2Exception {
    hpack.decodeBlock(block, block.readerIndex(), block.readableBytes(), headers);
    block.skipBytes(block.readableBytes());
    return EmptyHttp2Headers.INSTANCE;
  }
}
