package dev.marisol.services.availability;

import java.util.function.Consumer;

/** A service that may cache availability. */
public interface CacheHolder {
  /**
   * Replaces all its entries. {@link WarmState#EMPTY} flushes them, and leaves the popularity
   * counts.
   */
  void resetCaches(WarmState state);

  /** Passes the table that {@link #resetCaches} fills to {@code update}, if there is one. */
  void updateTable(Consumer<AvailabilityTable> update);
}
