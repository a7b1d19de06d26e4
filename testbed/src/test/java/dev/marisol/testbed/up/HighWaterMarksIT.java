package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.node.process.PortLease;
import dev.marisol.testbed.MarisolProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Directories that look healthy to their replicas, but are not the chain's latest. */
@Timeout(180)
@EnabledOnOs(OS.LINUX)
class HighWaterMarksIT {
  private static final long MAX_STALENESS_MILLIS = 2000;

  /** The gateway, the booking node and the cache node each have one of the earlier hosts. */
  private static final int STORE_HOST_INDEX = 3;

  /** One port for each of the four hosts, three for each node, and three more for the replica. */
  private static final int HOST_PORT_COUNT = 4 + 3 * 4 + 3;

  /** The same for three hosts and three replicas. */
  private static final int REPLICATED_PORT_COUNT = 3 + 3 * 6 + 3 * 3;

  @TempDir private Path root;
  private final List<MarisolProcess> processes = new ArrayList<>();

  @AfterEach
  void stopProcesses() {
    processes.forEach(MarisolProcess::close);
  }

  @Test
  void oldDirectoryServesOnlyAfterARestore() throws Exception {
    MarisolProcess up = startServing("chain", 1);
    LiveChain chain = new LiveChain(root.resolve("chain"));
    BookingClient riders = new BookingClient(chain.directory());
    riders.bookSeats(0, 5);
    replaceDirectory("chain/data", "old");
    riders.bookSeats(5, 8);
    assertThat(chain.runCommand(2, "restore")).contains("in use");
    // No wait follows the last booking, so only the stop itself can save its mark.
    stopProcess(up);
    replaceDirectory("old", "chain/data");

    assertRefused(startUp("chain", 1), 3, "has 5 bookings, and the high-water mark is 8");
    assertThat(new LiveChain(root.resolve("chain/data")).runCommand(2, "restore"))
        .contains("must be the --output of marisol up");
    assertThat(root.resolve("chain/data")).isDirectoryNotContaining("glob:**.{json,lock}");
    assertThat(chain.runCommand(0, "restore")).contains("8 bookings");
    startServing("chain", 1);
    assertThat(new BookingClient(chain.directory()).listMissingBookings(8))
        .containsExactly(5, 6, 7);
  }

  @Test
  void shardThatRestartsOnOldDirectoriesAnswersNothing() throws Exception {
    MarisolProcess up = startServing("chain", 3);
    LiveChain chain = new LiveChain(root.resolve("chain"));
    BookingClient riders = new BookingClient(chain.directory());
    riders.bookSeats(0, 5);
    chain.injectFault(0, "kill store-0");
    replaceDirectory("chain/data", "old");
    chain.injectFault(0, "restart store-0 --duration=1ms --wait");
    riders.bookSeats(5, 8);
    waitForMark("chain", 8);
    chain.injectFault(0, "kill store-0");
    replaceDirectory("chain/data", "latest");
    replaceDirectory("old", "chain/data");
    chain.injectFault(0, "restart store-0 --duration=1ms --wait");

    up.waitForOutput("has 5 bookings, and the high-water mark is 8");
    assertThat(riders.sendRequest("GET", 7)).isGreaterThanOrEqualTo(503);
    assertThat(riders.sendRequest("PUT", 9)).isGreaterThanOrEqualTo(503);

    chain.injectFault(0, "kill store-0");
    replaceDirectory("latest", "chain/data");
    chain.injectFault(0, "restart store-0 --duration=1ms --wait");
    assertThat(riders.listMissingBookings(8)).isEmpty();
  }

  /** The chain has no booking yet, so only its id tells the two apart. */
  @Test
  void majorityOfAnotherChainIsNotServed() throws Exception {
    stopProcess(startServing("chain", 3));
    MarisolProcess other = startServing("other", 3);
    new BookingClient(root.resolve("other")).bookSeats(0, 3);
    stopProcess(other);
    replaceDirectory("other/data/store-0-0", "chain/data/store-0-0");
    replaceDirectory("other/data/store-0-1", "chain/data/store-0-1");

    MarisolProcess refused = startUp("chain", 3);
    assertRefused(refused, 3, "from another chain");
    assertThat(refused.readOutput()).doesNotContain("store-0-2");
  }

