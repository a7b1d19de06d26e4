package dev.marisol.checker.events;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.RiderHistoryFormat;
import dev.marisol.checker.history.RunNotFoundException;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The event log of one runner, of which the header has been read.
 *
 * @param runId random, and equal on all hosts of one run; 0 on a single host and before version 4
 * @param startNanos when the runner rejoined the run, or 0 for the host's first runner
 */
public record EventLog(
    Path file, int formatVersion, long runId, int hostIndex, long startNanos, RunDescription run) {
  public static final Comparator<EventLog> ORDER =
      Comparator.comparingInt(EventLog::hostIndex).thenComparingLong(EventLog::startNanos);

  private static final ObjectReader EVENT_READER = EventLogFormat.MAPPER.readerFor(Event.class);

  /** Returns the event logs directly in {@code directory}, ordered by host. */
  public static List<EventLog> findLogs(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new RunNotFoundException(directory + " is not a directory");
    }
    List<EventLog> logs = new ArrayList<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, EventLogFormat.FILE_GLOB)) {
      for (Path file : files) {
        logs.add(readHeader(file));
      }
    }
    logs.sort(ORDER);
    return logs;
  }

  private static EventLog readHeader(Path file) throws IOException {
    try (JsonParser parser = EventLogFormat.createParser(file)) {
      JsonNode tree = EventLogFormat.MAPPER.readValue(parser, JsonNode.class);
      int version = tree.path("format_version").asInt();
      if (version < 1 || version > EventLogFormat.VERSION) {
        throw new HistoryFormatException(
            "%s: format_version must be from 1 to %d, got '%s'"
                .formatted(file, EventLogFormat.VERSION, tree.path("format_version")));
      }
      if (version >= EventLogFormat.CHECKSUM_VERSION) {
        try (BufferedReader lines = Files.newBufferedReader(file, ISO_8859_1)) {
          tree = EventLogFormat.MAPPER.readTree(readVerifiedLine(file, lines, new LineChecksums()));
        }
      }
      EventLogFormat.upgradeHeader(tree, version);
      var header = EventLogFormat.MAPPER.treeToValue(tree, EventLogFormat.Header.class);
      return new EventLog(
          file, version, header.runId(), header.hostIndex(), header.startNanos(), header.run());
    } catch (JacksonException e) {
      throw new HistoryFormatException(file + ": bad header: " + e.getOriginalMessage(), e);
    }
  }

  /**
   * Passes each event to {@code consumer}.
   *
   * @throws HistoryFormatException if the file is damaged; the intact events have been passed
   */
  public void readEvents(Consumer<Event> consumer) throws IOException {
    try {
      if (isVerifiable()) {
        readVerifiedEvents(consumer);
      } else {
        readUnverifiedEvents(consumer);
      }
    } catch (JacksonException e) {
      throw new HistoryFormatException(file + ": bad event: " + e.getOriginalMessage(), e);
    } catch (IllegalArgumentException e) {
      throw new HistoryFormatException(file + ": bad event: " + e.getMessage(), e);
    }
  }

  private void readVerifiedEvents(Consumer<Event> consumer) throws IOException {
    byte[] endLine = EventLogFormat.END_LINE.getBytes(ISO_8859_1);
    LineChecksums checksums = new LineChecksums();
    // This charset maps each byte to one character, so a line converts back to its exact bytes.
    try (BufferedReader lines = Files.newBufferedReader(file, ISO_8859_1)) {
      readVerifiedLine(file, lines, checksums);
      for (byte[] json = readVerifiedLine(file, lines, checksums);
          !Arrays.equals(json, endLine);
          json = readVerifiedLine(file, lines, checksums)) {
        try (JsonParser parser = EventLogFormat.MAPPER.createParser(json)) {
          consumer.accept(parseEvent(parser));
        }
      }
      if (!lines.lines().allMatch(String::isBlank)) {
        throw new HistoryFormatException(file + " is damaged: it has data after log_closed");
      }
    }
  }

  private static byte[] readVerifiedLine(Path file, BufferedReader lines, LineChecksums checksums)
      throws IOException {
    String line = lines.readLine();
    if (line == null) {
      throw new HistoryFormatException(file + " is truncated: it has no log_closed event");
    }
    try {
      return checksums.verifyLine(line.getBytes(ISO_8859_1));
    } catch (IllegalArgumentException e) {
      throw new HistoryFormatException(file + " is truncated or damaged: " + e.getMessage(), e);
    }
  }

  private void readUnverifiedEvents(Consumer<Event> consumer) throws IOException {
    try (JsonParser parser = EventLogFormat.createParser(file)) {
      parser.nextToken();
      parser.skipChildren();
      while (parser.nextToken() != null) {
        consumer.accept(parseEvent(parser));
      }
    }
  }

  private Event parseEvent(JsonParser parser) throws IOException {
    return validateEvent(
        formatVersion < EventLogFormat.VERSION
            ? EVENT_READER.readValue(
                EventLogFormat.upgradeEvent(EventLogFormat.MAPPER.readTree(parser), formatVersion))
            : EVENT_READER.readValue(parser));
  }

  /**
   * Adds {@code events} to this log, which must be closed and intact. The file changes atomically.
   */
  public void appendEvents(List<? extends Event> events) throws IOException {
    byte[] endLine = EventLogFormat.END_LINE.getBytes(ISO_8859_1);
    Path copy = file.resolveSibling(file.getFileName() + ".tmp");
    LineChecksums oldChecksums = new LineChecksums();
    LineChecksums newChecksums = new LineChecksums();
    try (BufferedReader lines = Files.newBufferedReader(file, ISO_8859_1);
        FileOutputStream copyFile = new FileOutputStream(copy.toFile());
        OutputStream output = new BufferedOutputStream(copyFile)) {
      for (byte[] json = readVerifiedLine(file, lines, oldChecksums);
          !Arrays.equals(json, endLine);
          json = readVerifiedLine(file, lines, oldChecksums)) {
        newChecksums.writeLine(json, output);
      }
      for (Event event : events) {
        newChecksums.writeLine(EventLogFormat.MAPPER.writeValueAsBytes(event), output);
      }
      newChecksums.writeLine(endLine, output);
      output.flush();
      copyFile.getFD().sync();
    }
    Files.move(copy, file, StandardCopyOption.ATOMIC_MOVE);
  }

  public boolean hasSameRun(EventLog other) {
    return runId == other.runId && run.equals(other.run);
  }

  public boolean hasSameRunner(EventLog other) {
    return ORDER.compare(this, other) == 0;
  }

  /** Returns whether the log's format has checksums and a run id. */
  public boolean isVerifiable() {
    return formatVersion >= EventLogFormat.CHECKSUM_VERSION;
  }

  /** Returns whether the log's format has a {@link Event.HistoryClosed} for each history. */
  public boolean identifiesHistories() {
    return formatVersion > 1;
  }

  private Event validateEvent(@Nullable Event event) {
    if (event == null) {
      throw new IllegalArgumentException("expected an object, got null");
    }
    long maxNanos = RiderHistoryFormat.MAX_TIME_NANOS;
    RunDescription.checkRange("time_nanos", event.timeNanos(), -maxNanos, maxNanos);
    if (event instanceof Event.NodeSample sample) {
      checkNode(sample.node());
      int metricCount = run.metricNames().size();
      RunDescription.checkRange("values length", sample.values().length, metricCount, metricCount);
    } else if (event instanceof Event.ProcessSample sample) {
      checkNode(sample.node());
    } else if (event instanceof Event.ReplicaMoved move) {
      checkNode(move.node());
    } else if (event instanceof Event.PresenceChanged change) {
      checkNode(change.node());
    } else if (event instanceof Event.FaultStarted fault) {
      RunDescription.checkRange("fault_index", fault.faultIndex(), 0, run.faultCount() - 1);
      RunDescription.checkRange("latency_nanos", fault.latencyNanos(), 0, maxNanos);
      fault.nodes().forEach(this::checkNode);
      fault.fromNodes().forEach(this::checkNode);
    } else if (event instanceof Event.SampleCopied copy) {
      validateEvent(copy.sample());
    } else if (event instanceof Event.HostLost lost) {
      RunDescription.checkRange("host", lost.host(), 0, run.hostCount() - 1);
      lost.nodes().forEach(this::checkNode);
    } else if (event instanceof Event.ChainDescribed chain) {
      RunDescription.checkRange(
          "faults length", chain.model().faults().size(), run.faultCount(), run.faultCount());
    } else if (event instanceof Event.ActionStarted action) {
      RunDescription.checkRange("action_index", action.actionIndex(), 0, run.actionCount() - 1);
      action.restartedNodes().forEach(this::checkNode);
    }
    return event;
  }

  private void checkNode(int node) {
    RunDescription.checkRange("node", node, 0, run.nodes().size() - 1);
  }
}
