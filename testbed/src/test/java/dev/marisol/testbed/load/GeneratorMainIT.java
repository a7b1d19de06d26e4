package dev.marisol.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.node.http.ShadowTrains;
import dev.marisol.node.process.JvmCommand;
import dev.marisol.node.process.NodeAddress;
import dev.marisol.services.settings.ControlSet;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs a generator process against a gateway that completes the HTTP/2 handshake and never replies.
 */
@Timeout(120)
class GeneratorMainIT {
  private static final long SECOND = 1_000_000_000;
  private static final byte[] EMPTY_SETTINGS_FRAME = {0, 0, 0, 4, 0, 0, 0, 0, 0};
  private static final String SCENARIO =
      """
      topology: {gateways: 1}
      workload: {rate: 5000, booking_share: 0}
      rider: {timeout: 2s, retries: 0}
      """;

  @TempDir Path runDirectory;

  @Test
  void keepsItsRateOnOneConnectionAndEndsWithItsInput() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    List<Socket> connections = new CopyOnWriteArrayList<>();
    try (ServerSocket gateway = new ServerSocket(0, 0, loopback)) {
      new Thread(() -> acceptConnections(gateway, connections)).start();
      LoadCounts counts =
          runGenerator(new NodeAddress(loopback.getHostAddress(), 0, gateway.getLocalPort(), 0));
      assertThat(counts.requestCount()).isBetween(9_500L, 10_500L);
      assertThat(counts.lostCount()).isEqualTo(counts.requestCount());
      assertThat(connections).hasSize(1);
    } finally {
      for (Socket connection : connections) {
        connection.close();
      }
    }
  }

  private static void acceptConnections(ServerSocket gateway, List<Socket> connections) {
    try {
      while (true) {
        Socket connection = gateway.accept();
        connections.add(connection);
        connection.getOutputStream().write(EMPTY_SETTINGS_FRAME);
      }
    } catch (IOException e) {
      // The test has closed the gateway.
    }
  }

  private LoadCounts runGenerator(NodeAddress gateway) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(JvmCommand.buildGeneratorCommand(GeneratorMain.class, 1))
            .redirectError(runDirectory.resolve("generator.log").toFile())
            .start();
    try {
      PrintWriter input = new PrintWriter(process.outputWriter(UTF_8), true);
      BufferedReader output = process.inputReader(UTF_8);
      input.println(
          GeneratorProtocol.LAUNCH.encode(
              new GeneratorLaunch(
                  SCENARIO,
                  ControlSet.OFF,
                  KeyPartition.ALL_KEYS,
                  List.of(gateway),
                  ShadowTrains.deriveFrom("token"),
                  runDirectory.toString())));
      readNext(output, GeneratorEvent.Ready.class);
      long originNanos = System.nanoTime();
      // Both lines leave together, so a slow test thread cannot lengthen the measured period.
      input.println(
          GeneratorProtocol.COMMANDS.encode(new GeneratorCommand.Measure(originNanos))
              + "\n"
              + GeneratorProtocol.COMMANDS.encode(
                  new GeneratorCommand.StopAt(originNanos + 2 * SECOND)));
      readNext(output, GeneratorEvent.Confirmed.class);
      readNext(output, GeneratorEvent.Confirmed.class);
      LoadCounts counts = readNext(output, GeneratorEvent.Progress.class).counts();
      input.close();
      assertThat(process.waitFor()).isZero();
      return counts;
    } finally {
      process.destroyForcibly();
    }
  }

  private static <T extends GeneratorEvent> T readNext(BufferedReader output, Class<T> type) {
    return output
        .lines()
        .map(GeneratorProtocol.EVENTS::decode)
        .filter(type::isInstance)
        .map(type::cast)
        .findFirst()
        .orElseThrow();
  }
}
