package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.run.LockedDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.commons.io.function.IORunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new or renamed entry survives a power loss only after a sync of its directory. */
class DirectorySyncTest {
  @TempDir private Path root;

  @Test
  void syncsTheParentOfEveryDirectoryThatAStartCreates() throws IOException {
    Path output = root.resolve("chain");
    Topology topology = new Topology(0, 0, 0, 1, 1);

    List<String> syncedPaths =
        listSyncedPaths(
            () -> {
              LockedDirectory.acquire(output).close();
              new ClusterData(output).prepareStart(topology, List.of(0));
            });

    assertThat(syncedPaths)
        .contains(root.toString(), output.toString(), output.resolve("data").toString());
  }

  @Test
  void syncsTheParentOfAReplacedJsonFile() throws IOException {
    assertThat(
            listSyncedPaths(
                () -> JsonFiles.replaceFile(root.resolve(ChainMarks.FILE_NAME), ChainMarks.NONE)))
        .contains(root.toString());
  }

  private List<String> listSyncedPaths(IORunnable task) throws IOException {
    Path file = root.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      task.run();
      recording.stop();
      recording.dump(file);
    }
    return RecordingFile.readAllEvents(file).stream()
        .map(event -> event.getString("path"))
        .toList();
  }
}
