package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;

/** Netty's epoll transport on Linux, and its NIO transport elsewhere. */
final class Transport {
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
