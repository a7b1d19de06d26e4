package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/**
 * What the kernel knows about the input of a TCP socket.
 *
 * @param ageNanos the time since the newest byte arrived, to within one tick of the kernel's clock
 * @param isRemoteClosed whether the remote end has closed its end after that byte
 */
public record InputState(long ageNanos, boolean isRemoteClosed) {
  /** The state of input that has just arrived. */
  public static final InputState FRESH = new InputState(0, false);

  private static final int TCP_ESTABLISHED = 1;

  /** Reads {@code TCP_INFO}, at the cost of a system call. Without epoll, returns FRESH. */
  public static InputState readFrom(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket)) {
      return FRESH;
    }
    EpollTcpInfo info = socket.tcpInfo();
    return new InputState(
        MILLISECONDS.toNanos(info.lastDataRecv()), info.state() != TCP_ESTABLISHED);
  }
}
