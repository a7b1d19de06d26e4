package dev.marisol.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testbed.fault.DiskImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class NodeDisksTest {
  private static final String NODE = "store-0-0";

  @Test
  void restoresEachImage(@TempDir Path directory) throws IOException {
    NodeDisks disks = new NodeDisks(directory);
    Path data = Files.createDirectories(disks.getDataDirectory(NODE));
    Files.writeString(data.resolve("log"), "old");
    disks.saveDisk(NODE);
    Files.writeString(data.resolve("log"), " and appended", StandardOpenOption.APPEND);
    Files.delete(data.resolve("log"));
    Files.writeString(data.resolve("log"), "new");
    Files.writeString(data.resolve("snapshot"), "new");

    disks.restoreDisk(NODE, DiskImage.CURRENT);
    assertThat(data.resolve("log")).hasContent("new");

    disks.restoreDisk(NODE, DiskImage.SAVED);
    assertThat(data.resolve("log")).hasContent("old");
    assertThat(data.resolve("snapshot")).doesNotExist();

    disks.restoreDisk(NODE, DiskImage.EMPTY);
    assertThat(data).isEmptyDirectory();
    disks.close();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void holdsNoFileOfAReplacedReplicaOpen(@TempDir Path directory) throws IOException {
    try (NodeDisks disks = new NodeDisks(directory)) {
      Path log = Files.createDirectories(disks.getDataDirectory(NODE)).resolve("log");
      Files.writeString(log, "old");
      disks.saveDisk(NODE);

      disks.discardSavedDisk(NODE);

      try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
        String realPath = log.toRealPath().toString();
        for (Path descriptor : descriptors.toList()) {
          assertThat(descriptor.toFile().getCanonicalPath()).isNotEqualTo(realPath);
        }
      }
    }
  }

  /** A crash can leave a directory of the retired name. */
  @Test
  void retiresDirectoryUnderAnUnusedName(@TempDir Path directory) throws IOException {
    NodeDisks disks = new NodeDisks(directory);
    Path data = Files.createDirectories(disks.getDataDirectory(NODE));
    Files.writeString(data.resolve("log"), "old");
    Files.createDirectory(data.resolveSibling(NODE + ".replaced-by-256"));
    Files.writeString(
        Files.createDirectory(disks.getGenerationDirectory(NODE, 256)).resolve("log"), "new");

    disks.renameGeneration(NODE, 256);

    assertThat(data.resolve("log")).hasContent("new");
    assertThat(data.resolveSibling(NODE + ".replaced-by-256-2/log")).hasContent("old");
  }

  @Test
  void emptiesDiskThatHasASubdirectory(@TempDir Path directory) throws IOException {
    NodeDisks disks = new NodeDisks(directory);
    Path data = disks.getDataDirectory(NODE);
    Path backup = Files.createFile(Files.createDirectories(data.resolve("backup")).resolve("log"));
    Path log = Files.createFile(data.resolve("log"));

    disks.restoreDisk(NODE, DiskImage.EMPTY);

    assertThat(log).doesNotExist();
    assertThat(backup).exists();
  }
}
