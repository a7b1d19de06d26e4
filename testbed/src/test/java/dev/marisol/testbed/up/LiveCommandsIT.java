package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.node.process.PortLease;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.testbed.MarisolProcess;
import dev.marisol.testbed.cluster.ClusterFile;
import dev.marisol.testbed.hosts.HostLinks;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.hosts.SharedSecret;
import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.lang3.StringUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands on one chain of three hosts, which each test leaves running. Host N has store-0-N. */
@Timeout(180)
@EnabledOnOs(OS.LINUX)
class LiveCommandsIT {
  private static final HttpClient HTTP_CLIENT = GatewayClient.createHttpClient();
  private static final List<MarisolProcess> RUNNERS = new ArrayList<>();
  private static final List<String> ASSIGNMENTS =
      List.of(
          "topology={gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1}",
          "rider.timeout=900ms",
          "control_parameters={netflix: {min_queue_ms: 38}}",
          "scale=0.1");

  @TempDir private static Path directory;
  private static PortLease ports;
  private static int basePort;

  private final LiveChain first = getHost(0);
  private final LiveChain last = getHost(2);

  @BeforeAll
  static void startChain() throws Exception {
    ports = new PortLease();
    basePort = ports.acquirePorts(3 + 3 * 6);
    for (int host = 0; host < 3; host++) {
      RUNNERS.add(startHost(host));
    }
    for (MarisolProcess runner : RUNNERS) {
      runner.waitForOutput("Serving");
    }
  }

  @AfterAll
  static void stopChain() throws Exception {
    for (MarisolProcess runner : RUNNERS) {
      runner.getHandle().destroy();
      runner.waitForExit();
    }
    ports.close();
  }

  @BeforeEach
  void waitForEveryHost() throws Exception {
    for (int host = 0; host < 3; host++) {
      getHost(host).waitUntilHealthy();
    }
  }

  @Test
  void livePageShowsInvalidRequestsAndAGatewayThatReadsNothing() throws Exception {
    String pageUrl = StringUtils.substringBetween(RUNNERS.get(0).readOutput(), "live page  ", "\n");
    String gatewayUrl =
        JsonFiles.readFile(first.directory().resolve(ClusterFile.FILE_NAME), ClusterFile.class)
            .gateways()
            .get(0);
    MarisolProcess.waitUntil(
        "the page shows invalid requests",
        () ->
            fetchBody(gatewayUrl + "/nothing").contains("not_found")
                && fetchBody(pageUrl + "data.json").contains("as invalid"));

    long gatewayPid = first.getPid("gateway-0");
    LiveChain.sendSignal("STOP", gatewayPid);
    try {
      MarisolProcess.waitUntil(
          "the page shows a failed probe",
          () -> fetchBody(pageUrl + "data.json").contains("Probes of gateway-0 fail"));
    } finally {
      LiveChain.sendSignal("CONT", gatewayPid);
    }
    MarisolProcess.waitUntil(
        "the probes succeed", () -> !fetchBody(pageUrl + "data.json").contains("Probes of"));
  }

  private static String fetchBody(String url) throws Exception {
    return HTTP_CLIENT
        .send(HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.ofString())
        .body();
  }

  @Test
  void failedFaultIsNotAppliedWhenItsHostReturns() throws Exception {
    long replicaPid = last.getPid("store-0-2");
    long runnerPid = RUNNERS.get(2).getHandle().pid();
    LiveChain.sendSignal("STOP", runnerPid);
    try {
      assertThat(first.injectFault(3, "restart store-0-2 --duration=1h --disk=empty"))
          .contains("did not confirm");
      assertThat(first.injectFault(2, "restart store-0-0 --duration=1ms --disk=empty"))
          .contains("only copy", "store-0-2");
    } finally {
      LiveChain.sendSignal("CONT", runnerPid);
    }
    last.waitUntilHealthy();

    assertThat(last.getPid("store-0-2")).isEqualTo(replicaPid);
  }

  /** Sends host 2 what it would read from its socket after host 0 has given up. */
  @Test
  void refusesFaultThatItsSenderNoLongerAwaits() throws Exception {
    HostMessage fault =
        new HostMessage.FaultKeys(
            7, "flush cache", Map.of("type", "flush", "target", "cache"), Map.of(2, 2), false);

    assertThat(sendToLastHost(fault))
        .contains(
            new HostMessage.Result(false, "flush cache was not applied: the request expired"));
  }

