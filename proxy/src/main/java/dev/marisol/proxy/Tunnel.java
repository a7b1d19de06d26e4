package dev.marisol.proxy;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpObjectDecoder;
import io.netty.handler.codec.http.HttpObjectEncoder;
import java.util.List;

/** Relays the bytes of an upgraded connection to its peer, with backpressure. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel or stream.
final class Tunnel extends ChannelInboundHandlerAdapter {
  private final Channel peer;

  private Tunnel(Channel peer) {
    this.peer = peer;
  }

  /** Replaces the HTTP handlers of both channels, which must be on the same event loop. */
  static void joinChannels(Channel client, Channel upstream) {
    client.pipeline().replace(Http1ClientConnection.class, null, new Tunnel(upstream));
    upstream.pipeline().replace(Http1UpstreamConnection.class, null, new Tunnel(client));
    upstream.config().setAutoClose(true);
    List<Channel> channels = List.of(client, upstream);
    channels.forEach(channel -> channel.pipeline().remove(HttpObjectEncoder.class));
    // A decoder passes on its remaining bytes when it is removed, so the encoders go first.
    channels.forEach(channel -> channel.pipeline().remove(HttpObjectDecoder.class));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    peer.write(message, peer.voidPromise());
    if (!peer.isWritable()) {
      context.channel().config().setAutoRead(false);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    peer.flush();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      peer.config().setAutoRead(true);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    peer.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }
}
