package dev.marisol.testbed.phase;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * One period of traffic on the shadow trains.
 *
 * @param rateFactor multiplies the highest rate of the scenario's profile
 * @param slowdownFactor multiplies every node's service time; below 1, a cold cache is affordable
 * @param needsRepeat asked after each pass; the step runs again if any host says so
 */
public record WarmUpStep(
    double rateFactor, double slowdownFactor, Duration duration, BooleanSupplier needsRepeat) {

  /** Creates a step that runs once. */
  public WarmUpStep(double rateFactor, double slowdownFactor, Duration duration) {
    this(rateFactor, slowdownFactor, duration, () -> false);
  }
}
