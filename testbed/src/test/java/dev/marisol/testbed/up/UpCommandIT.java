package dev.marisol.testbed.up;

import static dev.marisol.testbed.MarisolProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.node.process.PortLease;
import dev.marisol.testbed.MarisolProcess;
import dev.marisol.testbed.cluster.ClusterFile;
import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(400)
@EnabledOnOs(OS.LINUX)
class UpCommandIT {
  private static final String BOOKING_PATH = "/v1/trains/17/days/3/bookings/abc";
  private static final String TOPOLOGY =
      "topology={gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1}";

  private final HttpClient client = GatewayClient.createHttpClient();

  @TempDir private Path temporaryDirectory;

  @Test
  void keepsBookingAcrossFaultsAndRestartAndLeavesNoProcess() throws Exception {
    try (MarisolProcess up = startUp("0.1")) {
      up.waitForOutput("Serving");
      String booking = waitForReply("PUT", "{\"rider\":42,\"seat\":12}");
      assertThat(booking).contains("\"seat\":12");
      assertRefusesBadRequests();
      assertSwitchesControlsWithoutRestart(booking);
      assertReplacesLeaderWithEmptyDisk();
      assertRepairsShardWithKilledReplica();

      List<ProcessHandle> children = up.getHandle().descendants().toList();
      up.getHandle().destroy();
      assertThat(up.waitForExit()).isZero();
      assertThat(children).hasSizeGreaterThan(6).noneMatch(UpCommandIT::isRunning);
      assertThat(runCommand(2, "status")).contains("no cluster is up");

      assertRefusesUp("0.2", "holds bookings for");
      assertFindsBookingAndLeavesNoProcessAfterSigkill(booking);
    }
  }

  @Test
  void refusesDirectoryOfOtherChainAndOfSibling() throws Exception {
    Path replica = getDirectory().resolve("data/store-0-1");
    Path otherChain = temporaryDirectory.resolve("other chain");
    bookSeatAndStop("{\"rider\":7,\"seat\":3}");
    Files.move(getDirectory(), otherChain);
    String booking = bookSeatAndStop("{\"rider\":42,\"seat\":12}");
    copyStoreFiles(otherChain.resolve("data/store-0-1"), replica);

    try (MarisolProcess up = startUp("0.1")) {
      up.waitForOutput("Serving");
      String advice =
          "store-0-1 does not vote or serve: its data directory holds the data of another chain";
      up.waitForOutput(advice);
      assertThat(runCommand(0, "status"))
          .containsPattern("store-0-1 +[0-9]+ +conflict")
          .contains(advice);
      assertThat(waitForReply("GET", "")).isEqualTo(booking);
      URI second = URI.create(readClusterFile().gateways().get(0) + BOOKING_PATH + "-2");
      assertThat(sendUntilAnswered("PUT", second, "{\"rider\":43,\"seat\":12}").statusCode())
          .isEqualTo(409);
      assertThat(replica.resolve("raft.log"))
          .hasSameBinaryContentAs(otherChain.resolve("data/store-0-1/raft.log"));

      copyStoreFiles(otherChain.resolve("data/store-0-2"), replica);
      assertThat(runCommand(3, "fault", "restart", "store-0-1", "--duration=1ms", "--wait"))
          .contains("store-0-1 died");
      assertThat(runCommand(0, "status"))
          .contains(
              "store-0-1 cannot use its data directory: raft.log belongs to store-0-2",
              "move DIR/data/store-0-1 away");
    }
  }

  @Test
  void keepsBookingWhenOneOfThreeHostsIsReplaced() throws Exception {
    try (PortLease ports = new PortLease()) {
      int basePort = ports.acquirePorts(3 + 3 * 6);
      Path lostDirectory = temporaryDirectory.resolve("lost");
      try (MarisolProcess first = startHost(0, basePort, getDirectory());
          MarisolProcess second = startHost(1, basePort, temporaryDirectory.resolve("second"))) {
        String booking;
        try (MarisolProcess lost = startHost(2, basePort, lostDirectory)) {
          for (MarisolProcess host : List.of(first, second, lost)) {
            host.waitForOutput("Serving");
          }
          booking = waitForReply("PUT", "{\"rider\":42,\"seat\":12}");
          runCommand(0, "fault", "kill", "cache-0");
          MarisolProcess.waitUntil(
              "the kill", () -> runCommand(0, "status").matches("(?s).*cache-0 +- +down.*"));
        }
        MarisolProcess.waitUntil(
            "the loss",
            () -> runCommand(0, "status").contains("host 2 (127.0.0.1) does not reply"));
        assertThat(runCommand(3, "fault", "pause", "store-0-2", "--duration=1ms"))
            .contains("did not confirm");
        assertThat(runCommand(0, "controls", "off")).contains("host 2");
        try (MarisolProcess misplaced =
            startHost(1, ports.acquirePorts(3 + 3 * 6), lostDirectory)) {
          assertThat(misplaced.waitForExit()).isEqualTo(2);
          assertThat(misplaced.readOutput()).contains("holds the replicas [store-0-2]");
        }

        Path newDirectory = temporaryDirectory.resolve("replacement");
        try (MarisolProcess replacement = startHost(2, basePort, newDirectory)) {
          replacement.waitForOutput("Serving");
          ControlClient console = new ControlClient(newDirectory);
          MarisolProcess.waitUntil("the catch-up", () -> countNodesInState("leader|follower") == 3);
          MarisolProcess.waitUntil(
              "the switch", () -> console.getStatus().contains("controls: off"));
          console.injectFault(Map.of("type", "kill", "target", "store-0-leader"), false);

          assertThat(waitForReply("GET", "")).isEqualTo(booking);
          MarisolProcess.waitUntil("the kill", () -> countNodesInState("leader|follower") == 2);
          assertThat(runCommand(0, "status"))
              .containsPattern("active faults: kill store-0-[0-2]\\n");
        }
      }
    }
  }

