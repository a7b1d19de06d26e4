package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.simulation.SimulationHooks;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Series of cache faults, whose loss depends on how the booking nodes use their copies. */
class CacheFaultsTest {
  @TempDir Path outputDirectory;

  @Test
  void popularKeysSurviveRestartsOfOneTierAfterTheOther() throws Exception {
    assertThat(
            countLostRequests(
                """
            topology: {gateways: 2, booking_nodes: 2, cache_nodes: 4, store_shards: 1}
            faults:
              - {at: 2s, type: restart, target: [cache-0, cache-1], duration: 500ms}
              - {at: 5s, type: restart, target: [cache-2, cache-3], duration: 500ms}
              - {at: 8s, type: restart, target: booking-0, duration: 500ms}
              - {at: 11s, type: restart, target: booking-1, duration: 500ms}
            """))
        .isLessThan(400);
  }

  @Test
  void readsWaitForACacheTierThatPausesBriefly() throws Exception {
    assertThat(
            countLostRequests(
                """
            topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
            cache: {ttl: 1h, max_entries: 1900}
            faults:
              - {at: 2s, type: pause, target: cache, duration: 400ms}
              - {at: 4s, type: pause, target: cache, duration: 400ms}
              - {at: 6s, type: pause, target: cache, duration: 400ms}
            """))
        .isLessThan(100);
  }

  private long countLostRequests(String keys) throws Exception {
    String scenario =
        """
        inventory: {trains: 60}
        workload: {rate: 2000}
        store: {capacity: 260}
        duration: 1s
        recovery_window: 3s
        """;
    RunResult result =
        CheckedSimulation.runAndCheck(scenario + keys, "on", SimulationHooks.NONE, outputDirectory);
    assertThat(result.getPromise(Promise.STALENESS).status()).isEqualTo(PromiseStatus.PASS);
    return result.loss().lostRequests();
  }
}
