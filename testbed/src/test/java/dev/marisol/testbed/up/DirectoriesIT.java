package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.node.process.PortLease;
import dev.marisol.testbed.MarisolProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What commands do with a directory that holds bookings or a user's files. */
@Timeout(180)
@EnabledOnOs(OS.LINUX)
class DirectoriesIT {
  private static final String TOPOLOGY =
      "--set=topology={gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 2, replicas: 1}";

  @TempDir private static Path backup;
  @TempDir private Path temporaryDirectory;
  @TempDir private Path output;

  @BeforeAll
  static void createBackup(@TempDir Path logDirectory) throws Exception {
    try (MarisolProcess up =
        new MarisolProcess(logDirectory, "up", "--scale=0.1", TOPOLOGY, "--output=" + backup)) {
      up.waitForOutput("Serving");
      up.getHandle().destroy();
      assertThat(up.waitForExit()).isZero();
    }
  }

  @Test
  void leavesNoCopyOfTheData() {
    assertThat(backup.resolve("data")).isDirectoryNotContaining("glob:**.saved");
  }

  @Test
  void takesLayoutFromDataAndSurvivesWrongCommand() throws Exception {
    restoreData();
    Path oldCopy = Files.createDirectories(output.resolve("data/store-0-0.saved"));

    assertThat(runRefusedUp("--scale=0.2", TOPOLOGY)).contains("holds bookings for", "trains 140");
    assertThat(output).isDirectoryNotContaining("glob:**{.json,logs}");

    try (MarisolProcess up = startUp(TOPOLOGY.replace("store_shards: 2, ", ""))) {
      up.waitForOutput("Serving");
      assertThat(up.readOutput()).contains("scale 0.1 and store_shards 2, as the stored bookings");
      assertThat(oldCopy).doesNotExist();
      up.getHandle().destroy();
      assertThat(up.waitForExit()).isZero();
    }
  }

  @Test
  void reopensDataAloneWithTheOriginalCommand() throws Exception {
    restoreData();

    try (MarisolProcess up = startUp("--scale=0.1", TOPOLOGY)) {
      up.waitForOutput("Serving");
      up.getHandle().destroy();
      assertThat(up.waitForExit()).isZero();
    }
  }

  @Test
  void refusesDataOfReplicasThatMoveToAnotherHost() throws Exception {
    restoreData();
    try (PortLease ports = new PortLease()) {
      assertThat(
              runRefusedUp(
                  "--scale=0.1",
                  TOPOLOGY,
                  "--hosts=127.0.0.1,127.0.0.1",
                  "--bind=127.0.0.1",
                  "--host-index=0",
                  "--base-port=" + ports.acquirePorts(2 + 3 * 5)))
          .contains("holds the replicas [store-0-0, store-1-0]");
    }
  }

  @Test
  void refusesHostIndexOfAnotherMachine() throws Exception {
    try (PortLease ports = new PortLease()) {
      assertThat(
              runRefusedUp(
                  "--scale=0.1",
                  TOPOLOGY,
                  "--hosts=127.0.0.1,127.0.0.1",
                  "--bind=127.0.0.2",
                  "--host-index=0",
                  "--base-port=" + ports.acquirePorts(2 + 3 * 5)))
          .contains("--host-index 0 must be this machine");
    }
  }

  @Test
  void refusesToStartShardWithoutItsFiles() throws Exception {
    restoreData();
    PathUtils.deleteDirectory(output.resolve("data/store-1-0"));
    assertThat(runRefusedUp("--scale=0.1", TOPOLOGY)).contains("has no files of store-1");

    PathUtils.deleteDirectory(output.resolve("data"));
    PathUtils.copyFileToDirectory(backup.resolve("data-layout.json"), output);
    assertThat(runRefusedUp("--scale=0.1", TOPOLOGY)).contains("has no files of store-0");
  }

  @ParameterizedTest
  @ValueSource(strings = {".log", "raft.log"})
  void refusesToStartShardWhoseFilesAreEmpty(String suffix) throws Exception {
    restoreData();
    for (Path file : StoredReplica.listFiles(output.resolve("data/store-1-0"))) {
      if (file.toString().endsWith(suffix)) {
        Files.write(file, new byte[0]);
      }
    }

    assertThat(runRefusedUp("--scale=0.1", TOPOLOGY)).contains("has no valid files of store-1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cluster.json", "control.json", "host-replicas.json"})
  void keepsFileOfTheUser(String name) throws Exception {
    Path file = Files.writeString(output.resolve(name), "{\"format_version\": 1}");

    assertThat(runRefusedUp(file.toString(), "--scale=0.1", TOPOLOGY)).contains(name);
    assertThat(file).hasContent("{\"format_version\": 1}");
  }

