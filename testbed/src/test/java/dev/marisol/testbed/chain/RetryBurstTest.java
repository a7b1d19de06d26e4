package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All bookings that waited for a paused gateway fail together, and are retried together. */
@SlowSimulation
class RetryBurstTest {
  @TempDir Path outputDirectory;

  /** The restart stands for the reset of an overflowed connection, which is not simulated. */
  @Test
  void retriesOfALostConnectionAreRefusedInTime() throws Exception {
    String yaml =
        """
        scale: 1
        duration: 1s
        recovery_window: 5s
        topology: {gateways: 2, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 200, days: 20}
        workload: {rate: 5000, booking_share: 0.5, train_skew: 0, day_skew: 0}
        rider: {timeout: 10s}
        gateway: {timeout: 8s, cpu: 1}
        faults:
          - {at: 5s, type: pause, target: gateway-0, duration: 3s}
          - {at: 7900ms, type: restart, target: gateway-0, duration: 100ms}
        """;

    var result =
        CheckedSimulation.runAndCheck(yaml, "on", SimulationHooks.NONE, outputDirectory)
            .getPromise(Promise.SHED_LATENCY);

    assertThat(result.status()).as(result.summary()).isNotEqualTo(PromiseStatus.FAIL);
  }
}
