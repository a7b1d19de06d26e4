package dev.marisol.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testbed.fault.DiskImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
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
