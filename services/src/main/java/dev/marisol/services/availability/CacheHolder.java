package dev.marisol.services.availability;

/** A service that may cache availability. */
public interface CacheHolder {
  /** Replaces all its entries and popularity counts. {@link WarmState#EMPTY} flushes them. */
  void resetCaches(WarmState state);
}
