package dev.marisol.runtime.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /**
   * Both old connections are readable in one poll. The first read closes the other, whose file
   * descriptor one of the new sockets takes, and so gets its event before it has connected.
   */
  @Test
  void connectsASocketThatGetsTheEventOfAClosedOne() throws Exception {
    int newCount = 16;
    try (ServerSocket listener = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
      BlockingQueue<String> outcomes = new LinkedBlockingQueue<>();
      List<Channel> oldChannels = new ArrayList<>();
      Runnable replaceChannels =
          () -> {
            oldChannels.forEach(Sockets::close);
            for (int index = 0; index < newCount; index++) {
              connectTo(listener, outcomes, () -> {});
            }
          };
      loop.runAndWait(() -> oldChannels.add(connectTo(listener, outcomes, replaceChannels)));
      loop.runAndWait(() -> oldChannels.add(connectTo(listener, outcomes, replaceChannels)));
      try (Socket first = listener.accept();
          Socket second = listener.accept()) {
        assertThat(List.of(outcomes.take(), outcomes.take())).containsOnly("connected");

        loop.runAndWait(
            () ->
                assertThatNoException()
                    .isThrownBy(
                        () -> {
                          first.getOutputStream().write(0);
                          second.getOutputStream().write(0);
                        }));

        for (int index = 0; index < newCount; index++) {
          assertThat(outcomes.take()).isEqualTo("connected");
        }
      }
    }
  }

  private Channel connectTo(ServerSocket listener, Queue<String> outcomes, Runnable onRead) {
    return Sockets.connect(
        loop,
        listener.getLocalSocketAddress(),
        channel ->
            channel
                .pipeline()
                .addLast(
                    new SimpleChannelInboundHandler<>() {
                      @Override
                      public void channelActive(ChannelHandlerContext context) {
                        outcomes.add("connected");
                      }

                      @Override
                      protected void channelRead0(ChannelHandlerContext context, Object bytes) {
                        onRead.run();
                      }

                      @Override
                      public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                        Sockets.closeOnException(loop, channel, cause);
                        if (!channel.isOpen()) {
                          outcomes.add(cause.toString());
                        }
                      }
                    }),
        cause -> {});
  }

  /** The C library translates its error messages where its German catalog is installed. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void classifiesConnectFailuresInAnyLanguage(boolean usesEpoll) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dio.netty.transport.noNative=" + !usesEpoll,
                "-cp",
                System.getProperty("java.class.path"),
                FailedConnectMain.class.getName())
            .redirectErrorStream(true);
    builder.environment().putAll(Map.of("LC_ALL", "C.UTF-8", "LANGUAGE", "de"));
    String output = new String(builder.start().getInputStream().readAllBytes(), UTF_8);

    assertThat(output).contains("closed port: REFUSED", "unassigned address: NO_LOCAL_SOCKET");
  }

  /** Prints why two attempts to reach a bound port that does not listen fail. */
  static final class FailedConnectMain {
    private FailedConnectMain() {}

    public static void main(String[] arguments) throws Exception {
      try (NettyEventLoop loop = NettyEventLoop.start("test", PollSchedule.IMMEDIATE);
          Socket server = new Socket()) {
        server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        System.out.println("closed port: " + connectFrom(loop, "127.0.0.1", server));
        System.out.println("unassigned address: " + connectFrom(loop, "192.0.2.1", server));
      }
    }

    private static Sockets.CloseCause connectFrom(
        NettyEventLoop loop, String localHost, Socket server) throws Exception {
      CompletableFuture<Sockets.CloseCause> cause = new CompletableFuture<>();
      loop.runAndWait(
          () ->
              Sockets.connect(
                  loop,
                  server.getLocalSocketAddress(),
                  new InetSocketAddress(localHost, 0),
                  opened -> {},
                  cause::complete));
      return cause.get(20, SECONDS);
    }
  }
}
