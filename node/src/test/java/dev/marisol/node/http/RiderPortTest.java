package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class RiderPortTest {
  private static final int LOOP_COUNT = 4;

  private final List<NettyEventLoop> loops =
      IntStream.range(0, LOOP_COUNT)
          .mapToObj(index -> NettyEventLoop.start("test-" + index, PollSchedule.IMMEDIATE))
          .toList();
  private final List<Socket> sockets = new ArrayList<>();
  private final InetSocketAddress address =
      new RiderPort(
              IntStream.range(0, LOOP_COUNT).mapToObj(this::createServingLoop).toList(),
              HttpLimits.MAX_CONNECTIONS)
          .listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

  @AfterEach
  void closeSocketsAndLoops() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    loops.forEach(NettyEventLoop::close);
  }

  @Test
  void givesConsecutiveConnectionsToDifferentLoopsBesideIdleOnes() throws IOException {
    connectAndReadLoopIndex();
    for (int round = 0; round < 5; round++) {
      List<Integer> loopIndexes = new ArrayList<>();
      for (int count = 0; count < LOOP_COUNT; count++) {
        loopIndexes.add(connectAndReadLoopIndex());
      }
      assertThat(loopIndexes).containsExactlyInAnyOrder(0, 1, 2, 3);
    }
  }

  @Test
  void keepsCountsWithinAnEighthWhicheverLoopAccepts() {
    SplittableRandom random = new SplittableRandom(1);
    ConnectionBalancer balancer = new ConnectionBalancer(LOOP_COUNT);
    int[] counts = new int[LOOP_COUNT];
    for (int step = 0; step < 5000; step++) {
      counts[balancer.assignConnection(random.nextInt(2))]++;
      int minCount = Arrays.stream(counts).min().orElseThrow();
      assertThat(Arrays.stream(counts).max().orElseThrow())
          .isLessThanOrEqualTo(minCount + Math.max(1, minCount / 8));
    }
  }

  @Test
  void refillsALoopThatLostAConnectionUnlessItRefuses() {
    ConnectionBalancer balancer = new ConnectionBalancer(2);
    for (int count = 0; count < 4; count++) {
      balancer.assignConnection(0);
    }
    balancer.recordClose(1);
    assertThat(balancer.assignConnection(0)).isEqualTo(1);

    balancer.recordClose(1);
    balancer.setRefusing(1, true);
    assertThat(balancer.assignConnection(0)).isEqualTo(0);
  }

  /** Its response's body is one byte, the index of the loop. */
  private RiderPort.ServingLoop createServingLoop(int loopIndex) {
    Response response = Response.createJson(HttpResponseStatus.OK, new byte[] {(byte) loopIndex});
    return new RiderPort.ServingLoop(
        loops.get(loopIndex),
        new NetworkFaults(loops.get(loopIndex)),
        (request, startNanos, responder) -> responder.accept(response));
  }

  private int connectAndReadLoopIndex() throws IOException {
    Socket socket = new Socket(address.getAddress(), address.getPort());
    sockets.add(socket);
    socket.setSoTimeout(10_000);
    socket.getOutputStream().write("GET / HTTP/1.1\r\nhost: a\r\n\r\n".getBytes(ISO_8859_1));
    InputStream input = socket.getInputStream();
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = input.read();
      assertThat(next).isNotNegative();
      head.append((char) next);
    }
    return input.read();
  }
}
