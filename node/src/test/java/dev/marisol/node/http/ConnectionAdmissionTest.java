package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.marisol.runtime.netty.Sockets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junitpioneer.jupiter.ExpectedToFail;

/** On real sockets, since the kernel does the refusing. */
@Timeout(60)
class ConnectionAdmissionTest {
  private static final int QUEUED_COUNT = 8 * Sockets.MAX_ACCEPTS_PER_POLL;
  private static final long STALL_MILLIS = 300;

  private final TestGateway gateway = new TestGateway();
  private volatile long serviceMillis;
  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    gateway.close();
  }

  @Test
  void resetsQueueWhoseWaitsGrowAndThenListensAgain() throws Exception {
    assumeTrue(
        Sockets.supportsUnixSockets() || "true".equals(System.getenv("CI")),
        "the age of a connection needs epoll");
    InetSocketAddress address = listen(MILLISECONDS.toNanos(STALL_MILLIS / 3));
    Socket established = connect(address);
    assertThat(isAnswered(sendRequest(established))).isTrue();

    serviceMillis = 5;
    for (int round = 0; round < 2; round++) {
      assertThat(countAnswersAfterStall(address)).isBetween(1, QUEUED_COUNT - 1);
      assertThat(isAnswered(sendRequest(established))).isTrue();
      while (!isListening(address)) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  @ExpectedToFail(
      value = "The kernel refuses a connection before its path is known.",
      withExceptions = AssertionError.class)
  void answersEveryHealthCheckOnANewConnectionWhileOutOfCpu() throws Exception {
    InetSocketAddress address = listen(MILLISECONDS.toNanos(STALL_MILLIS / 3));
    serviceMillis = 5;

    assertThat(countAnswersAfterStall(address)).isEqualTo(QUEUED_COUNT);
  }

  @Test
  void answersQueueWithinTheLimit() throws Exception {
    InetSocketAddress address = listen(MILLISECONDS.toNanos(200 * STALL_MILLIS));

    assertThat(countAnswersAfterStall(address)).isEqualTo(QUEUED_COUNT);
  }

  @Test
  void keepsListeningWhileTheWaitsFall() {
    List<String> events = new ArrayList<>();
    var admission =
        new ConnectionAdmission(
            gateway.loop,
            () -> 0,
            new ConnectionAdmission.Listener() {
              @Override
              public void close() {
                events.add("close");
              }

              @Override
              public void open() {}
            });

    gateway.loop.runAndWait(() -> LongStream.of(900, 600, 300).forEach(admission::recordAccept));
    assertThat(events).isEmpty();
    gateway.loop.runAndWait(() -> LongStream.of(301, 302, 303).forEach(admission::recordAccept));
    assertThat(events).containsExactly("close");
  }

  private int countAnswersAfterStall(InetSocketAddress address) throws Exception {
    Semaphore stalled = new Semaphore(0);
    Semaphore resumed = new Semaphore(0);
    gateway.loop.execute(
        () -> {
          stalled.release();
          resumed.acquireUninterruptibly();
        });
    stalled.acquire();
    List<Socket> queued = new ArrayList<>();
    try {
      for (int index = 0; index < QUEUED_COUNT; index++) {
        queued.add(sendRequest(connect(address)));
      }
      Thread.sleep(STALL_MILLIS);
    } finally {
      resumed.release();
    }
    int answerCount = 0;
    for (Socket socket : queued) {
      answerCount += isAnswered(socket) ? 1 : 0;
    }
    return answerCount;
  }

  private InetSocketAddress listen(long maxAcceptWaitNanos) {
    return gateway.listen(
        new HttpHandler() {
          @Override
          public void handle(Request request, long startNanos, Consumer<Response> responder) {
            LockSupport.parkNanos(MILLISECONDS.toNanos(serviceMillis));
            gateway.api.handle(request, startNanos, responder);
          }

          @Override
          public long getMaxAcceptWaitNanos() {
            return maxAcceptWaitNanos;
          }
        },
        HttpLimits.REQUEST_TIMEOUT_NANOS);
  }

  private boolean isListening(InetSocketAddress address) throws IOException {
    try {
      return isAnswered(sendRequest(connect(address)));
    } catch (SocketException refused) {
      return false;
    }
  }

  private Socket connect(InetSocketAddress address) throws IOException {
    Socket socket = new Socket(address.getAddress(), address.getPort());
    sockets.add(socket);
    return socket;
  }

  private static Socket sendRequest(Socket socket) throws IOException {
    socket.getOutputStream().write("GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(US_ASCII));
    return socket;
  }

  private static boolean isAnswered(Socket socket) throws IOException {
    try {
      return socket.getInputStream().read(new byte[4096]) > 0;
    } catch (SocketException reset) {
      return false;
    }
  }
}
