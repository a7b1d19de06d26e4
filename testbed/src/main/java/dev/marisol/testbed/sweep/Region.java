package dev.marisol.testbed.sweep;

import java.util.Locale;

/** The state of the chain at one point of a map, from best to worst. */
public enum Region {
  /** Healthy before the trigger, and recovers from it. */
  STABLE,

  /** Stable in the simulation, but not with 25% higher CPU costs. */
  MARGINAL,

  /** Healthy before the trigger, and collapsed or degraded after it. */
  VULNERABLE,

  /** Goodput is under 99% before the trigger. */
  OVERLOADED,

  /** The run is invalid for another reason, and proves nothing. */
  INVALID;

  /** Returns whether a point that is in this region when simulated may be in {@code real}. */
  public boolean agreesWith(Region real) {
    return this == real || this == MARGINAL;
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
