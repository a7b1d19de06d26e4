package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskTest {
  @Test
  void reportsFailedWriteAsIoErrorAndNotAsCrashedNode(@TempDir Path directory) {
    Scenario scenario = ScenarioDocument.load("bronson-retries").resolve();
    SimulationHooks failingWriter =
        new SimulationHooks() {
          @Override
          public void onMeasuredPeriodStart(SimulatedWorld world) {
            throw new IllegalStateException(
                "node 5 crashed",
                new UncheckedIOException(
                    "cannot write the rider history", new IOException("No space left on device")));
          }
        };

    assertThatThrownBy(
            () ->
                new SimulatedRunner(failingWriter)
                    .run(scenario, ControlSet.OFF, directory, ProgressListener.SILENT))
        .isExactlyInstanceOf(IOException.class)
        .hasMessage("cannot write the rider history: No space left on device");
  }
}
