package dev.marisol.services.availability;

/** A service that may cache availability. */
public interface CacheHolder {
  /**
   * Replaces all its entries. {@link WarmState#EMPTY} flushes them, and leaves the popularity
   * counts.
   */
  void resetCaches(WarmState state);

  /**
   * Makes each entry have, {@code leadNanos} from now, the TTL that it had at {@link #resetCaches}.
   * No request may have arrived since. Preloading a large chain takes seconds, in which a tenth of
   * its entries would expire.
   */
  void restoreLifetimes(long leadNanos);
}
