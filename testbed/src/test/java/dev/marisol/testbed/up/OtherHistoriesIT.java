package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testbed.MarisolProcess;
import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Hosts whose directories are of a copy of the chain, or of the time before a restore. */
@Timeout(600)
@EnabledOnOs(OS.LINUX)
class OtherHistoriesIT {
  @TempDir private Path root;

  /** The replicas begin on hosts 3, 0 and 1. Host 2 has the cache node, which no booking needs. */
  @Test
  void hostThatMissedARestoreMovesNoReplica() throws Exception {
    try (LoopbackChain chain = new LoopbackChain(root, 4, 1, 3)) {
      chain.startHosts(0, 1, 2, 3);
      chain.createClient().bookSeats(0, 5);
      chain.stopHosts(0, 1, 2, 3);
      chain.saveImage("copy", 0, 1, 3);
      chain.startHosts(0, 1, 2, 3);
      chain.moveReplicas(3);
      chain.moveReplicas(0);
      chain.stopHosts(0, 1, 2, 3);

      // With only data/ put back, the later repairs.json would leave host 0's directory unused.
      chain.replaceDirectory("copy/0/data", "0/data");
      chain.getHost(0).runCommand(0, "restore");
      // A host that refuses replies for only 3 s more, so host 1 must already be polling.
      for (int host : new int[] {1, 0}) {
        chain.launchHosts(host);
        chain.getProcess(host).waitForOutput("Waiting for the other hosts");
      }
      chain.launchHosts(2, 3);
      assertThat(chain.waitForRefusal(0)).contains("data/store-0-1 would not be served");
      assertThat(chain.waitForRefusal(1)).contains("data/store-0-1 would not be served");
      chain.stopHosts(1, 2, 3);

      chain.loadImage("copy", 0, 1, 3);
      chain.getHost(0).runCommand(0, "restore");
      chain.launchHosts(0, 1, 3);
      chain.getProcess(3).waitForOutput("Serving");
      chain.startHosts(2);
      chain.getProcess(0).waitForOutput("Serving");

      assertThat(chain.getProcess(2).readOutput()).contains("Starting again");
      assertThat(chain.getProcess(0).readOutput()).doesNotContain("rebuilt");
      chain.getHost(0).waitUntilHealthy();
      assertThat(chain.createClient().listMissingBookings(5)).isEmpty();
    }
  }

  /** Host 1 has the only replica. Host 0 runs throughout its last start, with the right mark. */
  @Test
  void copyWithMoreBookingsNeitherServesNorReplacesTheMark() throws Exception {
    try (LoopbackChain chain = new LoopbackChain(root, 2, 1, 1)) {
      chain.startHosts(0, 1);
      chain.createClient().bookSeats(0, 5);
      chain.stopHosts(0, 1);
      chain.saveImage("original", 0, 1);
      chain.startHosts(0, 1);
      chain.createClient().bookSeats(100, 110);
      chain.stopHosts(0, 1);
      chain.saveImage("copy", 1);
      chain.loadImage("original", 0, 1);
      chain.startHosts(0, 1);
      chain.createClient().bookSeats(5, 8);
      MarisolProcess.waitUntil("a mark of 8", () -> readMarkedCount(chain, 0) == 8);
      chain.stopHosts(1);

      chain.loadImage("copy", 1);
      chain.launchHosts(1);

      assertThat(chain.waitForRefusal(1)).contains("15 on this host, 8 on host 0");
      assertThat(readMarkedCount(chain, 0)).isEqualTo(8);
    }
  }

  /** Host 1 has the only replica of shard 0, and host 0 that of shard 1. */
  @Test
  void emptyReplacementWithARestoredShardJoinsAChainThatWasRestoredBefore() throws Exception {
    try (LoopbackChain chain = new LoopbackChain(root, 2, 2, 1)) {
      FileUtils.forceMkdir(chain.getHost(0).directory().toFile());
      chain.getHost(0).runCommand(0, "restore");
      chain.startHosts(0, 1);
      chain.stopHosts(0, 1);
      FileUtils.cleanDirectory(chain.getHost(1).directory().toFile());
      chain.getHost(1).runCommand(0, "restore", "--shard=0");

      chain.launchHosts(0, 1);

      assertThat(chain.waitForStart(1)).as(chain.getProcess(1).readOutput()).isTrue();
    }
  }

  @Test
  void replicaThatKeptRunningIsHeldToThePresentMark() throws Exception {
    try (LoopbackChain chain = new LoopbackChain(root, 1, 1, 3)) {
      chain.startHosts(0);
      LiveChain host = chain.getHost(0);
      BookingClient riders = chain.createClient();
      riders.bookSeats(0, 5);
      host.waitUntilHealthy();
      chain.replaceDirectory("0/data", "old");
      host.injectFault(0, "partition store-0-2 --duration=10s");
      riders.bookSeats(5, 8);
      host.injectFault(0, "kill store-0-0");
      host.injectFault(0, "kill store-0-1");
      for (String name : List.of("store-0-0", "store-0-1")) {
        chain.replaceDirectory("old/" + name, "0/data/" + name);
        host.injectFault(0, "restart " + name + " --duration=1ms --wait");
      }

      // If the partition ends early on a busy machine, the third replica has the bookings.
      host.waitForStatus("high-water mark is 8|[0-9] +leader ");

      // A refused leader takes a moment to hand over.
      for (int attempt = 0; attempt < 10; attempt++) {
        assertThat(riders.sendRequest("GET", 7)).isNotEqualTo(404);
        Thread.sleep(200);
      }
    }
  }

  @Test
  void hostOfACopyOrOfAnotherChainChangesNoMembership() throws Exception {
    try (LoopbackChain chain = new LoopbackChain(root, 2, 1, 1)) {
      chain.startHosts(0, 1);
      chain.stopHosts(1);
      saveAddedHost();
      chain.startHosts(1);
      assertThat(chain.getProcess(1).readOutput()).contains("Starting again");
      assertThat(chain.getHost(0).getStatus()).doesNotContain("host 2");

      chain.stopHosts(1);
      Path marksFile = root.resolve("1").resolve(ChainMarks.FILE_NAME);
      Files.writeString(
          marksFile, Files.readString(marksFile).replaceAll("(\"shard_id\" : )[0-9]+", "$11"));
      saveAddedHost();

      chain.launchHosts(1);

      assertThat(chain.waitForRefusal(1)).contains("directories of different chains");
      assertThat(chain.getHost(0).getStatus()).doesNotContain("host 2");
    }
  }

  @Test
  @ExpectedToFail(
      value = "The directory equals that of a chain that never had the later bookings",
      withExceptions = AssertionError.class)
  void rollbackOfTheWholeDirectoryIsRefused() throws Exception {
    try (LoopbackChain chain = new LoopbackChain(root, 1, 1, 1)) {
      chain.startHosts(0);
      chain.stopHosts(0);
      chain.saveImage("old", 0);
      chain.startHosts(0);
      chain.createClient().bookSeats(0, 1);
      chain.stopHosts(0);

      chain.loadImage("old", 0);
      chain.launchHosts(0);

      chain.waitForRefusal(0);
    }
  }

  private void saveAddedHost() throws IOException {
    JsonFiles.replaceFile(
        root.resolve("1").resolve(MembershipFile.FILE_NAME),
        new MembershipFile(1, List.of("127.0.0.9"), List.of()));
  }

  private static int readMarkedCount(LoopbackChain chain, int host) throws IOException {
    return new ClusterData(chain.getHost(host).directory()).getMarks().getMark(0).bookingCount();
  }
}
