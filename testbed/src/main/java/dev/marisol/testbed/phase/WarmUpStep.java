package dev.marisol.testbed.phase;

import dev.marisol.testbed.load.WarmUpLoad;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * One step of the warm-up.
 *
 * @param slowdownFactor multiplies every node's service time; below 1, a cold cache is affordable
 * @param needsRepeat asked after each pass; the step runs again if any host says so
 */
public record WarmUpStep(WarmUpLoad load, double slowdownFactor, BooleanSupplier needsRepeat) {

  /** Creates a step that runs once, with the scenario's riders. */
  public WarmUpStep(double rateFactor, double slowdownFactor, Duration duration) {
    this(new WarmUpLoad(rateFactor, duration.toNanos()), slowdownFactor, () -> false);
  }
}
