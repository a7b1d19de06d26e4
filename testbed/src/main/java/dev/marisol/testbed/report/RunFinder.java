package dev.marisol.testbed.report;

import dev.marisol.checker.events.EventLog;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.RunNotFoundException;
import dev.marisol.testbed.run.RunNotes;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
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

    /** The checker decides whether a run of several hosts needs the log of one of them. */
    boolean mayHaveShareIn(Path directory) {
      return getRun().hostCount() > 1
          && logs.get(0).file().resolveSibling("").endsWith(directory.getFileName());
    }

    /** In a record without a run id, only the notes tell variants apart. */
    boolean isMissingHostOf(EventLog log, RunNotes logNotes) {
      return logs.get(0).hasSameRun(log)
          && (notes.variant() == null
              || logNotes.variant() == null
              || notes.variant().equals(logNotes.variant()))
          && logs.stream().noneMatch(log::hasSameRunner);
    }
  }

  /** Ways to label a run, shortest first. The last is used unless an earlier one is unambiguous. */
  private static final List<Function<LogGroup, String>> LABEL_FORMATS =
      List.of(
          LogGroup::getName,
          group ->
              group.source().toAbsolutePath().normalize().getFileName() + ": " + group.getName(),
          group -> String.valueOf(group.logs().get(0).file().getParent()));

  private static final String RUN_FILES_GLOB = "{notes.json,riders-*.history}";

  private RunFinder() {}

  static List<FoundRun> findRuns(List<Path> sources) throws IOException {
    List<LogGroup> groups = new ArrayList<>();
    for (Path source : sources) {
      for (EventLog log : findLogs(source)) {
        RunNotes notes = RunNotes.readFrom(log.file().resolveSibling(""));
        groups.stream()
            .filter(group -> group.isMissingHostOf(log, notes))
            .findFirst()
            .ifPresentOrElse(
                group -> group.logs().add(log),
                () -> groups.add(new LogGroup(source, new ArrayList<>(List.of(log)), notes)));
      }
    }
    for (Path source : sources) {
      rejectRunsWithoutLog(source, groups);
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

  /** Requires an event log of each run that left a file in {@code source}, or was planned there. */
  private static void rejectRunsWithoutLog(Path source, List<LogGroup> groups) throws IOException {
    if (!EventLog.findLogs(source).isEmpty()) {
      return;
    }
    Set<Path> expectedDirectories = new TreeSet<>();
    if (hasRunFiles(source)) {
      expectedDirectories.add(source);
    }
    for (Path child : listSubdirectories(source)) {
      if (hasRunFiles(child)) {
        expectedDirectories.add(child);
      }
      List<String> plannedNames = RunNotes.readFrom(child).runs();
      if (plannedNames.stream().anyMatch(child::endsWith)) {
        plannedNames.forEach(name -> expectedDirectories.add(source.resolve(name)));
      }
    }
    if (expectedDirectories.isEmpty() && findLogs(source).isEmpty()) {
      throw new RunNotFoundException(
          source + " holds no run: neither it nor a subdirectory has an event log");
    }
    for (Path directory : expectedDirectories) {
      boolean hasLog = Files.isDirectory(directory) && !EventLog.findLogs(directory).isEmpty();
      if (!hasLog && groups.stream().noneMatch(group -> group.mayHaveShareIn(directory))) {
        throw new HistoryFormatException(
            "the event log of the run %s is missing; to check only the other runs, give their directories"
                .formatted(directory));
      }
    }
  }

  private static boolean hasRunFiles(Path directory) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, RUN_FILES_GLOB)) {
      return files.iterator().hasNext();
    }
  }

  private static List<Path> listSubdirectories(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      return children.filter(Files::isDirectory).sorted().toList();
    }
  }

  /**
   * Returns the logs in {@code source}, or else those in its subdirectories, controls off first.
   */
  private static List<EventLog> findLogs(Path source) throws IOException {
    List<EventLog> logs = new ArrayList<>(EventLog.findLogs(source));
    if (logs.isEmpty()) {
      for (Path child : listSubdirectories(source)) {
        logs.addAll(EventLog.findLogs(child));
      }
    }
    logs.sort(Comparator.comparing(log -> !Assertion.hasControlsOff(log.run())));
    return logs;
  }
}
