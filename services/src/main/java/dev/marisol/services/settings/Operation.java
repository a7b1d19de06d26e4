package dev.marisol.services.settings;

/** The kinds of work that a {@link CostModel} distinguishes. */
public enum Operation {
  READ,
  BOOKING,
  REFUSAL,
  POLL
}
