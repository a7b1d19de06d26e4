package dev.marisol.testbed.simulation;

import org.jspecify.annotations.Nullable;

/** A simulated node threw an exception, or a phase of a simulated run did not finish. */
public final class SimulationException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  SimulationException(long seed, @Nullable Throwable cause) {
    super("the simulation with seed " + seed + " failed: " + cause, cause);
  }
}