  @Test
  void markIncludesEveryBookingBeforeAStopUnderLoad() throws Exception {
    MarisolProcess up = startServing("chain", 1);
    BookingClient riders = new BookingClient(root.resolve("chain"));
    riders.bookSeats(0, 20);
    up.getHandle().destroy();
    int acknowledgedCount = riders.bookUntilDisconnected(20);
    assertThat(up.waitForExit()).isZero();

    assertThat(readMarkedCount("chain")).isGreaterThanOrEqualTo(acknowledgedCount);
  }

  /** Ctrl-C in a terminal signals the nodes too. The old directories lack only one booking. */
  @ParameterizedTest
  @CsvSource({"KILL, 1", "INT, 3"})
  void directoriesThatLackOnlyTheLastBookingAreRefusedAfterACrash(String signal, int replicaCount)
      throws Exception {
    MarisolProcess up = startServing("chain", replicaCount);
    BookingClient riders = new BookingClient(root.resolve("chain"));
    String processIds =
        Stream.concat(up.getHandle().descendants(), Stream.of(up.getHandle()))
            .map(process -> Long.toString(process.pid()))
            .collect(Collectors.joining(" "));
    riders.bookSeats(0, 5);
    replaceDirectory("chain/data", "old");
    // A shell that waits for its input sends the signal within a millisecond of the reply.
    Process shell =
        new ProcessBuilder("sh", "-c", "read line; kill -s %s %s".formatted(signal, processIds))
            .start();
    riders.bookSeats(5, 6);
    shell.getOutputStream().close();
    up.waitForExit();

    replaceDirectory("old", "chain/data");
    assertRefused(
        startUp("chain", replicaCount), 3, "has 5 bookings, and the high-water mark is 6");
  }

  /**
   * The last host has the only replica and no other node, and returns as from an image of its whole
   * disk. The other tiers run throughout, so they have seen later terms and versions of the shard.
   */
  @Test
  void otherHostRemembersWhatAnOldImageOfAHostLacks() throws Exception {
    String storeName = Integer.toString(STORE_HOST_INDEX);
    try (PortLease ports = new PortLease()) {
      int basePort = ports.acquirePorts(HOST_PORT_COUNT);
      for (int hostIndex = 0; hostIndex <= STORE_HOST_INDEX; hostIndex++) {
        startHost(hostIndex, basePort);
      }
      for (MarisolProcess host : processes) {
        host.waitForOutput("Serving");
      }
      MarisolProcess storeHost = processes.get(STORE_HOST_INDEX);
      LiveChain storeChain = new LiveChain(root.resolve(storeName));
      BookingClient riders = new BookingClient(root.resolve("0"));
      riders.bookSeats(0, 5);
      waitForMark(storeName, 5);
      replaceDirectory(storeName, "image");
      // Each start adds a term, and the image gets only two starts.
      for (int restart = 0; restart < 3; restart++) {
        storeChain.injectFault(0, "restart store-0 --duration=1ms --wait");
        riders.bookSeats(5 + restart, 6 + restart);
      }
      riders.bookSeats(8, 20);
      waitForMark("0", 20);
      assertThat(List.of(riders.countSoldSeats(7), riders.countSoldSeats(20)))
          .containsExactly(1, 0);
      stopProcess(storeHost);
      replaceDirectory("image", storeName);

      assertRefused(
          startHost(STORE_HOST_INDEX, basePort),
          3,
          "has 5 bookings, and the high-water mark is 20");
      storeChain.runCommand(0, "restore");
      storeHost = startHost(STORE_HOST_INDEX, basePort);
      storeHost.waitForOutput("Serving");
      assertThat(riders.listMissingBookings(8)).containsExactly(5, 6, 7);
      waitForMark("0", 5);

      // These bookings share a key, and take the shard's version past the one before the restore.
      for (int soldCount = 1; soldCount <= 20; soldCount++) {
        int number = 20 + soldCount * BookingClient.KEY_COUNT;
        riders.bookSeats(number, number + 1);
        if (soldCount % 10 == 0) {
          Thread.sleep(MAX_STALENESS_MILLIS);
          assertThat(List.of(riders.countSoldSeats(7), riders.countSoldSeats(20)))
              .containsExactly(0, soldCount);
        }
      }

      stopProcess(storeHost);
      replaceDirectory("image", storeName);
      Path marksFile = root.resolve(storeName).resolve(ChainMarks.FILE_NAME);
      Files.writeString(
          marksFile, Files.readString(marksFile).replaceAll("(\"shard_id\" : )[0-9]+", "$11"));
      assertRefused(startHost(STORE_HOST_INDEX, basePort), 2, "directories of different chains");
    }
  }

