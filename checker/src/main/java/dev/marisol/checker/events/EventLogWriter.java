package dev.marisol.checker.events;

import dev.marisol.checker.history.RiderHistoryFormat;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes the event log of one host. Thread-safe. Each node's samples must be written in time order,
 * and {@link Event.RunEnded} must be written for the run to be valid.
 */
public final class EventLogWriter implements Closeable {
  private final FileOutputStream file;
  private final OutputStream lines;
  private final LineChecksums checksums = new LineChecksums();
  private final Path runDirectory;
  private final int generatorCount;
  private final boolean hasSeveralHosts;
  private long latestNanos;

  /**
   * Creates the event log of host {@code hostIndex} in {@code runDirectory}, with a run id of 0.
   */
  public EventLogWriter(Path runDirectory, int hostIndex, RunDescription run) throws IOException {
    this(runDirectory, 0, hostIndex, 0, run);
  }

  /** Creates the event log of one runner of several hosts; see {@link EventLog}. */
  public EventLogWriter(
      Path runDirectory, long runId, int hostIndex, long startNanos, RunDescription run)
      throws IOException {
    file =
        new FileOutputStream(
            EventLogFormat.resolveFile(runDirectory, hostIndex, startNanos).toFile());
    this.runDirectory = runDirectory;
    generatorCount = run.generatorCount();
    hasSeveralHosts = run.hostCount() > 1;
    lines = new BufferedOutputStream(file);
    writeLine(new EventLogFormat.Header(EventLogFormat.VERSION, runId, hostIndex, startNanos, run));
    lines.flush();
  }

  /** Appends {@code event}, which is not retained. */
  public synchronized void writeEvent(Event event) {
    try {
      writeLine(event);
      latestNanos = Math.max(latestNanos, event.timeNanos());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the event log", e);
    }
  }

  private void writeLine(Object value) throws IOException {
    checksums.writeLine(EventLogFormat.MAPPER.writeValueAsBytes(value), lines);
  }

  /** Makes the events so far survive a power loss. Writers do not wait for the disk meanwhile. */
  public void syncEvents() throws IOException {
    synchronized (this) {
      lines.flush();
    }
    file.getFD().sync();
  }

  /** Records the checksums of this host's rider histories, which must be closed, and closes. */
  @Override
  public synchronized void close() throws IOException {
    try (file;
        lines) {
      for (Event.HistoryClosed closed : describeHistories()) {
        writeLine(closed);
      }
      checksums.writeLine(EventLogFormat.END_LINE.getBytes(StandardCharsets.UTF_8), lines);
      if (hasSeveralHosts) {
        syncEvents();
      }
    }
  }

  /** Reads the histories in parallel: those of a collapse at a million requests/s have 8 GB. */
  private List<Event.HistoryClosed> describeHistories() throws IOException {
    long timeNanos = latestNanos;
    try {
      return IntStream.range(0, generatorCount)
          .filter(
              generator -> Files.exists(RiderHistoryFormat.resolveFile(runDirectory, generator)))
          .boxed()
          .toList()
          .parallelStream()
          .map(
              generator ->
                  new Event.HistoryClosed(timeNanos, generator, computeChecksum(generator)))
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private long computeChecksum(int generator) {
    try {
      return RiderHistoryFormat.computeChecksum(
          RiderHistoryFormat.resolveFile(runDirectory, generator));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