  private MarisolProcess startHost(int hostIndex, int basePort, Path output) throws IOException {
    return MarisolProcess.startHost(
        temporaryDirectory,
        hostIndex,
        basePort,
        "up",
        "--scale=0.1",
        "--set",
        TOPOLOGY,
        "--output=" + output);
  }

  private String bookSeatAndStop(String body) throws Exception {
    try (MarisolProcess up = startUp("0.1")) {
      up.waitForOutput("Serving");
      String booking = waitForReply("PUT", body);
      up.getHandle().destroy();
      assertThat(up.waitForExit()).isZero();
      return booking;
    }
  }

  private static void copyStoreFiles(Path source, Path target) throws IOException {
    for (String name : List.of("bookings.log", "raft.log")) {
      Files.copy(source.resolve(name), target.resolve(name), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private void assertRefusesBadRequests() throws Exception {
    assertRefusesUp("0.1", "is in use");
    assertThat(runCommand(2, "fault", "pause", "cache-9", "--duration", "1s")).contains("cache-9");
    assertThat(runCommand(2, "fault", "restart", "store-0", "--duration", "1s", "--disk", "empty"))
        .contains("majority");

    URI control =
        URI.create(
            JsonFiles.readFile(getDirectory().resolve("control.json"), ControlEndpoint.class)
                .url());
    String status = ControlRequest.CODEC.encode(new ControlRequest.GetStatus());
    assertThat(sendRequest("POST", control, status).statusCode()).isEqualTo(200);
    assertThat(sendRequest("POST", control.resolve("guess"), status).statusCode()).isEqualTo(404);
    assertThat(sendRequest("GET", control.resolve("/"), "").body()).contains("<html");
  }

  private void assertSwitchesControlsWithoutRestart(String booking) throws Exception {
    List<ClusterFile.Node> before = readClusterFile().nodes();
    assertThat(runCommand(2, "controls", "rescue")).contains("switch to 'on'");
    for (String controls : List.of("off", "industry", "on")) {
      runCommand(0, "controls", controls);
      assertThat(runCommand(0, "status")).contains("controls: " + controls);
      assertThat(waitForReply("GET", "")).isEqualTo(booking);
    }
    assertThat(readClusterFile().nodes()).isEqualTo(before);
  }

  private void assertReplacesLeaderWithEmptyDisk() throws Exception {
    List<ClusterFile.Node> before = readClusterFile().nodes();

    String reply =
        runCommand(
            0, "fault", "restart", "store-0-leader", "--duration=1ms", "--disk=empty", "--wait");

    assertThat(readClusterFile().nodes())
        .filteredOn(node -> !before.contains(node))
        .singleElement()
        .satisfies(node -> assertThat(reply).contains(node.name()));
    assertThat(waitForReply("GET", "")).contains("\"rider\":42");
    // The status shows each node's latest sample, which may predate the election.
    waitUntil("status shows a leader", () -> countNodesInState("leader") == 1);
    assertThat(runCommand(0, "status")).contains("advertised capacity");
  }

  private void assertRepairsShardWithKilledReplica() throws Exception {
    waitUntil("every replica has caught up", () -> countNodesInState("leader|follower") == 3);
    Path witnessLog = getDirectory().resolve("logs/store-0-0.log");
    int logLength = Files.readString(witnessLog).length();
    runCommand(0, "fault", "kill", "store-0-2");
    waitUntil(
        "store-0-0 has excluded the killed replica",
        () -> Files.readString(witnessLog).indexOf("replica 1 can restart", logLength) >= 0);
    assertThat(runCommand(2, "fault", "pause", "store-0-2", "--duration=1ms"))
        .contains("no process runs for store-0-2");
    // The witness must also have the other's log, which may take an election.
    assertThat(waitForReply("GET", "")).contains("\"rider\":42");
    runCommand(0, "fault", "restart", "store-0-1", "--duration=1ms", "--wait");
    waitUntil("both others serve", () -> countNodesInState("leader|follower") == 2);
    assertThat(waitForReply("GET", "")).contains("\"rider\":42");

    runCommand(0, "fault", "kill", "store-0-0");
    runCommand(0, "fault", "restart", "store-0-1", "--duration=1ms", "--wait");
    runCommand(0, "fault", "restart", "store-0-0", "--duration=1ms", "--wait");
    String advice = "store-0-1 has no leader and waits for store-0-2.";
    waitUntil("status names the killed replica", () -> runCommand(0, "status").contains(advice));
    assertThat(runCommand(0, "status"))
        .containsPattern("store-0-1 +[0-9]+ +recovering")
        .contains("active faults: kill store-0-2", "fault DIR restart store-0-2");
    Path log = getDirectory().resolve("logs/store-0-1.log");
    waitUntil("the log names the killed replica", () -> Files.readString(log).contains(advice));

    runCommand(0, "fault", "restart", "store-0-2", "--duration=1ms", "--disk=empty", "--wait");

    assertThat(waitForReply("GET", "")).contains("\"rider\":42");
    assertThat(runCommand(0, "status")).contains("active faults: none");
  }

  private void assertFindsBookingAndLeavesNoProcessAfterSigkill(String booking) throws Exception {
    try (MarisolProcess up = startUp("0.1")) {
      up.waitForOutput("Serving");
      assertThat(waitForReply("GET", "")).isEqualTo(booking);

      runCommand(0, "fault", "pause", "cache-0", "--duration", "1h");
      assertThat(runCommand(0, "status")).containsPattern("cache-0 +[0-9]+ +paused");
      long pausedPid = readClusterFile().nodes().get(2).pid();
      waitUntil("cache-0 is stopped", () -> readState(pausedPid) == 'T');
      List<ProcessHandle> children = up.getHandle().descendants().toList();
      up.getHandle().destroyForcibly();

      assertThat(children).map(ProcessHandle::pid).contains(pausedPid);
      waitUntil("no child runs", () -> children.stream().noneMatch(UpCommandIT::isRunning));
      assertThat(getDirectory().resolve(ClusterFile.FILE_NAME)).doesNotExist();
    }
  }

  private long countNodesInState(String statePattern) {
    return Pattern.compile(" [0-9]+ +(" + statePattern + ") ")
        .matcher(runCommand(0, "status"))
        .results()
        .count();
  }

  private void assertRefusesUp(String scale, String expectedMessage) throws Exception {
    try (MarisolProcess refused = startUp(scale)) {
      assertThat(refused.waitForExit()).isEqualTo(2);
      assertThat(refused.readOutput()).contains(expectedMessage);
    }
  }

  /** The default scenario's fault names {@code cache-3}, which {@link #TOPOLOGY} lacks. */
  private MarisolProcess startUp(String scale) throws IOException {
    return new MarisolProcess(
        temporaryDirectory,
        "up",
        "--scale",
        scale,
        "--set",
        TOPOLOGY,
        "--output",
        getDirectory().toString());
  }

  /** Runs {@code command} on the cluster's directory, and returns all of its output. */
  private String runCommand(int expectedStatus, String command, String... arguments) {
    return new LiveChain(getDirectory()).runCommand(expectedStatus, command, arguments);
  }

  /** Repeats the request while the chain refuses it, as a rider would, and returns the body. */
  private String waitForReply(String method, String body) throws Exception {
    URI uri = URI.create(readClusterFile().gateways().get(0) + BOOKING_PATH);
    HttpResponse<String> response = sendUntilAnswered(method, uri, body);
    assertThat(response.statusCode()).as(response.body()).isIn(200, 201);
    return response.body();
  }

  private HttpResponse<String> sendUntilAnswered(String method, URI uri, String body)
      throws Exception {
    HttpResponse<String> response = sendRequest(method, uri, body);
    while (response.statusCode() >= 503) {
      Thread.sleep(100);
      response = sendRequest(method, uri, body);
    }
    return response;
  }

  private HttpResponse<String> sendRequest(String method, URI uri, String body) throws Exception {
    return client.send(
        HttpRequest.newBuilder(uri).method(method, BodyPublishers.ofString(body)).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private ClusterFile readClusterFile() throws IOException {
    return JsonFiles.readFile(getDirectory().resolve(ClusterFile.FILE_NAME), ClusterFile.class);
  }

  private Path getDirectory() {
    return temporaryDirectory.resolve("a cluster");
  }

  /** An orphan stays a zombie in a container whose first process does not reap it. */
  private static boolean isRunning(ProcessHandle process) {
    return process.isAlive() && "ZX".indexOf(readState(process.pid())) < 0;
  }

  private static char readState(long pid) {
    try {
      String stat = Files.readString(Path.of("/proc", Long.toString(pid), "stat"));
      return stat.charAt(stat.lastIndexOf(')') + 2);
    } catch (IOException exited) {
      return 'X';
    }
  }
}
