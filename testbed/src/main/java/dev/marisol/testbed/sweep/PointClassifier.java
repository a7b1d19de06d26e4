package dev.marisol.testbed.sweep;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.scenario.Scenario;
import java.io.IOException;

/** Finds the region of one scenario under one control set. Implementations are thread-safe. */
@FunctionalInterface
public interface PointClassifier {
  /**
   * The region of one run.
   *
   * @param stoppedEarly whether the run ended before the checker could check its promises
   * @param violatedSafety whether the checker found a safety promise violated
   */
  record Classification(Region region, boolean stoppedEarly, boolean violatedSafety) {}

  Classification classifyPoint(Scenario scenario, ControlSet controls)
      throws IOException, InterruptedException;
}
