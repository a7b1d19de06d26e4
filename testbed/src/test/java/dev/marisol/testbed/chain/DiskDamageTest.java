package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.simulation.SimulationHooks;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskDamageTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "  - {at: 2s, type: restart, target: store-0, duration: 5s}"})
  void scheduleEmptiesOneDiskAtATime(String otherFault, @TempDir Path directory) throws Exception {
    String scenario =
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1}
        inventory: {trains: 4, days: 2, seats: 600}
        workload: {rate: 100, booking_share: 0.3}
        faults:
          - {at: 3s, type: restart, target: store-0-0, disk: empty, duration: 100ms}
          - {at: 4s, type: restart, target: store-0-1, disk: empty, duration: 100ms}
          - {at: 5s, type: restart, target: store-0-2, disk: empty, duration: 100ms}
        """;

    RunResult result =
        CheckedSimulation.runAndCheck(scenario + otherFault, "on", SimulationHooks.NONE, directory);

    assertThat(List.of(Promise.DURABILITY, Promise.NO_DOUBLE_SALE, Promise.RECOVERY))
        .allSatisfy(
            promise ->
                assertThat(result.getPromise(promise).status()).isEqualTo(PromiseStatus.PASS));
  }
}
