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
  private static final int MAX_RUN_COUNT = 3;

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

  /**
   * Returns whether to repeat run number {@code runCount}: one stall of the host delays a
   * generator, and leaves the run without a verdict. A run with a verdict is never repeated.
   */
  public static boolean needsRepeat(List<String> invalidReasons, int runCount) {
    boolean needsRepeat =
        runCount < MAX_RUN_COUNT
            && !invalidReasons.isEmpty()
            && invalidReasons.stream()
                .allMatch(reason -> reason.startsWith("a generator fell behind"));
    if (needsRepeat) {
      System.err.println("Repeating an invalid run: " + invalidReasons);
    }
    return needsRepeat;
  }
}
