package dev.marisol.testbed.report;

import dev.marisol.checker.events.EventLog;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.testbed.run.RunNotes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds the runs in output directories and run directories, and joins the hosts of each run. */
final class RunFinder {

  /** A run's label, and its directory from each host. */
  record FoundRun(String label, List<Path> directories, RunNotes notes) {}

  /** The event logs of one run; the first was found in or below {@code source}. */
  private record LogGroup(Path source, List<EventLog> logs, RunNotes notes) {
    String getName() {
      return Objects.requireNonNullElse(notes.variant(), getRun().controls());
    }

    RunDescription getRun() {
      return logs.get(0).run();
    }

    boolean isMissingHostOf(EventLog log) {
      return getRun().equals(log.run()) && logs.stream().noneMatch(log::hasSameRunner);
    }
  }

  /** Ways to label a run, shortest first. The last is used unless an earlier one is unambiguous. */
  private static final List<Function<LogGroup, String>> LABEL_FORMATS =
      List.of(
          LogGroup::getName,
          group ->
              group.source().toAbsolutePath().normalize().getFileName() + ": " + group.getName(),
          group -> String.valueOf(group.logs().get(0).file().getParent()));

  private RunFinder() {}

  static List<FoundRun> findRuns(List<Path> sources) throws IOException {
    List<LogGroup> groups = new ArrayList<>();
    for (Path source : sources) {
      for (EventLog log : findLogs(source)) {
        RunNotes notes = RunNotes.readFrom(log.file().resolveSibling(""));
        groups.stream()
            .filter(group -> group.isMissingHostOf(log))
            .findFirst()
            .ifPresentOrElse(
                group -> group.logs().add(log),
                () -> groups.add(new LogGroup(source, new ArrayList<>(List.of(log)), notes)));
      }
    }
    Function<LogGroup, String> format =
        LABEL_FORMATS.stream()
            .filter(candidate -> groups.stream().map(candidate).distinct().count() == groups.size())
            .findFirst()
            .orElse(LABEL_FORMATS.get(LABEL_FORMATS.size() - 1));
    return groups.stream()
        .map(
            group ->
                new FoundRun(
                    format.apply(group),
                    group.logs().stream()
                        .map(log -> log.file().resolveSibling(""))
                        .distinct()
                        .toList(),
                    group.notes()))
        .toList();
  }

  /**
   * Returns the logs in {@code source}, or else those in its subdirectories, controls off first.
   */
  private static List<EventLog> findLogs(Path source) throws IOException {
    List<EventLog> logs = new ArrayList<>(EventLog.findLogs(source));
    if (logs.isEmpty()) {
      try (Stream<Path> children = Files.list(source)) {
        for (Path child : children.filter(Files::isDirectory).sorted().toList()) {
          logs.addAll(EventLog.findLogs(child));
        }
      }
    }
    if (logs.isEmpty()) {
      throw new HistoryFormatException(
          source + " holds no run: neither it nor a subdirectory has an event log");
    }
    logs.sort(Comparator.comparing(log -> !Assertion.hasControlsOff(log.run())));
    return logs;
  }
}