  /** Without {@code data-layout.json}, only the other shard's files show that the chain has run. */
  @ParameterizedTest
  @ValueSource(strings = {"data", "data-layout.json data/store-0-0 data/store-0-1 data/store-0-2"})
  void refusesToStartShardWhoseFilesEveryHostHasLost(String lostPaths) throws Exception {
    try (PortLease ports = new PortLease()) {
      int basePort = ports.acquirePorts(3 + 3 * 9);
      for (boolean hasFiles : List.of(true, false)) {
        try (MarisolProcess first = startHost(0, basePort);
            MarisolProcess second = startHost(1, basePort);
            MarisolProcess third = startHost(2, basePort)) {
          for (MarisolProcess host : List.of(first, second, third)) {
            MarisolProcess.waitUntil(
                "a refusal or a start",
                () -> !host.getHandle().isAlive() || host.readOutput().contains("Serving"));
            assertThat(host.readOutput())
                .contains(hasFiles ? "Serving" : "no host has files of store-0");
          }
          for (MarisolProcess host : List.of(first, second, third)) {
            host.getHandle().destroy();
            assertThat(host.waitForExit()).isEqualTo(hasFiles ? 0 : 2);
          }
        }
        for (int hostIndex = 0; hostIndex < 3; hostIndex++) {
          for (String lostPath : lostPaths.split(" ", -1)) {
            FileUtils.deleteQuietly(output.resolve(hostIndex + "/" + lostPath).toFile());
          }
        }
      }
    }
  }

  @Test
  void refusesToRestartOnlyReplicaWithoutItsFiles() throws Exception {
    restoreData();
    Path replica = output.resolve("data/store-1-0");
    String restart = "restart store-1-0 --duration=1ms --wait";
    try (MarisolProcess up = startUp("--scale=0.1", TOPOLOGY)) {
      up.waitForOutput("Serving");
      Path moved = Files.move(replica, temporaryDirectory.resolve("moved"));

      new LiveChain(output).injectFault(0, "restart store-1-0 --duration=2s");
      up.waitForOutput("store-1-0 died: cannot start");
      assertThat(new LiveChain(output).injectFault(3, restart)).contains("has a raft.log");
      Files.move(moved, replica);
      new LiveChain(output).injectFault(0, restart);
    }
  }

  @Test
  void refusesNewDirectoryForTheOnlyReplicaOfShardThatHasRun() throws Exception {
    try (PortLease ports = new PortLease()) {
      int basePort = ports.acquirePorts(3 + 3 * 6);
      try (MarisolProcess first = startHost(TOPOLOGY, 2, 0, basePort)) {
        try (MarisolProcess second = startHost(TOPOLOGY, 2, 1, basePort)) {
          first.waitForOutput("Serving");
          second.waitForOutput("Serving");
          second.getHandle().destroy();
          second.waitForExit();
        }
        Files.move(output.resolve("1"), output.resolve("moved"));
        for (int attempt = 0; attempt < 2; attempt++) {
          try (MarisolProcess second = startHost(TOPOLOGY, 2, 1, basePort)) {
            MarisolProcess.waitUntil(
                "a refusal or a start",
                () -> !second.getHandle().isAlive() || second.readOutput().contains("Serving"));
            assertThat(second.readOutput()).contains("has no files of store-0");
            assertThat(second.waitForExit()).isEqualTo(2);
          }
        }
        new LiveChain(output.resolve("1")).runCommand(0, "restore");
        try (MarisolProcess second = startHost(TOPOLOGY, 2, 1, basePort)) {
          second.waitForOutput("Serving");
        }
      }
    }
  }

  @Test
  void interruptedStartDeletesNoFileThatAppearedMeanwhile() throws Exception {
    try (MarisolProcess up = startUp("--scale=0.1", TOPOLOGY)) {
      up.waitForOutput("Starting");
      LiveChain.sendSignal("STOP", up.getHandle().pid());
      PathUtils.copyDirectory(backup.resolve("data"), output.resolve("restored"));
      Files.move(output.resolve("data"), output.resolve("replaced"));
      Files.move(output.resolve("restored"), output.resolve("data"));
      up.getHandle().destroy();
      LiveChain.sendSignal("CONT", up.getHandle().pid());
      up.waitForExit();
    }

    assertThat(StoredReplica.listFiles(output.resolve("data/store-0-0"))).hasSize(2);
  }

  private MarisolProcess startHost(int hostIndex, int basePort) throws IOException {
    String topology = TOPOLOGY.replace("replicas: 1", "replicas: 3");
    return startHost(topology, 3, hostIndex, basePort);
  }

  private MarisolProcess startHost(String topology, int hostCount, int hostIndex, int basePort)
      throws IOException {
    return new MarisolProcess(
        Files.createTempDirectory(temporaryDirectory, "host"),
        "up",
        "--scale=0.1",
        topology,
        "--hosts=127.0.0.1" + ",127.0.0.1".repeat(hostCount - 1),
        "--bind=127.0.0.1",
        "--host-index=" + hostIndex,
        "--base-port=" + basePort,
        "--output=" + output.resolve(Integer.toString(hostIndex)));
  }

  private void restoreData() throws IOException {
    PathUtils.copyDirectory(backup.resolve("data"), output.resolve("data"));
  }

  private MarisolProcess startUp(String... options) throws IOException {
    return new MarisolProcess(
        temporaryDirectory, ArrayUtils.insert(0, options, "up", "--output=" + output));
  }

  private String runRefusedUp(String... options) throws Exception {
    try (MarisolProcess up = startUp(options)) {
      MarisolProcess.waitUntil(
          "a refusal or a start",
          () -> !up.getHandle().isAlive() || up.readOutput().contains("Starting"));
      assertThat(up.readOutput()).doesNotContain("Starting");
      assertThat(up.waitForExit()).as(up.readOutput()).isEqualTo(2);
      return up.readOutput();
    }
  }
}
