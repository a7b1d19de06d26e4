package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLog;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.verdict.RunEvents;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The drain and the read-back, timed on the virtual clock. */
class FinalStepsTest {
  private static final String CHAIN =
      """
      topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
      duration: 1s
      recovery_window: 1s
      """;

  @TempDir Path directory;

  /** Each refusal of the booking node's queue makes the gateway retry, which fills it again. */
  @Test
  void drainDoesNotServeTheRetriesOfACollapse() throws Exception {
    assertThat(
            measureFinalSeconds(
                """
                workload: {rate: 100, booking_share: 0.05}
                cache: {ttl: 1ms}
                gateway: {timeout: 20s}
                booking: {max_concurrency: 1, timeout: 10s, queue_timeout: 60s}
                store: {capacity: 200}
                faults: [{at: 2s, type: surge, factor: 100, duration: 4s}]
                """))
        .isLessThan(15);
  }

  private double measureFinalSeconds(String keys) throws Exception {
    RunResult result =
        SmallScenarios.simulateAndCheck(
            ScenarioDocument.parse(CHAIN + keys, "test").resolve(),
            "off",
            directory,
            SimulationHooks.NONE);
    assertThat(result.promises().get(Promise.DURABILITY).status()).isEqualTo(PromiseStatus.PASS);
    RunEvents events = RunEvents.readLogs(EventLog.findLogs(directory));
    return Nanos.toSeconds(
        (double)
            (events.findEvents(Event.HistoryClosed.class).get(0).timeNanos()
                - events.findEvents(Event.LoadStopped.class).get(0).timeNanos()));
  }
}
