package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.RunChecker;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks a record of 400,000 requests in a process with 40 MiB of heap. */
class CheckerMemoryIT {
  private static final String MANY_KEYS = "{trains: 100, days: 20}";

  @TempDir Path runDirectory;

  static final class CheckMain {
    private CheckMain() {}

    public static void main(String[] arguments) throws IOException {
      System.out.println(RunChecker.checkRun(List.of(Path.of(arguments[0]))).verdict());
    }
  }

  @Test
  void checksReadsInABoundedHeap() throws Exception {
    assertThat(simulateAndCheck(0, MANY_KEYS)).contains("RECOVERED");
  }

  @Test
  void checksBookingsInABoundedHeap() throws Exception {
    assertThat(simulateAndCheck(1, MANY_KEYS)).contains("RECOVERED");
  }

  @Test
  void checksBookingsOfOneKeyInABoundedHeap() throws Exception {
    assertThat(simulateAndCheck(1, "{trains: 1, days: 1}")).contains("RECOVERED");
  }

  private String simulateAndCheck(int bookingShare, String inventory) throws Exception {
    String yaml =
        """
        duration: 20s
        recovery_window: 1s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: %s
        workload: {rate: 20000, booking_share: %d, train_skew: 0, day_skew: 0}
        store: {capacity: 100000, service_time: 1ms}
        """
            .formatted(inventory, bookingShare);
    new SimulatedRunner()
        .run(
            ScenarioDocument.parse(yaml, "memory").resolve(),
            ControlSet.ON,
            runDirectory,
            ProgressListener.SILENT);
    return BoundedHeap.runMain(40, CheckMain.class, runDirectory.toString());
  }
}
