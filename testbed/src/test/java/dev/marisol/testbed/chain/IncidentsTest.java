package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.simulation.SimulationHooks;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The shipped incidents at a fifth of their load. Each must keep all six promises and its loss
 * limits.
 */
class IncidentsTest {
  private static final double SCALE = 0.2;

  @TempDir Path outputDirectory;

  @ParameterizedTest
  @CsvSource({
    "machine-loss, 2500, 10",
    "incidents/gateway-pause, 100, 0",
    "incidents/gateway-cut-off, 500, 10",
    "incidents/uniform-latency, 500, 5",
    "incidents/store-latency, 5000, 1000",
    "incidents/isolated-booking-node, 500, 10",
    "incidents/unreachable-leader, 500, 100",
    "incidents/brief-partition, 100, 0",
    "incidents/feed-partition, 2000, 0",
    "incidents/long-timeout, 95000, 0",
    "incidents/two-overloaded-tiers, 185000, 20",
    "incidents/slow-refill, Infinity, 0",
    // These losses do not shrink with the load: a shard keeps one worker, and a train its seats.
    "incidents/slow-leader, 800, 750",
    "incidents/short-timeout, Infinity, 1000",
    "incidents/sold-out-train, 10000, 7500"
  })
  void losesAtMostItsScaledLimits(String name, double maxLostRequests, double maxLostBookings)
      throws Exception {
    String yaml =
        Files.readString(Path.of("../scenarios", name + ".yaml"))
                .replace("recovery_window: 10s", "recovery_window: 5s")
            + "scale: "
            + SCALE;

    RunResult result =
        CheckedSimulation.runAndCheck(yaml, "on", SimulationHooks.NONE, outputDirectory);

    for (Promise promise : Promise.values()) {
      assertThat(result.getPromise(promise).status())
          .as("%s: %s", name, result.getPromise(promise))
          .isIn(PromiseStatus.PASS, PromiseStatus.NOT_APPLICABLE);
    }
    assertThat((double) result.loss().lostRequests())
        .as(name)
        .isLessThanOrEqualTo(SCALE * maxLostRequests);
    assertThat((double) result.loss().lostBookings())
        .as(name)
        .isLessThanOrEqualTo(SCALE * maxLostBookings);
  }
}