  /** The last host has the marks of a copy that ran further by itself. */
  @Test
  void rollingRestartDoesNotSpreadOneHostsWrongMarks() throws Exception {
    try (PortLease ports = new PortLease()) {
      int basePort = ports.acquirePorts(REPLICATED_PORT_COUNT);
      List<MarisolProcess> hosts = new ArrayList<>();
      for (int hostIndex = 0; hostIndex < 3; hostIndex++) {
        hosts.add(startHost(hostIndex, 3, 3, basePort));
      }
      for (MarisolProcess host : hosts) {
        host.waitForOutput("Serving");
      }
      new BookingClient(root.resolve("0")).bookSeats(0, 5);
      waitForMark("2", 5);
      stopProcess(hosts.get(2));
      Path marksFile = root.resolve("2").resolve(ChainMarks.FILE_NAME);
      Files.writeString(
          marksFile,
          Files.readString(marksFile).replaceAll("(\"booking_count\" : )[0-9]+", "$11000"));
      startHost(2, 3, 3, basePort).waitForOutput("replicates but will not lead");

      for (int hostIndex = 0; hostIndex < 2; hostIndex++) {
        stopProcess(hosts.get(hostIndex));
        startHost(hostIndex, 3, 3, basePort).waitForOutput("Serving");
        assertThat(readMarkedCount(Integer.toString(hostIndex))).isEqualTo(5);
      }
      BookingClient riders = new BookingClient(root.resolve("0"));
      riders.bookSeats(5, 8);
      assertThat(riders.listMissingBookings(8)).isEmpty();
      assertThat(readMarkedCount("2")).isEqualTo(1000);
    }
  }

  private int readMarkedCount(String name) throws IOException {
    return new ClusterData(root.resolve(name)).getMarks().getMark(0).bookingCount();
  }

  private void waitForMark(String name, int bookingCount) throws Exception {
    MarisolProcess.waitUntil(
        "a mark of " + bookingCount, () -> readMarkedCount(name) == bookingCount);
  }

  private static void assertRefused(MarisolProcess up, int expectedStatus, String expectedMessage)
      throws Exception {
    MarisolProcess.waitUntil(
        "a refusal or a start",
        () -> !up.getHandle().isAlive() || up.readOutput().contains("Serving"));
    assertThat(up.readOutput()).doesNotContain("Serving").contains(expectedMessage);
    assertThat(up.waitForExit()).isEqualTo(expectedStatus);
  }

  private void replaceDirectory(String source, String destination) throws IOException {
    FileUtils.deleteDirectory(root.resolve(destination).toFile());
    FileUtils.copyDirectory(root.resolve(source).toFile(), root.resolve(destination).toFile());
  }

  private static void stopProcess(MarisolProcess up) throws Exception {
    up.getHandle().destroy();
    assertThat(up.waitForExit()).isZero();
  }

  private MarisolProcess startServing(String name, int replicaCount) throws Exception {
    MarisolProcess up = startUp(name, replicaCount);
    up.waitForOutput("Serving");
    return up;
  }

  private MarisolProcess startHost(int hostIndex, int basePort) throws IOException {
    return startHost(hostIndex, STORE_HOST_INDEX + 1, 1, basePort);
  }

  private MarisolProcess startHost(int hostIndex, int hostCount, int replicaCount, int basePort)
      throws IOException {
    return startUp(
        Integer.toString(hostIndex),
        replicaCount,
        "--hosts=127.0.0.1" + ",127.0.0.1".repeat(hostCount - 1),
        // A stale entry must not expire before the test reads it.
        "--set=cache.ttl=10m",
        "--bind=127.0.0.1",
        "--host-index=" + hostIndex,
        "--base-port=" + basePort);
  }

  private MarisolProcess startUp(String name, int replicaCount, String... options)
      throws IOException {
    MarisolProcess up =
        new MarisolProcess(
            Files.createTempDirectory(root, "up"),
            ArrayUtils.insert(
                0,
                options,
                "up",
                "--scale=0.1",
                "--set=topology={gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: %d}"
                    .formatted(replicaCount),
                "--output=" + root.resolve(name)));
    processes.add(up);
    return up;
  }
}
