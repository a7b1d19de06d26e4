package dev.marisol.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.runtime.LaunchGenerations;
import dev.marisol.runtime.fault.LinkConditions;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Node processes, driven only through their pipes and ports. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeMainIT {
  private static final int GATEWAY = 0;
  private static final int STORE = 3;
  private static final String BOOKING_PATH = "/v1/trains/1/days/2/bookings/first";
  private static final String HEALTH_REQUEST = "GET /healthz HTTP/1.1\r\n\r\n";

  private final HttpClient client = HttpClient.newHttpClient();
  @AutoClose private final PortLease ports = new PortLease();
  private final List<NodeAddress> addresses = new ArrayList<>();
  private final List<Process> processes = new ArrayList<>();
  private ChainSettings settings = SmallChain.createSettings(ControlSet.ON);
  @TempDir Path directory;

  NodeMainIT() throws IOException {
    while (addresses.size() <= STORE) {
      addresses.add(NodeAddress.acquireOnLoopback(ports));
    }
  }

  @AfterEach
  void killProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void keepsABookingThroughAPartitionAndAStoreRestart() throws Exception {
    startChain();
    String booking = waitForStatus("PUT", 200);
    assertThat(booking).contains("\"seat\":5");

    Process store = processes.get(STORE);
    var partition =
        new NodeCommand.SetConditions(
            NodeConditions.ofLinks(LinkConditions.ofPartition(Set.of(1)))
                .withExpiry(HOURS.toNanos(1)));
    writeLine(store, NodeProtocol.COMMANDS.encode(partition));
    waitForEvent(store, new NodeEvent.Confirmed());
    assertThat(sendRequest(addresses.get(GATEWAY).tierPort(), "GET", BOOKING_PATH).statusCode())
        .isEqualTo(503);

    store.destroyForcibly().waitFor();
    waitForEvent(startNode(STORE), new NodeEvent.Ready());
    assertThat(waitForStatus("GET", 200)).isEqualTo(booking);
    assertThat(sendRequest(addresses.get(STORE).metricsPort(), "GET", "/metrics").body())
        .contains(
            "marisol_store_bookings{node=\"store-0-0\",tier=\"store\"} 1.0",
            "# TYPE marisol_busy_seconds_total counter");
  }

  @Test
  void followsAReplicaToANewAddressAndIgnoresAnEarlierMove() throws Exception {
    startChain();
    String booking = waitForStatus("PUT", 200);
    processes.get(STORE).destroyForcibly().waitFor();
    NodeAddress oldAddress = addresses.set(STORE, NodeAddress.acquireOnLoopback(ports));
    waitForEvent(startNode(STORE), new NodeEvent.Ready());

    for (Process process : processes.subList(0, STORE)) {
      for (NodeCommand move :
          List.of(
              new NodeCommand.SetAddress(STORE, 2, addresses.get(STORE)),
              new NodeCommand.SetAddress(STORE, 1, oldAddress))) {
        writeLine(process, NodeProtocol.COMMANDS.encode(move));
        waitForEvent(process, new NodeEvent.Confirmed());
      }
    }

    assertThat(waitForStatus("GET", 200)).isEqualTo(booking);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void refusesABookingThatExpiredWhileTheGatewayWasStopped() throws Exception {
    startChain();
    try (Socket socket = connectToGateway()) {
      assertThat(exchangeText(socket, HEALTH_REQUEST)).contains("200 OK");
      Thread.sleep(100);
      signalGateway("STOP");
      Thread.sleep(100);
      String request =
          "PUT "
              + BOOKING_PATH
              + " HTTP/1.1\r\nRequest-Timeout-Ms: 400\r\nContent-Length: 11\r\n\r\n{\"rider\":7}";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      Thread.sleep(800);
      signalGateway("CONT");

      assertThat(exchangeText(socket, "")).startsWith("HTTP/1.1 503");
    }
    waitForStatus("GET", 404);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void servesEveryPortWithMoreConnectionsThanFileDescriptors() throws Exception {
    waitForEvent(
        startNode(GATEWAY, "sh", "-c", "ulimit -n 900 && exec \"$@\"", "sh"),
        new NodeEvent.Ready());
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < 900; index++) {
        sockets.add(connectToGateway());
        assertThat(exchangeText(sockets.get(index), HEALTH_REQUEST)).contains("200 OK");
      }

      assertThat(sendRequest(addresses.get(GATEWAY).metricsPort(), "GET", "/metrics").statusCode())
          .isEqualTo(200);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void appliesCommandsToEveryEventLoopAndSumsTheirMetrics() throws Exception {
    int loopCount = 3;
    settings = SmallChain.createSettings(ControlSet.ON, settings.topology(), loopCount);
    startChain();
    Process gateway = processes.get(GATEWAY);
    String read = "GET /v1/trains/1/days/2/availability HTTP/1.1\r\n\r\n";
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < 2 * loopCount) {
        sockets.add(connectToGateway());
      }
      for (ControlSet controls : List.of(ControlSet.OFF, ControlSet.ON)) {
        ChainSettings switched =
            SmallChain.createSettings(controls, settings.topology(), loopCount);
        applyCommand(gateway, new NodeCommand.SetControls(switched));
        for (Socket socket : sockets) {
          while (!exchangeText(socket, read).contains("\"train\":1,\"day\":2")) {
            Thread.sleep(50);
          }
        }
      }

      applyCommand(gateway, new NodeCommand.SetConditions(NodeConditions.ofErrors(1)));
      for (Socket socket : sockets) {
        assertThat(exchangeText(socket, read)).startsWith("HTTP/1.1 503");
      }
      int metricsPort = addresses.get(GATEWAY).metricsPort();
      assertThat(sendRequest(metricsPort, "GET", "/metrics").body())
          .contains("marisol_errors_total{node=\"gateway-0\",tier=\"gateway\"} 6.0");
      assertThat(sendRequest(metricsPort, "GET", "/healthz").statusCode()).isEqualTo(200);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void holdsItsDataDirectoryUntilItsInputEnds() throws Exception {
    Process first = startNode(STORE);
    waitForEvent(first, new NodeEvent.Ready());
    assertThat(startNode(STORE).waitFor()).isEqualTo(NodeMain.FAILURE_STATUS);
    assertThat(Files.readString(directory.resolve("log"))).contains("in use by another process");
    first.getOutputStream().close();
    assertThat(first.waitFor()).isZero();
  }

  private void startChain() throws Exception {
    for (int nodeIndex = 0; nodeIndex <= STORE; nodeIndex++) {
      startNode(nodeIndex);
    }
    for (Process process : processes) {
      waitForEvent(process, new NodeEvent.Ready());
    }
    waitForStatus("GET", 404);
  }

  private Socket connectToGateway() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), addresses.get(GATEWAY).tierPort());
    socket.setSoTimeout(8000);
    return socket;
  }

  /** Sends {@code request}, and returns the result of one read. */
  private static String exchangeText(Socket socket, String request) throws IOException {
    socket.getOutputStream().write(request.getBytes(UTF_8));
    byte[] buffer = new byte[4096];
    return new String(buffer, 0, socket.getInputStream().read(buffer), UTF_8);
  }

  private void signalGateway(String signal) throws Exception {
    String command = "kill -" + signal + " " + processes.get(GATEWAY).pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  private Process startNode(int nodeIndex, String... commandPrefix) throws IOException {
    List<String> command = new ArrayList<>(List.of(commandPrefix));
    command.addAll(
        JvmCommand.buildNodeCommand(
            settings,
            settings.topology().getTier(nodeIndex),
            1,
            /* bookingShare= */ 0,
            addresses.size(),
            /* isRescued= */ false));
    Process process =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.appendTo(directory.resolve("log").toFile()))
            .start();
    processes.add(process);
    String dataDirectory = directory.resolve("data").toString();
    NodeLaunch launch =
        new NodeLaunch(
            settings,
            nodeIndex,
            addresses,
            "127.0.0.1",
            "token",
            dataDirectory,
            LaunchGenerations.ORIGINAL,
            true,
            List.of(new NodeCommand.SetWarmUp(false)));
    writeLine(process, NodeProtocol.LAUNCH.encode(launch));
    return process;
  }

  private void applyCommand(Process process, NodeCommand command) throws IOException {
    writeLine(process, NodeProtocol.COMMANDS.encode(command));
    waitForEvent(process, new NodeEvent.Confirmed());
  }

  private static void writeLine(Process process, String line) throws IOException {
    process.outputWriter(UTF_8).append(line).append('\n').flush();
  }

  private void waitForEvent(Process process, NodeEvent expected) throws IOException {
    boolean found =
        process
            .inputReader(UTF_8)
            .lines()
            .map(NodeProtocol::decodeEvent)
            .anyMatch(expected::equals);
    assertThat(found).as(Files.readString(directory.resolve("log"))).isTrue();
  }

  private String waitForStatus(String method, int statusCode) throws Exception {
    while (true) {
      HttpResponse<String> response =
          sendRequest(addresses.get(GATEWAY).tierPort(), method, BOOKING_PATH);
      if (response.statusCode() == statusCode) {
        return response.body();
      }
      Thread.sleep(50);
    }
  }

  private HttpResponse<String> sendRequest(int port, String method, String path) throws Exception {
    return client.send(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(method, BodyPublishers.ofString("{\"rider\":7,\"seat\":5}"))
            .build(),
        BodyHandlers.ofString());
  }
}