  /** Sends host 2 a fault for node 3, as a host would that has not heard of its move to host 0. */
  @Test
  void refusesFaultForATargetThatHasMoved() throws Exception {
    HostMessage fault =
        new HostMessage.FaultKeys(
            7,
            "kill store-0-0",
            Map.of("type", "kill", "target", "store-0-0"),
            Map.of(3, 2),
            false);

    assertThat(sendToLastHost(fault))
        .contains(
            new HostMessage.Result(
                false, "kill store-0-0 was not applied: store-0-0 has just been moved or removed"));
  }

  /** Sends host 2 what it would hear from a host that switched earlier, while it was cut off. */
  @Test
  void earlierSwitchOfAnotherHostDoesNotWin() throws Exception {
    HostMessage earlierSwitch = new HostMessage.Controls(System.currentTimeMillis() - 1000, "off");
    last.runCommand(0, "controls", "on");

    assertThat(sendToLastHost(earlierSwitch)).isPresent();
    assertThat(last.getStatus()).contains("controls: on");
  }

  private static Optional<HostMessage> sendToLastHost(HostMessage request) throws Exception {
    List<String> names = Collections.nCopies(3, "127.0.0.1");
    HostList hosts =
        HostList.parseEntries(
            names, 0, 3, basePort, "127.0.0.1", SharedSecret.deriveKey("0123456789abcdef", names));
    try (NettyEventLoop loop = NettyEventLoop.start("sender", PollSchedule.IMMEDIATE)) {
      HostLinks<HostMessage> links =
          new HostLinks<>(loop, hosts, "up", HostMessage.class, message -> {});

      return loop.callAndWait(() -> links.callHost(2, request, Duration.ofMinutes(1))).get();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill store-0-1", "restart store-0-1 --duration=5s", "crash"})
  void reportsNoFaultAsAppliedToNodeWithoutProcess(String outage) throws Exception {
    if (outage.equals("crash")) {
      LiveChain.sendSignal("KILL", getHost(1).getPid("store-0-1"));
      first.waitForStatus("store-0-1 died");
    } else {
      first.injectFault(0, outage);
    }
    try {
      for (String fault :
          List.of(
              "pause %s",
              "partition %s",
              "error %s",
              "delay %s --latency=1ms",
              "slowdown %s --factor=2",
              "slow_disk %s --latency=1ms",
              "cpu_limit %s --cpu=0.5")) {
        assertThat(first.injectFault(2, fault.formatted("store-0-1") + " --duration=1ms"))
            .contains("no process runs for store-0-1");
      }
      assertThat(first.injectFault(0, "slowdown store-0 --factor=2 --duration=1ms"))
          .contains("applied to store-0-0, store-0-2", "no process runs for store-0-1");
    } finally {
      first.injectFault(0, "restart store-0-1 --duration=1ms --wait");
    }
  }

  @Test
  void refusesToEmptyDiskWhileAnotherReplicaIsDown() throws Exception {
    first.injectFault(0, "kill store-0-1");
    try {
      assertThat(first.injectFault(2, "restart store-0-2 --duration=1ms --disk=empty"))
          .contains("only copy", "store-0-1");
    } finally {
      first.injectFault(0, "restart store-0-1 --duration=1ms --wait");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"store-0-1", "store-0-1/raft.log"})
  void refusesToEmptyDiskWhileIdleReplicaLacksItsFiles(String removedPath) throws Exception {
    delayRewrites("store-0-1");
    PathUtils.delete(getHost(1).directory().resolve("data").resolve(removedPath));
    try {
      assertThat(first.injectFault(2, "restart store-0-2 --duration=1ms --disk=empty"))
          .contains("only copy", "store-0-1");
    } finally {
      first.injectFault(0, "restart store-0-1 --duration=3s --wait");
    }
  }

  /** Replica 0 is on the host that takes the command. */
  @ParameterizedTest
  @CsvSource({"0, bookings.log", "1, raft.log"})
  void refusesToEmptyDiskWhileReplicaHasDamageInsideItsFile(int replica, String fileName)
      throws Exception {
    String name = "store-0-" + replica;
    Path file = getHost(replica).directory().resolve("data").resolve(name).resolve(fileName);
    delayRewrites(name);
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {-1, -1}), channel.size() - 8);
    }
    String erasure = "restart store-0-2 --duration=1ms --disk=empty --wait";
    try {
      assertThat(first.injectFault(2, erasure)).contains("only copy", "damaged files: " + name);
    } finally {
      first.injectFault(0, "restart " + name + " --duration=3s --wait");
    }
    first.waitUntilHealthy();
    first.injectFault(0, erasure);
  }

  @Test
  void refusesCopyOfTheDirectory() throws Exception {
    Path copy = Files.createDirectory(directory.resolve("backup"));
    for (String name : List.of("cluster.json", "control.json")) {
      Files.copy(first.directory().resolve(name), copy.resolve(name));
    }

    assertThat(new LiveChain(copy).injectFault(2, "flush cache")).contains("is a copy");
    new LiveChain(Files.createSymbolicLink(directory.resolve("link"), first.directory()))
        .injectFault(0, "flush cache");
  }

  @Test
  void interruptedFaultOnRoleLeavesNothingPending() throws Exception {
    first.injectFault(0, "pause store --duration=3s");
    ExecutorService client = Executors.newSingleThreadExecutor();
    Future<String> reply =
        client.submit(
            () ->
                new ControlClient(first.directory())
                    .injectFault(
                        Map.of("type", "pause", "target", "store-0-leader", "duration", "5s"),
                        false));
    Thread.sleep(500);
    client.shutdownNow();
    assertThatThrownBy(reply::get).hasCauseInstanceOf(InterruptedException.class);

    first.waitForStatus("active faults: (none|pause store-0-)");
    first.waitForStatus(" leader ");
    Thread.sleep(500);

    assertThat(first.getStatus()).contains("active faults: none");
  }

  @Test
  void frozenNodeIsSilentAndBlocksNoCommand() throws Exception {
    long pid = last.getPid("store-0-2");
    LiveChain.sendSignal("STOP", pid);
    try {
      assertThat(first.injectFault(0, "slowdown store --factor=2 --duration=1ms --wait"))
          .contains("store-0-2 will take the change on resuming");
      assertThat(first.getStatus()).containsPattern("store-0-2 +[0-9]+ +silent");
    } finally {
      LiveChain.sendSignal("CONT", pid);
    }
  }

  @Test
  void returningHostServesDuringFaultAndListsIt() throws Exception {
    last.injectFault(0, "kill booking-0");
    RUNNERS.get(0).getHandle().destroy();
    assertThat(RUNNERS.get(0).waitForExit()).isZero();

    RUNNERS.set(0, startHost(0));
    RUNNERS.get(0).waitForOutput("Serving");

    assertThat(first.getStatus()).contains("active faults: kill booking-0");
    first.injectFault(0, "restart booking-0 --duration=1ms --wait");
    assertThat(last.getStatus()).contains("active faults: none");
  }

  @Test
  void fileErrorFailsOnlyTheRestartedNode() throws Exception {
    Path log = last.directory().resolve("logs/cache-0.log");
    Files.delete(log);
    Files.createDirectory(log);

    assertThat(first.injectFault(3, "restart cache-0 --duration=1ms --wait"))
        .contains("cache-0 died: cannot start", "cache-0.log");
    assertThat(last.getStatus()).containsPattern("cache-0 +- +down");

    PathUtils.deleteDirectory(last.directory().resolve("logs"));
    first.injectFault(0, "restart cache-0 --duration=1ms --wait");
    assertThat(first.getStatus()).doesNotContain("died");
  }

  @Test
  void refusesControlsThatNodesWouldReject() {
    assertThat(first.runCommand(2, "controls", "netflix")).contains("netflix.min_queue_ms");
    assertThat(first.getStatus()).contains("controls: on").doesNotContain("died");
  }

  /**
   * A replica rewrites a damaged file at once. A rewrite that begins in the next 3 s now hangs
   * until a restart.
   */
  private void delayRewrites(String replicaName) {
    first.injectFault(0, "slow_disk %s --latency=60s --duration=3s".formatted(replicaName));
  }

  private static LiveChain getHost(int hostIndex) {
    return new LiveChain(directory.resolve("host-" + hostIndex));
  }

  private static MarisolProcess startHost(int hostIndex) throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("up", "--output=" + getHost(hostIndex).directory()));
    ASSIGNMENTS.forEach(assignment -> arguments.add("--set=" + assignment));
    return MarisolProcess.startHost(
        directory, hostIndex, basePort, arguments.toArray(String[]::new));
  }
}
