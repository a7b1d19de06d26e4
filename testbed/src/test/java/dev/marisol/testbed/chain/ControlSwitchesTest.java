package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.RunResult;
import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A simulation is deterministic, so a switch that had no effect would give an identical run. */
@SlowSimulation
class ControlSwitchesTest {
  private static final String SCENARIO =
      """
      scale: 0.04
      duration: 1s
      recovery_window: 1s
      topology: {gateways: 1, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
      faults:
        - {at: 2s, type: slowdown, target: store, factor: 10, duration: 2s}
        - {at: 3s, type: pause, target: [cache-0, booking-0, store-0-leader], duration: 1s}
      """;

  @TempDir Path outputDirectory;

  @Test
  void switchingAnyGeneralControlChangesTheLoadOnTheStore() throws Exception {
    assertSwitchesChangeLoad(
        SCENARIO,
        EnumSet.complementOf(
            EnumSet.of(Control.NEAR_CACHE, Control.FAIRNESS, Control.WAITING_ROOM)));
  }

  /** These two act only on requests that state their client. */
  @Test
  void switchingClientControlsChangesTheLoadOnTheStoreWithPopulations() throws Exception {
    assertSwitchesChangeLoad(
        SCENARIO
            + """
            populations:
              - {name: people, share: 0.5, booking_share: 0.05}
              - {name: bots, share: 0.5, booking_share: 0.05, client_count: 100}
            """,
        EnumSet.of(Control.FAIRNESS, Control.WAITING_ROOM));
  }

  /** A near cache saves queries only once the cache tier has lost entries. */
  @Test
  void switchingNearCacheChangesTheLoadOnTheStoreAfterCacheRestart() throws Exception {
    assertSwitchesChangeLoad(
        SCENARIO + "  - {at: 6s, type: restart, target: cache-1, duration: 1s}",
        EnumSet.of(Control.NEAR_CACHE));
  }

  /** The pauses stand for real processes that load the classes of the new controls. */
  @Test
  void switchOfHealthyChainLosesNoBooking() throws Exception {
    assertSwitchesLoseNoBooking(
        """
          - {at: 2990ms, type: pause, target: booking, duration: 80ms}
          - {at: 3990ms, type: pause, target: store, duration: 80ms}
        """);
  }

  /** Without the switches, these pauses lose no booking. */
  @Test
  void switchOnBusyHostLosesNoBooking() throws Exception {
    assertSwitchesLoseNoBooking(
        """
          - {at: 2990ms, type: pause, target: gateway, duration: 400ms}
          - {at: 2990ms, type: pause, target: booking, duration: 480ms}
        """);
  }

  @Test
  void switchWhileOneBookingNodeIsSilentLosesNoBooking() throws Exception {
    String scenario =
        """
        duration: 1s
        recovery_window: 1s
        topology: {gateways: 1, booking_nodes: 2, cache_nodes: 1, store_shards: 1}
        inventory: {trains: 100, days: 20, seats: 600}
        workload: {rate: 300, booking_share: 1}
        store: {capacity: 20000}
        rider: {retries: 0}
        actions: [{at: 3s, type: set_controls, controls: on-without-near-cache}]
        faults: [{at: 2990ms, type: pause, target: booking-0, duration: 80ms}]
        """;

    RunResult result =
        CheckedSimulation.runAndCheck(scenario, "on", SimulationHooks.NONE, outputDirectory);

    assertThat(result.loss().bookingCount()).isPositive();
    assertThat(result.loss().lostBookings()).isZero();
  }

  private void assertSwitchesLoseNoBooking(String faults) throws Exception {
    String scenario =
        """
        duration: 1s
        recovery_window: 1s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1}
        inventory: {trains: 4, days: 2, seats: 600}
        workload: {rate: 300, booking_share: 1}
        rider: {retries: 0}
        gateway: {retries: 0}
        actions:
          - {at: 3s, type: set_controls, controls: on-without-near-cache}
          - {at: 4s, type: set_controls, controls: 'on'}
        faults:
        """;

    RunResult result =
        CheckedSimulation.runAndCheck(
            scenario + faults, "on", SimulationHooks.NONE, outputDirectory);

    assertThat(result.loss().bookingCount()).isPositive();
    assertThat(result.loss().lostBookings()).isZero();
  }

  private void assertSwitchesChangeLoad(String scenario, Set<Control> controls) throws Exception {
    List<Double> ratesWithAllControls = measureStoreAttemptRates(scenario, "on");
    assertThat(measureStoreAttemptRates(scenario, "on")).isEqualTo(ratesWithAllControls);

    for (Control control : controls) {
      String switched =
          (ControlSet.ON.has(control) ? "on-without-" : "on-with-") + control.getName();
      assertThat(measureStoreAttemptRates(scenario, switched))
          .as(switched)
          .isNotEqualTo(ratesWithAllControls);
    }
  }

  private List<Double> measureStoreAttemptRates(String scenario, String controls)
      throws IOException, InterruptedException {
    return CheckedSimulation.runAndCheck(scenario, controls, SimulationHooks.NONE, outputDirectory)
        .timeline()
        .stream()
        .map(second -> second.get(Figure.STORE_ATTEMPT_RATE))
        .toList();
  }
}
