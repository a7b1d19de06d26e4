package dev.marisol.checker;

import dev.marisol.checker.bound.LossBound;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.RiderHistoryFormat;
import dev.marisol.checker.summary.Summaries;
import dev.marisol.checker.summary.SummarySource;
import dev.marisol.checker.verdict.RunEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rider histories of one run.
 *
 * @param identified whether the event logs have a checksum for each history
 * @param maxBookingCount the bookings of one history that the safety checks keep at once
 */
record HistoryFiles(
    RunEvents events,
    List<Path> runDirectories,
    boolean identified,
    @Nullable LossBound bound,
    long maxBookingCount)
    implements SummarySource {
  /** Analyses those histories that are in {@link #runDirectories}, in parallel. */
  @Override
  public Map<Integer, byte[]> getSummaries(long shedLatencyFromNanos) {
    Map<Integer, Path> filesByGenerator = new HashMap<>();
    for (int generator = 0; generator < events.run().generatorCount(); generator++) {
      for (Path directory : runDirectories) {
        Path file = RiderHistoryFormat.resolveFile(directory, generator);
        if (Files.exists(file)) {
          filesByGenerator.putIfAbsent(generator, file);
        }
      }
    }
    return List.copyOf(filesByGenerator.entrySet()).parallelStream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey,
                entry ->
                    Summaries.writeSummary(
                        analyzeHistory(entry.getKey(), entry.getValue(), shedLatencyFromNanos))));
  }

  /** Adds up the summaries of {@code source} in the order of their generators. */
  HistoryAnalysis mergeSummaries(SummarySource source, long shedLatencyFromNanos)
      throws IOException {
    Map<Integer, byte[]> summaries = source.getSummaries(shedLatencyFromNanos);
    HistoryAnalysis total = createAnalysis(shedLatencyFromNanos);
    for (int generator = 0; generator < events.run().generatorCount(); generator++) {
      byte[] summary = summaries.get(generator);
      if (summary == null) {
        total.problems.add("the history of generator " + generator + " is missing");
        continue;
      }
      try {
        Summaries.addSummary(total, summary);
      } catch (IllegalArgumentException | IllegalStateException e) {
        // A histogram throws the latter when a count overflows.
        total.problems.add(
            "the summary of generator " + generator + " is malformed: " + e.getMessage());
      }
    }
    if (total.keys.getSharedKeyCount() > 0 && !events.run().isExternalService()) {
      total.problems.add(total.keys.getSharedKeyCount() + " keys occur in several rider histories");
    }
    if (!total.problems.isEmpty()) {
      total.safety.markUndecided("The rider history is incomplete: " + total.problems.get(0) + ".");
    }
    return total;
  }

  private HistoryAnalysis createAnalysis(long shedLatencyFromNanos) {
    return new HistoryAnalysis(
        events,
        shedLatencyFromNanos,
        bound == null ? null : bound.createArrivals(),
        maxBookingCount);
  }

  private HistoryAnalysis analyzeHistory(int generator, Path file, long shedLatencyFromNanos) {
    HistoryAnalysis analysis = createAnalysis(shedLatencyFromNanos);
    analysis.generators.setGenerator(generator);
    try {
      analysis.readHistory(file);
      checkIdentity(file, generator);
    } catch (HistoryFormatException e) {
      analysis.problems.add(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      analysis.problems.add(file + " cannot be read: " + e);
    }
    analysis.finishSafetyChecks(file);
    return analysis;
  }

  private void checkIdentity(Path file, int generator) throws IOException {
    if (!identified) {
      return;
    }
    long checksum = RiderHistoryFormat.computeChecksum(file);
    if (events.findEvents(Event.HistoryClosed.class).stream()
        .noneMatch(closed -> closed.generator() == generator && closed.checksum() == checksum)) {
      throw new HistoryFormatException(
          file + " is not the history of this run: the event log does not have its checksum");
    }
  }
}
