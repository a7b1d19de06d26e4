package dev.marisol.testbed.search;

import java.util.Locale;

/** A group of a chain's settings that a search can draw anew for each incident. */
public enum Variation {
  RATE,
  TOPOLOGY,
  TIMEOUTS,
  SERVICE_TIMES,
  SKEWS,
  STORE_COSTS,
  CAPACITIES,
  BOTTLENECK,
  RIDERS,
  CPU,
  /** A drain or a resize during the faults. */
  SCALING;

  /** Returns the name on the command line, such as {@code service-times}. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
