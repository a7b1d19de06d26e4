package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.node.process.PortLease;
import dev.marisol.testbed.MarisolProcess;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Restores the backup of a chain of three hosts, which was taken while one of them was lost. */
@Timeout(180)
@EnabledOnOs(OS.LINUX)
class BackupIT {
  private static final int BOOKING_COUNT = 60;
  private static final String TOPOLOGY =
      "--set=topology={gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 2}";
  private static final int PORT_COUNT = 3 + 3 * 9;

  @TempDir private static Path backup;
  @TempDir private Path directory;
  private final List<MarisolProcess> processes = new ArrayList<>();

  @BeforeAll
  static void createBackup(@TempDir Path root) throws Exception {
    try (PortLease ports = new PortLease()) {
      int basePort = ports.acquirePorts(PORT_COUNT);
      // Host 2 has the only cache node, which bookings do not need.
      try (MarisolProcess first = startHost(root, 0, basePort);
          MarisolProcess second = startHost(root, 1, basePort);
          MarisolProcess third = startHost(root, 2, basePort)) {
        for (MarisolProcess host : List.of(first, second, third)) {
          host.waitForOutput("Serving");
        }
        BookingClient riders = new BookingClient(root.resolve("0"));
        riders.bookSeats(0, BOOKING_COUNT);
        third.close();
        LiveChain chain = new LiveChain(root.resolve("1"));

        assertThat(chain.runCommand(0, "backup", backup.toString()))
            .contains("Saved " + BOOKING_COUNT + " bookings");
        assertThat(chain.runCommand(2, "backup", backup.toString())).contains("new or empty");
        riders.bookSeats(BOOKING_COUNT, BOOKING_COUNT + 1);
      }
    }
  }

  @AfterEach
  void stopProcesses() {
    processes.forEach(MarisolProcess::close);
  }

  @Test
  void restoresOnOneHostWithoutOptionsAndKeepsLaterBookings() throws Exception {
    Path output = copyBackup("restored");
    // As with the mount point of a data disk.
    Files.createDirectories(output.resolve("data/lost+found"));
    MarisolProcess up = startUp(output);
    up.waitForOutput("Serving");
    BookingClient riders = new BookingClient(output);
    assertThat(riders.listMissingBookings(BOOKING_COUNT + 1)).containsExactly(BOOKING_COUNT);
    riders.bookSeats(BOOKING_COUNT, BOOKING_COUNT + 10);

    Path interrupted = copyBackup("interrupted");
    Files.delete(interrupted.resolve("ledger-backup/manifest.json"));
    assertThat(new LiveChain(output).runCommand(0, "backup", interrupted.toString()))
        .contains("Saved " + (BOOKING_COUNT + 10));
    up.getHandle().destroy();
    up.waitForExit();

    // An override leaves the rest of the backup's scenario in effect.
    up = startUp(output, "--set=store.repair_delay=90s");
    up.waitForOutput("Starting 9 nodes");
    up.waitForOutput("Serving");
    assertThat(new BookingClient(output).listMissingBookings(BOOKING_COUNT + 10)).isEmpty();

    up.getHandle().destroy();
    up.waitForExit();
    FileUtils.copyDirectory(interrupted.toFile(), output.toFile());
    up = startUp(output);
    up.waitForOutput("data was not restored from it");
    assertThat(up.waitForExit()).isEqualTo(2);
  }

  @Test
  void restoresOnSeveralHosts() throws Exception {
    try (PortLease ports = new PortLease()) {
      int basePort = ports.acquirePorts(PORT_COUNT);
      for (int host = 0; host < 3; host++) {
        Path output = copyBackup(Integer.toString(host));
        // As after a crash during the first restore.
        Files.createDirectories(output.resolve("data/store-0-" + host));
        Files.createFile(output.resolve("data/restoring"));
        Files.createFile(output.resolve("data/store-0-" + host + "/bookings.log"));
        processes.add(startHost(directory, host, basePort));
      }
      for (MarisolProcess host : processes) {
        host.waitForOutput("Serving");
      }

      assertThat(new BookingClient(directory.resolve("0")).listMissingBookings(BOOKING_COUNT))
          .isEmpty();

      // A replacement without the backup lacks its scenario.
      processes.get(2).close();
      MarisolProcess replacement =
          MarisolProcess.startHost(
              directory, 2, basePort, "up", "--output=" + directory.resolve("new"));
      processes.add(replacement);
      replacement.waitForOutput("every host needs a copy of that backup");
      assertThat(replacement.waitForExit()).isEqualTo(2);
    }
  }

  @Test
  void keepsReplicasThatWereCopiedBesideAnInterruptedRestore() throws Exception {
    Path original = copyBackup("original");
    MarisolProcess up = startUp(original);
    up.waitForOutput("Serving");
    new BookingClient(original).bookSeats(BOOKING_COUNT, BOOKING_COUNT + 10);
    up.getHandle().destroy();
    up.waitForExit();
    Path output = copyBackup("interrupted");
    FileUtils.copyDirectory(original.resolve("data").toFile(), output.resolve("data").toFile());
    Path marker = Files.createFile(output.resolve("data/restoring"));

    up = startUp(output);
    up.waitForOutput("which that restore did not write");
    assertThat(up.waitForExit()).isEqualTo(2);

    Files.delete(marker);
    startUp(output).waitForOutput("Serving");
    assertThat(new BookingClient(output).listMissingBookings(BOOKING_COUNT + 10)).isEmpty();
  }

  @Test
  void refusesInterruptedBackup() throws Exception {
    Path output = copyBackup("interrupted");
    Files.delete(output.resolve("ledger-backup/manifest.json"));

    assertRefused(output, "is an incomplete backup");
  }

  @Test
  void refusesBackupWhoseFileIsCutShort() throws Exception {
    Path output = copyBackup("damaged");
    try (FileChannel file =
        FileChannel.open(output.resolve("ledger-backup/store-1.log"), StandardOpenOption.WRITE)) {
      file.truncate(file.size() - 1);
    }

    assertRefused(output, "store-1.log is missing, damaged or from another backup");

    Path data = Files.createDirectory(output.resolve("data"));
    assertThat(startUp(output).waitForExit()).isEqualTo(2);
    assertThat(data.resolve("restoring")).doesNotExist();
    assertThat(StoredReplica.listReplicas(data)).isEmpty();
  }

  private void assertRefused(Path output, String expectedMessage) throws Exception {
    MarisolProcess up = startUp(output);
    up.waitForOutput(expectedMessage);
    assertThat(up.waitForExit()).isEqualTo(2);
    assertThat(output.resolve("data")).doesNotExist();
  }

  private Path copyBackup(String name) throws IOException {
    PathUtils.copyDirectory(backup, directory.resolve(name));
    return directory.resolve(name);
  }

  private MarisolProcess startUp(Path output, String... options) throws IOException {
    processes.add(
        new MarisolProcess(directory, ArrayUtils.insert(0, options, "up", "--output=" + output)));
    return processes.get(processes.size() - 1);
  }

  private static MarisolProcess startHost(Path root, int hostIndex, int basePort)
      throws IOException {
    return MarisolProcess.startHost(
        Files.createTempDirectory(root, "host"),
        hostIndex,
        basePort,
        "up",
        "--scale=0.1",
        TOPOLOGY,
        "--output=" + root.resolve(Integer.toString(hostIndex)));
  }
}
