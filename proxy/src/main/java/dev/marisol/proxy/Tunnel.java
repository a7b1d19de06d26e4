package dev.marisol.proxy;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpObjectDecoder;
import io.netty.handler.codec.http.HttpObjectEncoder;
import java.util.List;

/**
 * Relays the bytes of an upgraded connection to its peer, with backpressure, until either closes or
 * no byte has moved for the idle timeout.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel or stream.
final class Tunnel extends ChannelInboundHandlerAdapter {
  private final Channel peer;

  private final ProxyLoop loop;
  private long progressNanos;

  private Tunnel(Channel peer, ProxyLoop loop) {
    this.peer = peer;
    this.loop = loop;
    progressNanos = loop.getCoarseNanos();
  }

  /** Replaces the HTTP handlers of both channels, which must be on the same event loop. */
  static void joinChannels(Channel client, Channel upstream, ProxyLoop loop) {
    Tunnel toUpstream = new Tunnel(upstream, loop);
    Tunnel toClient = new Tunnel(client, loop);
    client.pipeline().replace(Http1ClientConnection.class, null, toUpstream);
    upstream.pipeline().replace(Http1UpstreamConnection.class, null, toClient);
    upstream.config().setAutoClose(true);
    List<Channel> channels = List.of(client, upstream);
    channels.forEach(channel -> channel.pipeline().remove(HttpObjectEncoder.class));
    // A decoder passes on its remaining bytes when it is removed, so the encoders go first.
    channels.forEach(channel -> channel.pipeline().remove(HttpObjectDecoder.class));
    LoopMember member =
        LoopMember.of(
            nowNanos -> {
              if (toUpstream.isIdle(nowNanos) && toClient.isIdle(nowNanos)) {
                channels.forEach(Channel::close);
              }
            });
    loop.addMember(member);
    client
        .closeFuture()
        .addListener(
            first -> upstream.closeFuture().addListener(second -> loop.removeMember(member)));
  }

  private boolean isIdle(long nowNanos) {
    return nowNanos - progressNanos >= loop.idleTimeoutNanos + ProxyLoop.SWEEP_PERIOD_NANOS
        && !Transport.hasSentWithin(peer, loop.idleTimeoutNanos);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    progressNanos = loop.getCoarseNanos();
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
