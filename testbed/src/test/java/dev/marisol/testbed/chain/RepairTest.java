package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test loses replicas of a chain with one shard, at 2,250 requests/s. */
@SlowSimulation
class RepairTest {
  private static final String CHAIN =
      """
      scale: 0.05
      duration: 1s
      recovery_window: 3s
      topology: {gateways: 2, booking_nodes: 2, cache_nodes: 4, store_shards: 1}
      """;
  private static final String REPAIR = "store: {repair_delay: 2s}\n";
  private static final String KILLS =
      """
      faults:
        - {at: 3s, type: kill, target: store-0-0}
        - {at: 8s, type: kill, target: store-0-1}
        - {at: 13s, type: kill, target: store-0-2}
      """;

  @TempDir private Path directory;

  @Test
  void chainSurvivesDeathOfEveryOriginalReplica() throws Exception {
    RunResult result = simulate(REPAIR + KILLS);

    assertRecovered(result);
    assertThat(result.loss().lostRequests()).isZero();
    assertThat(result.minLoss().lostRequests()).isZero();
  }

  @Test
  void oneMachineRepairsNothingByDefault() throws Exception {
    assertThat(simulate(KILLS).verdict()).isNotEqualTo(Verdict.RECOVERED);
  }

  /** The fault's end must neither start nor resume a process beside the new one. */
  @ParameterizedTest
  @ValueSource(strings = {"pause", "restart"})
  void repairEndsLongFaultOfPreviousMachine(String type) throws Exception {
    String faults =
        """
        faults:
          - {at: 3s, type: %s, target: store-0-2, duration: 8s}
          - {at: 8s, type: kill, target: store-0-1}
          - {at: 14s, type: restart, target: store-0-2, duration: 100ms}
        """;
    RunResult result = simulate(REPAIR + faults.formatted(type));

    assertRecovered(result);
    assertThat(result.loss().lostRequests()).isZero();
  }

  private RunResult simulate(String keys) throws Exception {
    return CheckedSimulation.runAndCheck(CHAIN + keys, "on", SimulationHooks.NONE, directory);
  }

  private static void assertRecovered(RunResult result) {
    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(result.safety().acknowledgedBookings()).isPositive();
    assertThat(Promise.values())
        .allSatisfy(
            promise ->
                assertThat(result.getPromise(promise).status()).isEqualTo(PromiseStatus.PASS));
  }
}
