package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.RunProgress;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreCollapseStopTest {
  /** The trigger ends at 25 s. The store is idle in {@code idleSecond}. */
  @ParameterizedTest
  @CsvSource({"0, 0.9, 0, true", "0, 0.1, 0, false", "0, 0.9, 30, false", "1, 0.9, 0, false"})
  void stopsOnlyAfterEightCollapsedSecondsOfABusyStore(
      double goodput, double storeUtilization, int idleSecond, boolean expected) {
    StoreCollapseStop stop =
        new StoreCollapseStop(ScenarioDocument.load("cache-restart").resolve());

    for (int second = 26; second <= 35; second++) {
      stop.onProgress(
          new RunProgress(
              Duration.ofSeconds(second),
              45_000,
              goodput,
              0.5,
              second == idleSecond ? 0 : storeUtilization,
              0,
              List.of()));
    }

    assertThat(stop.isStopRequested()).isEqualTo(expected);
  }

  @Test
  void doesNotApplyToARunWithAWaitingRoom() {
    Scenario scenario = ScenarioDocument.load("cache-restart").resolve();

    assertThat(EarlyStop.isApplicable(scenario, ControlSet.ON)).isTrue();
    assertThat(EarlyStop.isApplicable(scenario, ControlSet.parse("on-with-waiting-room")))
        .isFalse();
  }
}
