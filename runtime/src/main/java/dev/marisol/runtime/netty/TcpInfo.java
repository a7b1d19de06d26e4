package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.marisol.runtime.TcpStatistics;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads Linux's {@code struct tcp_info} itself, since Netty's copy lacks the newer fields. */
final class TcpInfo {
  // Offsets in bytes, from linux/tcp.h. The kernel only appends fields, and leaves unknown ones 0.
  private static final int UNACKED = 24;
  private static final int RTT = 68;
  private static final int TOTAL_RETRANS = 100;
  private static final int MIN_RTT = 148;
  private static final int DSACK_DUPS = 216;

  private static final ChannelOption<ByteBuffer> TCP_INFO =
      new RawUnixChannelOption(
          "RAW_TCP_INFO", /* level= */ 6, /* optname= */ 11, DSACK_DUPS + Integer.BYTES);

  private TcpInfo() {}

  /** Costs a system call. Without epoll, returns NONE. */
  static TcpStatistics readStatistics(Channel channel) {
    return channel instanceof EpollSocketChannel && channel.isActive()
        ? parseStatistics(channel.config().getOption(TCP_INFO))
        : TcpStatistics.NONE;
  }

  static TcpStatistics parseStatistics(ByteBuffer info) {
    info.clear().order(ByteOrder.nativeOrder());
    return new TcpStatistics(
        getUnsigned(info, TOTAL_RETRANS) - getUnsigned(info, DSACK_DUPS),
        MICROSECONDS.toNanos(Math.max(0, getUnsigned(info, RTT) - getUnsigned(info, MIN_RTT))),
        getUnsigned(info, UNACKED));
  }

  private static long getUnsigned(ByteBuffer info, int offset) {
    return Integer.toUnsignedLong(info.getInt(offset));
  }
}
