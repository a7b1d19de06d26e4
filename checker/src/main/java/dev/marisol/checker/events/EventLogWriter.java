package dev.marisol.checker.events;

import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.marisol.checker.history.RiderHistoryFormat;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Writes the event log of one host. Thread-safe. Each node's samples must be written in time order,
 * and {@link Event.RunEnded} must be written for the run to be valid.
 */
public final class EventLogWriter implements Closeable {
  private final SequenceWriter lines;
  private final Path runDirectory;
  private final int generatorCount;
  private long latestNanos;

  /** Creates the event log of host {@code hostIndex} in {@code runDirectory}. */
  public EventLogWriter(Path runDirectory, int hostIndex, RunDescription run) throws IOException {
    this.runDirectory = runDirectory;
    generatorCount = run.generatorCount();
    lines =
        EventLogFormat.MAPPER
            .writer()
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .withRootValueSeparator("\n")
            .writeValues(EventLogFormat.resolveFile(runDirectory, hostIndex).toFile());
    lines.write(new EventLogFormat.Header(EventLogFormat.VERSION, hostIndex, run));
    lines.flush();
  }

  /** Appends {@code event}, which is not retained. */
  public synchronized void writeEvent(Event event) {
    try {
      lines.write(event);
      latestNanos = Math.max(latestNanos, event.timeNanos());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the event log", e);
    }
  }

  /** Records the checksums of this host's rider histories, which must be closed, and closes. */
  @Override
  public synchronized void close() throws IOException {
    try (lines) {
      for (int generator = 0; generator < generatorCount; generator++) {
        Path history = RiderHistoryFormat.resolveFile(runDirectory, generator);
        if (Files.exists(history)) {
          lines.write(
              new Event.HistoryClosed(
                  latestNanos, generator, RiderHistoryFormat.computeChecksum(history)));
        }
      }
    }
  }
}
