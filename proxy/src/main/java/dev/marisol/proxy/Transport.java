package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;

/** Netty's epoll transport on Linux, and its NIO transport elsewhere. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel.
final class Transport {
  /** Linux's number for the state of a socket whose FIN has been acknowledged. */
  private static final int TCP_FIN_WAIT2 = 5;

  private Transport() {}

  static EventLoopGroup createGroup(int loopCount) {
    return new MultiThreadIoEventLoopGroup(
        loopCount,
        new DefaultThreadFactory("proxy"),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  static ChannelFactory<ServerChannel> getServerFactory() {
    return Epoll.isAvailable() ? EpollServerSocketChannel::new : NioServerSocketChannel::new;
  }

  static ChannelFactory<Channel> getClientFactory() {
    return Epoll.isAvailable() ? EpollSocketChannel::new : NioSocketChannel::new;
  }

  /** Ends the output of {@code channel}, over TLS after a close_notify. */
  static ChannelFuture shutDownOutput(Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    ChannelPromise result = channel.newPromise();
    (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
        .addListener(written -> ((DuplexChannel) channel).shutdownOutput(result));
    return result;
  }

  /** Returns whether the peer has acknowledged the end of the output. NIO knows only of the end. */
  static boolean isOutputDelivered(DuplexChannel channel) {
    return (channel instanceof EpollSocketChannel socket && socket.isActive())
        ? socket.tcpInfo().state() == TCP_FIN_WAIT2
        : channel.isOutputShutdown();
  }

  /** Returns whether {@code channel} holds bytes that its socket has not taken, or has failed. */
  static boolean hasUnsentBytes(Channel channel) {
    return channel.bytesBeforeUnwritable() <= channel.config().getWriteBufferHighWaterMark();
  }

  /**
   * Returns whether the kernel has sent data on {@code channel} in the last {@code periodNanos}.
   * Its send buffer holds megabytes, so a slow peer can read for minutes without causing an event.
   * NIO cannot tell, and returns false.
   */
  static boolean hasSentWithin(Channel channel, long periodNanos) {
    return channel instanceof EpollSocketChannel socket
        && socket.isActive()
        && MILLISECONDS.toNanos(socket.tcpInfo().lastDataSent()) < periodNanos;
  }
}
