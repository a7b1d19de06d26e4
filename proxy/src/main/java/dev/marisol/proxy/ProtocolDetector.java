package dev.marisol.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.util.List;

/**
 * Installs HTTP/2 on a client connection that begins with its preface, and otherwise HTTP/1.1. A
 * client that negotiates HTTP/2 over TLS sends that preface too.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel or stream.
final class ProtocolDetector extends ByteToMessageDecoder {
  private static final ByteBuf PREFACE = Http2CodecUtil.connectionPrefaceBuf();

  private final ProxyLoop loop;
  private final LoopMember member;

  ProtocolDetector(Channel channel, ProxyLoop loop) {
    this.loop = loop;
    long startNanos = loop.getCoarseNanos();
    member =
        LoopMember.of(
            nowNanos -> {
              if (nowNanos - startNanos >= loop.getClientIdleNanos()) {
                channel.close();
              }
            });
    loop.addMember(member);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    int length = Math.min(input.readableBytes(), PREFACE.readableBytes());
    if (!ByteBufUtil.equals(PREFACE, 0, input, input.readerIndex(), length)) {
      Http1ClientConnection.install(context.channel(), loop);
    } else if (length == PREFACE.readableBytes()) {
      Http2ClientConnection.install(context.channel(), loop);
    } else {
      return;
    }
    context.pipeline().remove(this);
  }

  @Override
  protected void decodeLast(ChannelHandlerContext context, ByteBuf input, List<Object> output) {}

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    loop.removeMember(member);
  }
}
