package dev.marisol.testbed.up;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.marisol.node.process.PortLease;
import dev.marisol.testbed.MarisolProcess;
import dev.marisol.testbed.cluster.ClusterFile;
import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * What the commands do to the nodes and the load of other hosts. Host N is 127.0.0.(N + 1), and
 * none is given {@code --bind}. The nodes go to the hosts in turn, from gateway-0 on host 0.
 */
@Timeout(300)
@EnabledOnOs(OS.LINUX)
class WholeChainCommandsIT {
  private static final int PORT_COUNT = 63;
  private static final int LOAD_RATE = 150;
  private static final Pattern SERVED_COUNT = Pattern.compile("(?m)^gateway-0 .* (\\d+) +\\d+$");

  private final List<MarisolProcess> processes = new ArrayList<>();
  private final List<ServerSocket> listeners = new ArrayList<>();
  @AutoClose private final PortLease ports = new PortLease();
  private final int basePort = ports.acquirePorts(PORT_COUNT);

  @TempDir private Path root;
  private int hostCount = 3;

  WholeChainCommandsIT() throws IOException {}

  @AfterEach
  void stopProcesses() throws IOException {
    processes.forEach(MarisolProcess::close);
    closeListeners();
  }

  private void closeListeners() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  @Test
  void loadIsTheRateOfTheWholeChain() throws Exception {
    startHosts(1, "--load=" + LOAD_RATE);
    waitForChainRate();

    processes.get(2).close();
    getHost(0).waitForStatus("host 2 \\S+ does not reply.*load: 150 requests/s\\R");
    waitForChainRate();

    assertThat(getHost(1).runCommand(0, "load", "0")).contains("host 2", "did not confirm");
    assertThat(getHost(0).getStatus()).doesNotContain("load:");
    MarisolProcess.waitUntil("the load ends", () -> measureServedRate() == 0);
  }

  @Test
  void listensOnlyOnItsListedAddress() throws Exception {
    startHosts(1);
    int port = URI.create(readClusterFile(getHost(0)).gateways().get(0)).getPort();

    new Socket(getAddress(0), port).close();
    assertThatThrownBy(() -> new Socket(getAddress(hostCount), port).close())
        .isInstanceOf(ConnectException.class);
  }

  @Test
  void neverStopsTheLastRunningNodeAndReportsADeathOnAnotherHost() throws Exception {
    startHosts(2);
    LiveChain chain = getHost(0);
    chain.injectFault(0, "kill booking-0");
    MarisolProcess.waitUntil(
        "the page shows a fault of another host",
        () -> readHeadline(chain).contains("kill booking-0"));
    assertThat(chain.runCommand(0, "scale", "booking", "1")).contains("now has booking-1");
    MarisolProcess.waitUntil(
        "the removal ends the kill", () -> readHeadline(getHost(1)).contains("No fault is active"));
    assertThat(chain.runCommand(0, "scale", "booking", "2")).doesNotContain("not running");

    chain.injectFault(0, "drain booking-0 --duration 120s");
    assertThat(chain.injectFault(2, "drain booking-1 --duration 1s")).contains("must leave a node");
    assertThat(chain.runCommand(0, "scale", "booking", "1")).contains("now has booking-1");
    new BookingClient(chain.directory()).bookSeats(0, 3);

    // Three hosts, and three ports for each of seven nodes and of three rebuilt replicas.
    for (int port = basePort + 33; port < basePort + PORT_COUNT; port++) {
      for (int host = 1; host < hostCount; host++) {
        listeners.add(new ServerSocket(port, 1, getAddress(host)));
      }
    }
    assertThat(chain.runCommand(3, "scale", "cache", "4")).containsPattern("cache-\\d died");

    closeListeners();
    assertThat(chain.runCommand(0, "scale", "booking", "2")).contains("has booking-1, booking-2");
  }

  /** The tier is idle, so a host that acted alone would keep only its own node. */
  @Test
  void autoscalerWithoutAMajorityChangesNothing() throws Exception {
    startHosts(
        3,
        "--set=autoscaler.booking={min_count: 1, max_count: 3, interval: 2s, scale_in_delay: 20s}");
    processes.get(0).close();
    processes.get(1).close();

    Thread.sleep(SECONDS.toMillis(28));

    assertThat(getHost(2).getStatus()).contains("booking-0", "booking-1", "booking-2");
  }

  /** Host 0 runs its overdue rounds when it resumes, with the count from before its pause. */
  @Test
  void resumedAutoscalerKeepsTheNodesThatAnotherHostHasAdded() throws Exception {
    startHosts(
        1,
        "--set=booking.capacity=1000",
        "--set=autoscaler.booking={max_count: 2, target_utilization: 0.2, interval: 2s, start_delay: 1s}");
    long runnerPid = processes.get(0).getHandle().pid();
    LiveChain.sendSignal("STOP", runnerPid);
    try {
      getHost(1).waitForStatus("host 0 \\S+ does not reply");
      getHost(1).runCommand(0, "load", Integer.toString(LOAD_RATE));
      getHost(1).waitForStatus("(booking-\\d +\\d+ +up.*){2}");
    } finally {
      LiveChain.sendSignal("CONT", runnerPid);
    }
    MembershipFile resized = MembershipFile.readFile(getHost(1).directory());

    getHost(0).waitForStatus("(booking-\\d +\\d+ +up.*){2}");
    Thread.sleep(SECONDS.toMillis(3));

    assertThat(MembershipFile.readFile(getHost(1).directory())).isEqualTo(resized);
  }

