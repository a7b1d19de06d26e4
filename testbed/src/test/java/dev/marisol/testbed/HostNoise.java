package dev.marisol.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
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
  private static final double BUSY_CPU_UTILIZATION = 0.8;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private HostNoise() {}

  /**
   * Removes the CPU samples of the whole host, for which the checker would call the run invalid.
   * Returns whether a host stalled, or was short of CPU during the measured period.
   */
  public static boolean removeHostSamples(List<Path> runDirectories) throws IOException {
    boolean hasNoise = false;
    for (Path directory : runDirectories) {
      for (EventLog log : EventLog.findLogs(directory)) {
        List<String> lines = new ArrayList<>(Files.readAllLines(log.file()));
        for (String line : lines) {
          hasNoise |= isNoise(MAPPER.readTree(line));
        }
        assertThat(lines.removeIf(line -> line.contains("\"host_sample\"")))
            .as("the log has host samples")
            .isEqualTo(OS.LINUX.isCurrentOs());
        Files.write(log.file(), lines);
      }
    }
    return hasNoise;
  }

  private static boolean isNoise(JsonNode event) {
    return switch (event.path("event").asText()) {
      case "host_stall" -> true;
      case "host_sample" ->
          event.required("time_nanos").asLong() >= 0
              && event.required("cpu_utilization").asDouble() >= BUSY_CPU_UTILIZATION;
      default -> false;
    };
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
