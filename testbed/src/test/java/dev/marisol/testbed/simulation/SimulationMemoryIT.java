package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testbed.cli.MarisolCommand;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Simulates {@code surge} at a tenth of its scale, in a process with 128 MiB of heap. */
class SimulationMemoryIT {
  @TempDir Path outputDirectory;

  @Test
  void simulatesARecoveryInABoundedHeap() throws Exception {
    assertThat(simulateSurge("on")).contains("the chain recovered");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void simulatesACollapseInABoundedHeap() throws Exception {
    assertThat(simulateSurge("off")).doesNotContain("OutOfMemoryError");
  }

  private String simulateSurge(String controls) throws Exception {
    return BoundedHeap.runMain(
        128,
        MarisolCommand.class,
        "run",
        "surge",
        "--simulate",
        "--scale=0.1",
        "--controls=" + controls,
        "--output=" + outputDirectory);
  }
}
