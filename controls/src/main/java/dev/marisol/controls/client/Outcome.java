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
  UNKNOWN;

  /**
   * Returns the outcome of a whole call whose last attempt had this one.
   *
   * @param wasForwarded whether any attempt had an outcome other than {@link #NOT_FORWARDED}
   * @param mayHaveExecuted whether any attempt had the outcome {@link #UNKNOWN}
   */
  public Outcome includeEarlierAttempts(boolean wasForwarded, boolean mayHaveExecuted) {
    if (mayHaveExecuted && this != ANSWERED) {
      return UNKNOWN;
    }
    return wasForwarded && this == NOT_FORWARDED ? FAILED : this;
  }
}
