package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The route in a slow refusal reaches the checker, which then has a verdict on it. */
@SlowSimulation
class BookingRouteTest {
  @TempDir Path outputDirectory;

  @Test
  void excusesBookingsThatWereInFlightAtARestartedNode() throws Exception {
    RunResult result =
        simulateChain(
            """
            workload: {rate: 600, booking_share: 1}
            faults:
              - {at: 5s, type: surge, factor: 2, duration: 5s}
              - {at: 8s, type: restart, target: booking-1, duration: 1s}
            """);

    assertThat(result.getPromise(Promise.SHED_LATENCY).status()).isEqualTo(PromiseStatus.PASS);
    assertThat(result.refusals().exemptLateFailures()).isPositive();
  }

  /**
   * A read passes the gateway's edge cache, which a booking does not. The faults outlast the time
   * for which a gateway resends a late read.
   */
  @Test
  void leavesNoReadUndecidedThatWasRefusedBehindADelayedNode() throws Exception {
    RunResult result =
        simulateChain(
            """
            workload: {rate: 600, booking_share: 0, train_skew: 0}
            cache: {ttl: 2s}
            faults:
              - {at: 7s, type: error, target: store, share: 1, duration: 4s}
              - {at: 8s, type: delay, target: booking-1, latency: 60ms, duration: 3s}
            """);

    // An undecided failure counts as late, but is no violation.
    assertThat(result.refusals().lateFailures())
        .isEqualTo(result.getPromise(Promise.SHED_LATENCY).violationCount());
    assertThat(result.refusals().maxMs()).isGreaterThan(50);
  }

  private RunResult simulateChain(String keys) throws Exception {
    String yaml =
        """
        scale: 1
        duration: 1s
        recovery_window: 5s
        inventory: {trains: 1000, days: 30}
        topology: {gateways: 2, booking_nodes: 3, cache_nodes: 1, store_shards: 1, replicas: 1}
        store: {capacity: 1000}
        """;
    return CheckedSimulation.runAndCheck(yaml + keys, "on", SimulationHooks.NONE, outputDirectory);
  }
}