  @Test
  void pageWatchesTheNodesOfARestoredResize() throws Exception {
    LiveChain chain = new LiveChain(root.resolve("chain"));
    MarisolProcess up = startUp("chain", 2);
    up.waitForOutput("Serving");
    chain.runCommand(0, "scale", "gateway", "2");
    chain.runCommand(0, "scale", "booking", "1");
    up.close();

    startUp("chain", 2).waitForOutput("Serving");
    ProcessHandle.of(chain.getPid("gateway-1")).orElseThrow().destroyForcibly();
    Thread.sleep(SECONDS.toMillis(5));

    assertThat(readHeadline(chain)).contains("gateway-1").doesNotContain("booking-1");
  }

  @Test
  void restartedHostListsOnlyTheGatewaysOfTheLatestResize() throws Exception {
    startHosts(1);
    getHost(0).runCommand(0, "scale", "gateway", "2");
    processes.get(2).close();

    startHost(2, 1).waitForOutput("Serving");

    assertThat(readClusterFile(getHost(2)).gateways()).hasSize(2);
  }

  /** A directory in a file's place fails every write of it, as a full disk does. */
  @Test
  void resizeThatCannotBeSavedSaysSoAndIsSavedLater() throws Exception {
    LiveChain chain = new LiveChain(root.resolve("chain"));
    startUp("chain", 1).waitForOutput("Serving");
    List<Path> files =
        List.of(
            chain.directory().resolve(ClusterFile.FILE_NAME),
            chain.directory().resolve(MembershipFile.FILE_NAME));
    for (Path file : files) {
      Files.deleteIfExists(file);
      Files.createDirectories(file.resolve("entry"));
    }

    assertThat(chain.runCommand(3, "scale", "gateway", "2")).contains("membership.json");
    for (Path file : files) {
      Files.move(file, Files.createTempDirectory(root, "removed").resolve("directory"));
    }

    MarisolProcess.waitUntil("both files", () -> files.stream().allMatch(Files::isRegularFile));
    assertThat(readClusterFile(chain).gateways()).hasSize(2);
  }

  /** With four hosts, store-0-0 is on host 3, and only host 2 has no replica. */
  @Test
  void faultOfAReplicaFollowsItsMoveAndEndsWithItsHost() throws Exception {
    hostCount = 4;
    startHosts(1);
    LiveChain chain = getHost(0);
    chain.injectFault(0, "error store-0-0 --share 1 --duration 10m");

    chain.runCommand(0, "retire", "host-3");
    chain.waitForStatus("host 3 is retired, and has 0 replicas left");
    processes.get(3).close();
    chain.waitForStatus("host 3 \\S+ does not reply");
    assertThat(chain.getStatus()).contains("active faults: error");

    processes.get(2).close();
    chain.waitForStatus("host 2 \\S+ does not reply");
    assertThat(chain.getStatus()).contains("active faults: none");
  }

  private static String readHeadline(LiveChain host) throws IOException {
    URI dataUrl = URI.create(readClusterFile(host).pageUrl()).resolve("data.json");
    try (InputStream data = dataUrl.toURL().openStream()) {
      return new ObjectMapper().readTree(data).get("headline").asText();
    }
  }

  /** Three hosts that each send the whole rate, or two that keep their thirds, never get there. */
  private void waitForChainRate() throws Exception {
    MarisolProcess.waitUntil(
        "the gateway serves the chain's rate twice in a row",
        () ->
            DoubleStream.of(measureServedRate(), measureServedRate())
                .allMatch(rate -> Math.abs(rate / LOAD_RATE - 1) < 0.15));
  }

  private double measureServedRate() throws InterruptedException {
    long firstCount = readServedCount();
    long startNanos = System.nanoTime();
    Thread.sleep(SECONDS.toMillis(4));
    return (double) (readServedCount() - firstCount)
        * 1e9
        / (double) (System.nanoTime() - startNanos);
  }

  private long readServedCount() {
    return SERVED_COUNT
        .matcher(getHost(0).getStatus())
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)))
        .sum();
  }

  private void startHosts(int bookingNodeCount, String... options) throws Exception {
    for (int host = 0; host < hostCount; host++) {
      startHost(host, bookingNodeCount, options);
    }
    for (MarisolProcess process : processes) {
      process.waitForOutput("Serving");
    }
  }

  private MarisolProcess startHost(int host, int bookingNodeCount, String... options)
      throws IOException {
    return startUp(
        Integer.toString(host),
        bookingNodeCount,
        ArrayUtils.addAll(
            options,
            IntStream.rangeClosed(1, hostCount)
                .mapToObj(number -> "127.0.0." + number)
                .collect(Collectors.joining(",", "--hosts=", "")),
            "--host-index=" + host,
            "--base-port=" + basePort));
  }

  private MarisolProcess startUp(String name, int bookingNodeCount, String... options)
      throws IOException {
    MarisolProcess up =
        new MarisolProcess(
            Files.createTempDirectory(root, "up"),
            ArrayUtils.insert(
                0,
                options,
                "up",
                "--scale=0.1",
                "--set=topology={gateways: 1, booking_nodes: %d, cache_nodes: 1, store_shards: 1}"
                    .formatted(bookingNodeCount),
                "--output=" + root.resolve(name)));
    processes.add(up);
    return up;
  }

  private LiveChain getHost(int host) {
    return new LiveChain(root.resolve(Integer.toString(host)));
  }

  private static InetAddress getAddress(int host) throws IOException {
    return InetAddress.getByAddress(new byte[] {127, 0, 0, (byte) (host + 1)});
  }

  private static ClusterFile readClusterFile(LiveChain host) throws IOException {
    return JsonFiles.readFile(host.directory().resolve(ClusterFile.FILE_NAME), ClusterFile.class);
  }
}
