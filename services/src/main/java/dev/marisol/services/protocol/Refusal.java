package dev.marisol.services.protocol;

import dev.marisol.runtime.Message;

/**
 * A reply without a result. All but {@link #OUTCOME_UNKNOWN} mean: not executed, and never will be.
 */
public enum Refusal implements Message {
  /** A tier is overloaded, or the deadline has passed. */
  SHED,
  /** The only data at hand is older than the staleness bound. */
  STALE,
  /** A node that the request needs cannot be reached. */
  UNAVAILABLE,
  /** A booking may have been saved, or may yet be. */
  OUTCOME_UNKNOWN,
  /**
   * As {@link #UNAVAILABLE}, and no query was sent to the store, so the next attempt is the first
   * there.
   */
  NOT_FORWARDED,
  /** As {@link #SHED}, from a gateway that is itself overloaded, so another one may have room. */
  LOCAL_SHED;

  /** The {@code Retry-After} of a 503. A {@link #SHED} is never retried sooner. */
  public static final long RETRY_AFTER_NANOS = 1_000_000_000;
}
