package dev.marisol.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.EventLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.condition.OS;

/** Lets a test assert the verdict of a real run on a host that other programs keep busy. */
public final class HostNoise {
  private HostNoise() {}

  /**
   * Removes the CPU samples of the whole host, for which the checker would call the run invalid.
   */
  public static void removeHostSamples(List<Path> runDirectories) throws IOException {
    for (Path directory : runDirectories) {
      for (EventLog log : EventLog.findLogs(directory)) {
        List<String> lines = new ArrayList<>(Files.readAllLines(log.file()));
        assertThat(lines.removeIf(line -> line.contains("\"host_sample\"")))
            .as("the log has host samples")
            .isEqualTo(OS.LINUX.isCurrentOs());
        Files.write(log.file(), lines);
      }
    }
  }
}
