package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.node.process.PortLease;
import dev.marisol.testbed.MarisolProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * Hosts that join, and resizes that outlast their command. Host N is 127.0.0.(N + 1). Host 0 has
 * the gateway, host 1 the booking node and host 2 the cache node, and each has the replica of its
 * index.
 */
@Timeout(300)
@EnabledOnOs(OS.LINUX)
class MembershipIT {
  private static final String ADDED_HOST = "--added-hosts=127.0.0.4";

  private final List<MarisolProcess> processes = new ArrayList<>();
  private final Map<Integer, MarisolProcess> processesByHost = new TreeMap<>();
  @AutoClose private final PortLease ports = new PortLease();
  private final int basePort = ports.acquirePorts(63);

  @TempDir private Path root;

  MembershipIT() throws IOException {}

  @AfterEach
  void killProcesses() {
    processes.forEach(MarisolProcess::close);
  }

  @Test
  void hostAtANewAddressTakesOverFromALostOneAndIsRemembered() throws Exception {
    startHosts(List.of(0, 1, 2));
    LiveChain chain = getHost(0);
    new BookingClient(chain.directory()).bookSeats(0, 20);
    processesByHost.remove(1).close();
    chain.waitForStatus("store-0-1 cannot be rebuilt: no host has room");

    startHosts(List.of(3), ADDED_HOST);
    chain.waitForStatus("host 3 \\(127.0.0.4\\): store-0-1");
    chain.waitUntilHealthy();
    assertThat(getHost(2).runCommand(0, "scale", "booking", "1")).contains("now has booking-32");
    getHost(3).waitForStatus("booking-32 +\\d+ +up");
    new BookingClient(chain.directory()).bookSeats(20, 40);

    MarisolProcess refused = startHost("other", 3, "127.0.0.5", "--added-hosts=127.0.0.5");
    assertThat(refused.waitForExit()).isEqualTo(2);
    assertThat(refused.readOutput()).contains("have joined, 127.0.0.4, got 127.0.0.5");

    // The original hosts start with their original command, and the shard needs the added one.
    for (MarisolProcess process : processesByHost.values()) {
      stopProcess(process);
    }
    processesByHost.put(3, startHost("3", 3, "127.0.0.4", ADDED_HOST));
    startHosts(List.of(0, 2));
    chain.waitForStatus("^(?!.*booking-0 ).*booking-32 +\\d+ +up");
    chain.waitUntilHealthy();
    chain.injectFault(0, "kill store-0-2");
    BookingClient riders = new BookingClient(chain.directory());
    assertThat(riders.listMissingBookings(40)).isEmpty();
    assertThat(riders.countSoldSeats(39)).isOne();
  }

  /** The tier starts below the minimum, and host 0 is lost during the start delay. */
  @Test
  void autoscalerOutlastsTheHostThatDecides() throws Exception {
    String autoscaler =
        "--set=autoscaler.booking={min_count: 3, max_count: 4, start_delay: 12s, interval: 2s}";
    startHosts(List.of(0, 1, 2), autoscaler);
    processesByHost.remove(0).close();

    getHost(2).waitForStatus("^(.*booking-\\d +\\d+ +up){3}");
    assertThat(getHost(2).getStatus()).doesNotContainPattern("host 0 [^\\n]*booking");
    assertThat(getHost(2).runCommand(2, "scale", "booking", "2")).contains("autoscaler");
  }

  @Test
  void oneMachineKeepsItsResizesUntilTheScenarioChangesTheTier() throws Exception {
    LiveChain chain = new LiveChain(root.resolve("chain"));
    String counts =
        "--set=topology={gateways: 2, booking_nodes: 2, cache_nodes: %d, store_shards: 1}";
    MarisolProcess up = startUp("chain", counts.formatted(1));
    up.waitForOutput("Serving");
    chain.runCommand(0, "scale", "gateway", "1");
    chain.runCommand(0, "scale", "booking", "1");
    chain.runCommand(0, "scale", "cache", "3");
    up.close();

    startUp("chain", counts.formatted(2)).waitForOutput("Serving");
    chain.waitForStatus("^(?!.*(gateway-1|booking-1|cache-2)).*cache-1 +\\d+ +up");
    new BookingClient(chain.directory()).bookSeats(0, 10);
  }

  private void startHosts(List<Integer> hosts, String... options) throws Exception {
    for (int host : hosts) {
      processesByHost.put(
          host, startHost(Integer.toString(host), host, "127.0.0." + (host + 1), options));
    }
    for (int host : hosts) {
      processesByHost.get(host).waitForOutput("Serving");
    }
  }

  private MarisolProcess startHost(String name, int host, String address, String... options)
      throws IOException {
    return startUp(
        name,
        ArrayUtils.addAll(
            options,
            "--hosts=127.0.0.1,127.0.0.2,127.0.0.3",
            "--bind=" + address,
            "--host-index=" + host,
            "--base-port=" + basePort));
  }

  private MarisolProcess startUp(String name, String... options) throws IOException {
    MarisolProcess up =
        new MarisolProcess(
            Files.createTempDirectory(root, "up"),
            ArrayUtils.insert(
                0,
                options,
                "up",
                "--scale=0.1",
                "--set=topology={gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1}",
                "--set=store.repair_delay=3s",
                "--output=" + root.resolve(name)));
    processes.add(up);
    return up;
  }

  private LiveChain getHost(int host) {
    return new LiveChain(root.resolve(Integer.toString(host)));
  }

  private static void stopProcess(MarisolProcess up) throws Exception {
    up.getHandle().destroy();
    assertThat(up.waitForExit()).isZero();
  }
}
