package dev.marisol.testbed.search;

/** The classes of an incident's result, from the worst to the mildest. */
public enum Severity {
  BROKEN_SAFETY("broke a safety promise"),
  /** A node threw an exception, or a phase of the run did not finish. */
  CRASH("crashed"),
  BROKEN_PROMISE("broke another promise"),
  /** The run did not recover, in conditions to which the promise of recovery does not apply. */
  NOT_RECOVERED("broke no promise, but did not recover"),
  WORSE_THAN_BASELINE("lost more than the baseline allows"),
  /** The run is invalid, or a promise is unknown. */
  INCONCLUSIVE("inconclusive"),
  LOSS("lost requests"),
  NO_LOSS("lost nothing");

  private final String description;

  Severity(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }

  /** Returns whether an incident of this class fails the search. */
  public boolean isViolation() {
    return compareTo(WORSE_THAN_BASELINE) <= 0;
  }
}
