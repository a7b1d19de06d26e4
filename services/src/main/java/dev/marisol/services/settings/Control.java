package dev.marisol.services.settings;

import java.util.Locale;

/** The overload controls, each of which can be switched alone. */
public enum Control {
  DEADLINES,
  ADMISSION,
  PRIORITY,
  RETRY_BUDGET,
  COALESCING,
  REFILL_PACING,
  FAILOVER,
  DEFERRED_EXPIRY,
  NEAR_CACHE,
  EDGE_CACHE,
  FAIRNESS,
  /**
   * Lets nearly all admitted journeys finish when people alone exceed the capacity. It is not part
   * of {@code on}, since it needs clients that keep a ticket and wait, and one slow shard then
   * delays everyone. Add it for an on-sale. See journal/waiting-room.md.
   */
  WAITING_ROOM,
  /**
   * The usual alternative to {@link #DEFERRED_EXPIRY}: part of {@code industry}, not of {@code on}.
   */
  STALE_WHILE_REVALIDATE;

  /** Returns the name on the command line, such as {@code retry-budget}. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
