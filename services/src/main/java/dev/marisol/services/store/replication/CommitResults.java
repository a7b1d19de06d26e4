package dev.marisol.services.store.replication;

import dev.marisol.services.store.disk.DataDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Holds the results of the entries that one step applies, until their bookings are in {@code
 * bookings.log} and in the high-water mark. Each of those then takes one write per batch.
 */
final class CommitResults {
  private final DataDirectory directory;
  private final Consumer<Boolean> markWriter;
  private final List<Runnable> callbacks = new ArrayList<>();

  /** {@code markWriter} is told whether results follow. */
  CommitResults(DataDirectory directory, Consumer<Boolean> markWriter) {
    this.directory = directory;
    this.markWriter = markWriter;
  }

  /** Runs {@code callback} in the next {@link #publishResults}. */
  void addCallback(Runnable callback) {
    callbacks.add(callback);
  }

  void publishResults() {
    directory.flushBookings();
    markWriter.accept(!callbacks.isEmpty());
    if (!callbacks.isEmpty()) {
      List<Runnable> batch = List.copyOf(callbacks);
      callbacks.clear();
      batch.forEach(Runnable::run);
    }
  }
}
