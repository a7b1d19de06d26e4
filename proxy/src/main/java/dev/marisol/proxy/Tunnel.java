package dev.marisol.proxy;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.HttpObjectDecoder;
import io.netty.handler.codec.http.HttpObjectEncoder;
import io.netty.util.ReferenceCountUtil;
import java.util.List;

/**
 * Relays one direction of an upgraded connection, with backpressure. The end of its input becomes a
 * half-close of the target: after a full close, the target's next frame would cause a reset, which
 * discards the bytes that the kernel still holds.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel or stream.
final class Tunnel extends ChannelInboundHandlerAdapter {
  private final DuplexChannel source;
  private final DuplexChannel target;
  private final ProxyLoop loop;
  private long progressNanos;
  private boolean hasInputEnded;

  private Tunnel(Channel source, Channel target, ProxyLoop loop) {
    this.source = (DuplexChannel) source;
    this.target = (DuplexChannel) target;
    this.loop = loop;
    progressNanos = loop.getCoarseNanos();
  }

  /** Replaces the HTTP handlers of both channels, which must be on {@code loop}. */
  static void joinChannels(Channel client, Channel upstream, ProxyLoop loop) {
    Tunnel toUpstream = new Tunnel(client, upstream, loop);
    Tunnel toClient = new Tunnel(upstream, client, loop);
    client.pipeline().replace(Http1ClientConnection.class, null, toUpstream);
    upstream.pipeline().replace(Http1UpstreamConnection.class, null, toClient);
    upstream.config().setAutoClose(true).setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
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
        && !Transport.hasSentWithin(target, loop.idleTimeoutNanos);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!target.isActive()) {
      ReferenceCountUtil.release(message);
      if (Transport.isOutputDelivered(source)) {
        source.close(); // A peer that only writes learns of the end from a reset.
      }
      return;
    }
    progressNanos = loop.getCoarseNanos();
    target.write(message, target.voidPromise());
    if (target.isActive() && !target.isWritable()) {
      source.config().setAutoRead(false);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    target.flush();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (source.isWritable()) {
      target.config().setAutoRead(true);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      endInput();
      closeIfShutDown(source);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    target.config().setAutoRead(true); // Its input is discarded from now on.
    endInput();
  }

  private void endInput() {
    if (!hasInputEnded) {
      hasInputEnded = true;
      target.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(written -> shutDownTarget());
    }
  }

  private void shutDownTarget() {
    Transport.shutDownOutput(target).addListener(closed -> closeIfShutDown(target));
  }

  private static void closeIfShutDown(DuplexChannel channel) {
    if (channel.isShutdown()) {
      channel.close();
    }
  }
}
