package dev.marisol.checker;

import dev.marisol.checker.bound.LossBound;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.RiderHistoryFormat;
import dev.marisol.checker.verdict.RunEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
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
    long maxBookingCount) {
  /** Reads all histories in parallel, and adds up their analyses. */
  HistoryAnalysis analyzeHistories(long shedLatencyFromNanos) {
    HistoryAnalysis total =
        IntStream.range(0, events.run().generatorCount())
            .parallel()
            .mapToObj(generator -> analyzeHistory(generator, shedLatencyFromNanos))
            .reduce(
                (sum, next) -> {
                  sum.addAll(next);
                  return sum;
                })
            .orElseThrow();
    if (total.keys.getSharedKeyCount() > 0 && !events.run().isExternalService()) {
      total.problems.add(total.keys.getSharedKeyCount() + " keys occur in several rider histories");
    }
    if (!total.problems.isEmpty()) {
      total.safety.markUndecided("The rider history is incomplete: " + total.problems.get(0) + ".");
    }
    return total;
  }

  private HistoryAnalysis analyzeHistory(int generator, long shedLatencyFromNanos) {
    HistoryAnalysis analysis =
        new HistoryAnalysis(
            events,
            shedLatencyFromNanos,
            bound == null ? null : bound.createArrivals(),
            maxBookingCount);
    Optional<Path> file =
        runDirectories.stream()
            .map(directory -> RiderHistoryFormat.resolveFile(directory, generator))
            .filter(Files::exists)
            .findFirst();
    if (file.isEmpty()) {
      analysis.problems.add("the history of generator " + generator + " is missing");
      return analysis;
    }
    try {
      analysis.readHistory(file.get());
      checkIdentity(file.get(), generator);
    } catch (HistoryFormatException e) {
      analysis.problems.add(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      analysis.problems.add(file.get() + " cannot be read: " + e);
    }
    analysis.finishSafetyChecks(file.get());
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
