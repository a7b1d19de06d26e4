package dev.marisol.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLog;
import dev.marisol.checker.events.EventLogWriter;
import dev.marisol.checker.history.HistoryFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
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
        rewriteLog(directory, log);
      }
    }
  }

  /** Writes {@code log} anew, for its checksums. One that was incomplete or damaged stays so. */
  private static void rewriteLog(Path directory, EventLog log) throws IOException {
    List<Event> events = new ArrayList<>();
    boolean isIntact = true;
    try {
      log.readEvents(events::add);
    } catch (HistoryFormatException e) {
      isIntact = false;
    }
    assertThat(events.removeIf(Event.HostSample.class::isInstance))
        .as("the log has host samples")
        .isEqualTo(OS.LINUX.isCurrentOs());
    replaceEvents(directory, log, events);
    if (!isIntact) {
      List<String> lines = Files.readAllLines(log.file());
      Files.write(log.file(), lines.subList(0, lines.size() - 1));
    }
  }

  /** Writes {@code events} in place of those of {@code log}, with valid checksums. */
  public static void replaceEvents(Path directory, EventLog log, List<Event> events)
      throws IOException {
    // In a directory without histories, the writer adds no checksum of one.
    Path emptyDirectory = Files.createTempDirectory(directory, "log");
    try (EventLogWriter writer =
        new EventLogWriter(
            emptyDirectory, log.runId(), log.hostIndex(), log.startNanos(), log.run())) {
      events.forEach(writer::writeEvent);
    }
    Files.write(log.file(), Files.readAllLines(emptyDirectory.resolve(log.file().getFileName())));
    PathUtils.deleteDirectory(emptyDirectory);
  }
}
