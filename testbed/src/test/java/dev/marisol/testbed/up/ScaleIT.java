package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.node.process.PortLease;
import dev.marisol.testbed.MarisolProcess;
import dev.marisol.testbed.cluster.ClusterFile;
import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * Scales a chain of three hosts. Host 0 has gateway-0. The spares of each tier go to the hosts in
 * turn: booking-1 to host 1, booking-2 to host 2, and so on.
 */
@Timeout(240)
@EnabledOnOs(OS.LINUX)
class ScaleIT {
  private static final int CONNECTION_FAILED = -1;

  private final List<MarisolProcess> runners = new ArrayList<>();
  @AutoClose private final PortLease ports = new PortLease();
  private final int basePort = ports.acquirePorts(63);
  @TempDir private Path directory;

  ScaleIT() throws IOException {}

  @AfterEach
  void stopHosts() throws Exception {
    for (MarisolProcess runner : runners) {
      runner.getHandle().destroy();
      runner.waitForExit();
    }
  }

  @Test
  void scalesUnderLoadFromAnyHostAndWithoutALostOne() throws Exception {
    for (int host = 0; host < 3; host++) {
      runners.add(startHost(host));
    }
    for (MarisolProcess runner : runners) {
      runner.waitForOutput("Serving");
    }
    LiveChain first = getHost(0);
    LiveChain second = getHost(1);
    first.waitUntilHealthy();
    BookingClient client = new BookingClient(first.directory());
    client.bookSeats(0, 1);
    AtomicBoolean isDone = new AtomicBoolean();
    FutureTask<Integer> load = new FutureTask<>(() -> bookWithoutRetries(client, isDone));
    new Thread(load).start();

    assertThat(first.runCommand(0, "scale", "booking", "2")).contains("booking-0, booking-1");
    second.runCommand(0, "scale", "cache", "3");
    second.injectFault(0, "drain booking-0 --duration 1s --wait");
    first.runCommand(0, "scale", "gateway", "2");
    assertThat(readClusterFile(first).gateways()).hasSize(2);
    assertThat(listStatusesOfADrainedGateway(first))
        .startsWith(200)
        .contains(503)
        .endsWith(CONNECTION_FAILED);
    second.runCommand(0, "scale", "cache", "1");
    first.waitForStatus("^(?!.*cache-[12])(?=.*booking-1 +\\d+ +up)(?=.*gateway-1 +\\d+ +up)");
    isDone.set(true);
    assertThat(client.listMissingBookings(load.get())).isEmpty();

    assertThat(first.runCommand(2, "scale", "cache", "0")).contains("from 1 to 32", "got 0");
    assertThat(first.runCommand(2, "scale", "store", "2")).contains("gateway, booking or cache");
    assertThat(first.injectFault(2, "drain cache-0 --duration 1s")).contains("must leave a node");
    assertThat(first.injectFault(2, "pause cache-1 --duration 1s")).contains("has no cache-1");

    runners.get(2).getHandle().destroyForcibly();
    runners.get(2).waitForExit();
    first.waitForStatus("host 2 \\S+ does not reply");
    assertThat(first.runCommand(2, "scale", "booking", "32")).contains("nothing was changed");
    assertThat(first.runCommand(0, "scale", "booking", "3"))
        .contains("booking-0, booking-1, booking-3");

    runners.set(2, startHost(2));
    runners.get(2).waitForOutput("Serving");
    getHost(2).waitForStatus("^(?!.*booking-2).*booking-3 +\\d+ +up");
  }

  /** Drains gateway-1 while a client that ignores the membership keeps reading from it. */
  private static List<Integer> listStatusesOfADrainedGateway(LiveChain host) throws Exception {
    HttpClient client = GatewayClient.createHttpClient();
    String url = readClusterFile(host).gateways().get(1) + "/v1/trains/0/days/0/availability";
    FutureTask<String> drain =
        new FutureTask<>(() -> host.injectFault(0, "drain gateway-1 --duration 3s --wait"));
    List<Integer> statuses = new ArrayList<>();
    try {
      while (true) {
        statuses.add(
            client
                .send(HttpRequest.newBuilder(URI.create(url)).build(), BodyHandlers.discarding())
                .statusCode());
        if (statuses.size() == 1) {
          new Thread(drain).start();
        }
        Thread.sleep(50);
      }
    } catch (IOException stopped) {
      statuses.add(CONNECTION_FAILED);
    }
    drain.get();
    return statuses;
  }

  /** Returns the number of the first booking that it has not made. */
  private static int bookWithoutRetries(BookingClient client, AtomicBoolean isDone)
      throws Exception {
    int number = 1;
    for (; !isDone.get(); number++) {
      assertThat(client.sendRequest("PUT", number)).as("booking %d", number).isEqualTo(201);
      client.countSoldSeats(number);
      Thread.sleep(20);
    }
    return number;
  }

  private static ClusterFile readClusterFile(LiveChain host) throws IOException {
    return JsonFiles.readFile(host.directory().resolve(ClusterFile.FILE_NAME), ClusterFile.class);
  }

  private LiveChain getHost(int hostIndex) {
    return new LiveChain(directory.resolve("host-" + hostIndex));
  }

  private MarisolProcess startHost(int hostIndex) throws IOException {
    return MarisolProcess.startHost(
        directory,
        hostIndex,
        basePort,
        "up",
        "--output=" + getHost(hostIndex).directory(),
        "--set=topology={gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1}",
        "--set=scale=0.1");
  }
}
