package dev.marisol.testbed.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.node.process.PortLease;
import dev.marisol.testbed.MarisolProcess;
import dev.marisol.testbed.run.ExitStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A chain whose store cannot carry the bookings, and a run that is planned for an hour. */
@Timeout(900)
class EarlyEndIT {
  private static final String SCENARIO =
      """
      duration: 1h
      topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
      inventory: {trains: 10, days: 120}
      workload: {riders: 10000, rate: 200, booking_share: 0.5}
      store: {capacity: 50}
      """;

  @TempDir private Path directory;

  /** Only Linux has further loopback addresses without setup. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void endsOnEveryHostAndNamesTheStore() throws Exception {
    Files.writeString(directory.resolve("overloaded.yaml"), SCENARIO);
    try (PortLease ports = new PortLease()) {
      int basePort = ports.acquirePorts(2 + 3 * 5);
      try (MarisolProcess nodeHost = startHost("127.0.0.2", basePort, "on");
          MarisolProcess loadHost = startHost("127.0.0.3", basePort, "on")) {
        for (MarisolProcess host : List.of(nodeHost, loadHost)) {
          assertThat(host.waitForExit()).as(host.readOutput()).isEqualTo(ExitStatus.INVALID);
        }

        assertThat(nodeHost.readOutput())
            .contains("This is host 0", "starting 4 nodes", "The report is on host 1 (127.0.0.3)");
        assertThat(loadHost.readOutput())
            .contains("starting 0 nodes")
            .containsPattern("the run ended early.*limited by .*the capacity of store-0");
      }
    }
    assertThat(directory.resolve("127.0.0.3/report.html")).isNotEmptyFile();
    assertThat(directory.resolve("127.0.0.2/result.json")).doesNotExist();
  }

  /** The first run is checked while the second starts, which a file in place of its logs ends. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void reportsTheFirstRunIfTheSecondCannotStart() throws Exception {
    Files.writeString(directory.resolve("overloaded.yaml"), SCENARIO);
    try (PortLease ports = new PortLease()) {
      int basePort = ports.acquirePorts(2 + 3 * 5);
      try (MarisolProcess nodeHost = startHost("127.0.0.2", basePort, "on,off");
          MarisolProcess loadHost = startHost("127.0.0.3", basePort, "on,off")) {
        nodeHost.waitForOutput("warming up");
        Path logs = Files.createDirectories(directory.resolve("127.0.0.2/off/logs"));
        Files.createDirectory(logs.resolve("gateway-0.log"));
        for (MarisolProcess host : List.of(nodeHost, loadHost)) {
          assertThat(host.waitForExit()).as(host.readOutput()).isEqualTo(ExitStatus.INVALID);
        }

        assertThat(loadHost.readOutput())
            .containsSubsequence("Controls off", "Controls on: invalid")
            .contains("gateway-0 ended during start-up")
            .containsPattern("the run ended early.*limited by .*the capacity of store-0");
      }
    }
    assertThat(directory.resolve("127.0.0.3/result.json")).isNotEmptyFile();
  }

  private MarisolProcess startHost(String address, int basePort, String controls) throws Exception {
    return new MarisolProcess(
        directory,
        "run",
        directory.resolve("overloaded.yaml").toString(),
        "--controls=" + controls,
        "--hosts=127.0.0.2",
        "--load-hosts=127.0.0.3",
        "--bind=" + address,
        "--base-port=" + basePort,
        "--output=" + directory.resolve(address));
  }
}
