package dev.marisol.testbed.run;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;

/** Runs one scenario on a fresh chain, on real processes or on a virtual clock. */
@FunctionalInterface
public interface ChainRunner {
  /**
   * Starts the chain, warms it up, applies the load and the faults, reads the bookings back and
   * stops every node.
   *
   * @param runDirectory an existing empty directory; receives everything that the checker needs
   * @throws IOException if the run could not be carried out or recorded
   */
  void run(Scenario scenario, ControlSet controls, Path runDirectory, ProgressListener listener)
      throws IOException, InterruptedException;
}
