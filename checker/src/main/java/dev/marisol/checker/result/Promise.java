package dev.marisol.checker.result;

/** The promises that each run is checked against. */
public enum Promise {
  DURABILITY,
  NO_DOUBLE_SALE,
  STALENESS,
  SHED_LATENCY,
  AMPLIFICATION,
  RECOVERY;

  /** Returns whether the promise must hold with controls off too. */
  public boolean isSafety() {
    return this == DURABILITY || this == NO_DOUBLE_SALE || this == STALENESS;
  }

  /** Returns whether the promise needs the chain's API or its nodes' counters. */
  public boolean needsChain() {
    return isSafety() || this == AMPLIFICATION;
  }
}
