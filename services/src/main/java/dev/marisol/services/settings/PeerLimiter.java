package dev.marisol.services.settings;

import java.util.Locale;

/**
 * A peer: another overload-control library, whose limiter can stand in for {@link
 * Control#ADMISSION}.
 */
public enum PeerLimiter {
  NETFLIX,
  RESILIENCE4J,
  SENTINEL;

  /** Returns the name on the command line, such as {@code netflix}. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
