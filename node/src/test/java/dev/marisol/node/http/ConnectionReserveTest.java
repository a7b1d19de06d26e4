package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.marisol.runtime.fault.LinkConditions;
import dev.marisol.services.protocol.Refusal;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** HTTP/1.1 requests at a gateway whose connections all wait for replies. */
@Timeout(value = 10, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionReserveTest {
  private static final String READ_PATH = "/v1/trains/1/days/1/availability";
  private static final int MAX_CONNECTIONS = 18;
  private static final int MAX_EXECUTING_COUNT = 16;

  @AutoClose private final TestGateway gateway = new TestGateway();
  private final List<Socket> sockets = new ArrayList<>();
  private final InetSocketAddress address =
      gateway.listen(
          gateway.api,
          HttpLimits.REQUEST_TIMEOUT_NANOS,
          new ConnectionTable(MAX_CONNECTIONS, HttpLimits.MAX_BUFFERED_BYTES));

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void shedsExcessRequestsWithAReplyUntilAConnectionIsFree() throws Exception {
    sendRequest(READ_PATH);
    TestGateway.Call firstCall = gateway.calls.take();
    for (int index = 1; index < MAX_EXECUTING_COUNT; index++) {
      sendRequest(READ_PATH);
      gateway.calls.take();
    }

    for (int index = 0; index < MAX_CONNECTIONS; index++) {
      assertThat(readStatusLine(sendRequest(READ_PATH))).contains("503");
    }
    assertThat(readStatusLine(sendRequest("/healthz"))).contains("200");
    assertThat(gateway.calls).isEmpty();

    gateway.loop.runAndWait(() -> firstCall.responder().reply(Refusal.SHED));
    sendRequest(READ_PATH);
    gateway.answerCall(Refusal.SHED);
  }

  @Test
  void noRefusalSkipsTheDelay() throws Exception {
    for (Socket socket : sendExcessRequestsDuringDelay()) {
      assertThat(socket.getInputStream().available()).isZero();
    }
  }

  /** The first two refusals are delayed, and hold both reserved connections. */
  @Test
  @ExpectedToFail(
      value = "A delayed refusal holds its connection of the reserve",
      withExceptions = AssertionError.class)
  void shedsExcessRequestsWithAReplyWhileResponsesAreDelayed() throws Exception {
    List<Socket> excessSockets = sendExcessRequestsDuringDelay();
    gateway.loop.runAndWait(() -> gateway.faults.setConditions(LinkConditions.HEALTHY));

    for (Socket socket : excessSockets) {
      assertThatCode(() -> assertThat(readStatusLine(socket)).contains("503"))
          .doesNotThrowAnyException();
    }
  }

  private List<Socket> sendExcessRequestsDuringDelay() throws Exception {

    gateway.loop.runAndWait(
        () -> gateway.faults.setConditions(LinkConditions.ofDelay(Long.MAX_VALUE)));
    for (int index = 0; index < MAX_EXECUTING_COUNT; index++) {
      sendRequest(READ_PATH);
      gateway.calls.take();
    }
    List<Socket> excessSockets = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      excessSockets.add(sendRequest(READ_PATH));
      Thread.sleep(50);
    }
    return excessSockets;
  }

  private Socket sendRequest(String path) throws IOException {
    Socket socket = new Socket(address.getAddress(), address.getPort());
    sockets.add(socket);
    socket.getOutputStream().write(("GET " + path + " HTTP/1.1\r\n\r\n").getBytes(ISO_8859_1));
    return socket;
  }

  private static String readStatusLine(Socket socket) throws IOException {
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1))
        .readLine();
  }
}
