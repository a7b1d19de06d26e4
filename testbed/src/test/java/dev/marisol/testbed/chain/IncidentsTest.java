package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The shipped incidents, most at a fifth of their load. Each must keep all six promises and its
 * loss limits. A limit is about 10% above the worst loss of seeds 1 to 3, or more for a small loss,
 * which varies more.
 */
@SlowSimulation
class IncidentsTest {
  private static final double SCALE = 0.2;

  @TempDir Path outputDirectory;

  @ParameterizedTest
  @CsvSource({
    "machine-loss, 200, 10",
    "incidents/gateway-pause, 25, 0",
    "incidents/gateway-cut-off, 25, 5",
    "incidents/uniform-latency, 25, 5",
    "incidents/store-latency, 200, 200",
    "incidents/isolated-booking-node, 25, 5",
    "incidents/unreachable-leader, 25, 25",
    "incidents/brief-partition, 25, 0",
    "incidents/feed-partition, 25, 0",
    "incidents/long-timeout, 175, 0",
    "incidents/slow-refill, 280000, 0",
    // These losses do not shrink with the load: a shard keeps one worker, and a train its seats.
    "incidents/slow-leader, 150, 150",
    "incidents/sold-out-train, 6500, 6500"
  })
  void losesAtMostItsScaledLimits(String name, double maxLostRequests, double maxLostBookings)
      throws Exception {
    assertLossLimits(
        name,
        readScenario(name) + "scale: " + SCALE,
        SCALE * maxLostRequests,
        SCALE * maxLostBookings,
        SimulationHooks.NONE);
  }

  @ParameterizedTest
  @CsvSource({"incidents/two-overloaded-tiers, 72000, 5", "incidents/short-timeout, 23500, 1000"})
  void losesAtMostItsScaledLimitsWithRefusalsNearTheBound(
      String name, double maxLostRequests, double maxLostBookings) throws Exception {
    String yaml = readScenario(name) + "scale: " + SCALE;
    assertLossLimits(
        name, yaml, SCALE * maxLostRequests, SCALE * maxLostBookings, SimulationHooks.NONE);
  }

  /** The fault comes sooner and the run ends sooner, to save time. */
  @ParameterizedTest
  @CsvSource({
    "incidents/slow-leader, 50, 50",
    "incidents/short-timeout, 16500, 75",
    "incidents/sold-out-train, 500, 500"
  })
  void losesAtMostItsLimitsAtFullScale(String name, double maxLostRequests, double maxLostBookings)
      throws Exception {
    String yaml =
        readScenario(name)
            .replace("at: 10s", "at: 2s")
            .replace("duration: 20s", "duration: 1s")
            .replace("recovery_window: 5s", "recovery_window: 1s");
    assertLossLimits(
        name, yaml + "scale: 1", maxLostRequests, maxLostBookings, SimulationHooks.NONE);
  }

  private static String readScenario(String name) throws IOException {
    return Files.readString(Path.of("../scenarios", name + ".yaml"))
        .replace("recovery_window: 10s", "recovery_window: 5s");
  }

  private void assertLossLimits(
      String name,
      String yaml,
      double maxLostRequests,
      double maxLostBookings,
      SimulationHooks hooks)
      throws IOException, InterruptedException {
    RunResult result = CheckedSimulation.runAndCheck(yaml, "on", hooks, outputDirectory);

    assertThat(result.verdict()).as(name).isEqualTo(Verdict.RECOVERED);
    for (Promise promise : Promise.values()) {
      assertThat(result.getPromise(promise).status())
          .as("%s: %s", name, result.getPromise(promise))
          .isIn(PromiseStatus.PASS, PromiseStatus.NOT_APPLICABLE);
    }
    assertThat((double) result.loss().lostRequests()).as(name).isLessThanOrEqualTo(maxLostRequests);
    assertThat((double) result.loss().lostBookings()).as(name).isLessThanOrEqualTo(maxLostBookings);
  }
}
