package dev.marisol.services.availability;

/** A service that may cache availability. */
public interface CacheHolder {
  /**
   * Replaces all its entries. {@link WarmState#EMPTY} flushes them, and leaves the popularity
   * counts.
   */
  void resetCaches(WarmState state);
}
