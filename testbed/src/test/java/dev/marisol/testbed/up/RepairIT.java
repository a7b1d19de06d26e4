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
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Repairs of a chain that is up, on real processes. */
@Timeout(600)
class RepairIT {
  private static final int HOST_COUNT = 5;

  /** The other tiers are on hosts 0 to 2. The replicas are on hosts 3, 4 and 0. */
  private static final String TOPOLOGY =
      "{gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 3}";

  @TempDir private Path root;
  private final List<MarisolProcess> processes = new ArrayList<>();
  private final Map<Integer, MarisolProcess> processesByHost = new TreeMap<>();

  @AfterEach
  void killProcesses() {
    processes.forEach(MarisolProcess::close);
  }

  @Test
  void oneMachineReplacesEveryReplicaAndStartsAgain() throws Exception {
    MarisolProcess up = startUp("chain");
    up.waitForOutput("Serving");
    LiveChain chain = new LiveChain(root.resolve("chain"));
    for (int replica = 0; replica < 3; replica++) {
      new BookingClient(chain.directory()).bookSeats(10 * replica, 10 * replica + 10);
      chain.injectFault(0, "kill store-0-" + replica);
      up.waitForOutput("store-0-%d has been rebuilt".formatted(replica));
      chain.waitUntilHealthy();
    }
    assertThat(chain.runCommand(2, "retire", "host-0")).contains("takes --hosts");
    stopProcess(up);
    FileUtils.copyDirectory(
        root.resolve("chain/data").toFile(), root.resolve("copy/data").toFile());

    startUp("copy").waitForOutput("Serving");
    assertThat(new BookingClient(root.resolve("copy")).listMissingBookings(30)).isEmpty();

    // As after a crash between the retirement of a directory and the write of repairs.json.
    Files.createDirectory(root.resolve("chain/data/store-0-0"));
    startUp("chain").waitForOutput("Serving");
    assertThat(new BookingClient(chain.directory()).listMissingBookings(30)).isEmpty();
    assertThat(chain.directory().resolve("data/store-0-0/raft.log")).exists();
    assertThat(chain.directory().resolve("data/store-0-0.replaced-by-256/raft.log")).exists();
  }

  @Test
  void hostsRebuildReplicaOfLostHostAndMoveOneOffRetiredHost() throws Exception {
    try (PortLease ports = new PortLease()) {
      int basePort = ports.acquirePorts(HOST_COUNT + 3 * (6 + 3));
      startHosts(basePort, 0, 1, 2, 3, 4);
      LiveChain chain = new LiveChain(root.resolve("0"));
      new BookingClient(chain.directory()).bookSeats(0, 20);

      processesByHost.get(3).close();
      chain.waitForStatus("host 1 [^\n]*store-0-0");
      chain.waitUntilHealthy();
      assertThat(chain.runCommand(2, "retire", "host-5")).contains("from host-0 to host-4");
      chain.runCommand(0, "retire", "host-4");
      chain.waitForStatus("host 4 is retired, and has 0 replicas left");
      chain.waitUntilHealthy();
      assertThat(chain.runCommand(2, "retire", "host-0")).contains("no host has room");
      new BookingClient(chain.directory()).bookSeats(20, 40);

      // The two new replicas start without the hosts of the ones that they replaced.
      for (int host : List.of(0, 1, 2, 4)) {
        stopProcess(processesByHost.get(host));
      }
      startHosts(basePort, 0, 1, 2);
      assertThat(new BookingClient(chain.directory()).listMissingBookings(40)).isEmpty();

      // The lost host returns with its old replica, and takes the last original one. Its restore
      // voids the marks, so only the shard's leader shows that the old directory is not needed.
      new LiveChain(root.resolve("3")).runCommand(0, "restore");
      startHosts(basePort, 3);
      MarisolProcess.waitUntil(
          "the retirement of its directory",
          () -> Files.exists(root.resolve("3/data/store-0-0.replaced-by-257/raft.log")));
      chain.injectFault(0, "kill store-0-2");
      chain.waitForStatus("host 3 [^\n]*store-0-2");
      chain.waitUntilHealthy();
      chain.injectFault(0, "kill store-0-0");
      new BookingClient(chain.directory()).bookSeats(40, 50);
      assertThat(new BookingClient(chain.directory()).listMissingBookings(50)).isEmpty();
    }
  }

  private void startHosts(int basePort, int... hosts) throws Exception {
    for (int host : hosts) {
      processesByHost.put(
          host,
          startUp(
              Integer.toString(host),
              "--hosts=127.0.0.1" + ",127.0.0.1".repeat(HOST_COUNT - 1),
              "--bind=127.0.0.1",
              "--host-index=" + host,
              "--base-port=" + basePort));
    }
    for (int host : hosts) {
      processesByHost.get(host).waitForOutput("Serving");
    }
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
                "--set=topology=" + TOPOLOGY,
                "--set=store.repair_delay=3s",
                "--output=" + root.resolve(name)));
    processes.add(up);
    return up;
  }

  private static void stopProcess(MarisolProcess up) throws Exception {
    up.getHandle().destroy();
    assertThat(up.waitForExit()).isZero();
  }
}
