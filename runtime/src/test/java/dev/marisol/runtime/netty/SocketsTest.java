package dev.marisol.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
@EnabledOnOs(OS.LINUX)
class SocketsTest {
  @AutoClose
  private final NettyEventLoop loop = NettyEventLoop.start("test", PollSchedule.IMMEDIATE);

  @Test
  void resetsAConnectionInBackoffOnlyOnceItsRemoteEndSendsAgain() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var channel =
          (EpollSocketChannel)
              loop.callAndWait(
                  () ->
                      Sockets.connect(
                          loop, listener.getLocalSocketAddress(), opened -> {}, cause -> {}));
      try (Socket paused = listener.accept()) {
        // The kernel drops segments that fit the advertised window but not the smaller buffer.
        paused.setReceiveBufferSize(1);
        for (int index = 0; index < 1000 && channel.tcpInfo().backoff() < 3; index++) {
          var unused = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[4096]));
          Thread.sleep(10);
        }
        assumeThat(channel.tcpInfo().unacked()).as("dropped segments").isPositive();

        loop.runAndWait(() -> Sockets.closeIfStalled(channel));
        assertThat(channel.isOpen()).isTrue();

        for (int index = 0; index < 20 && channel.isOpen(); index++) {
          paused.getOutputStream().write(0);
          Thread.sleep(20);
          loop.runAndWait(() -> Sockets.closeIfStalled(channel));
        }
        assertThat(channel.isOpen()).isFalse();
      }
    }
  }
}
