package dev.marisol.controls.client;

/** What a reply means to the filters of a {@link ClientStack}. */
public enum Outcome {
  /** The server gave its answer, which may be a client error. */
  ANSWERED,
  /** Refused because of overload, and not executed. */
  SHED,
  /**
   * Refused before it caused any work downstream, so the next attempt does not count as a retry.
   */
  NOT_FORWARDED,
  /** Failed without a lasting effect. */
  FAILED,
  /** Failed, but may have had a lasting effect, as a write that timed out. */
  UNKNOWN
}
