package dev.marisol.testbed.phase;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.Event;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import org.junit.jupiter.api.Test;

class RelapseMonitorTest {
  /** The default autoscaler reacts within 65 s, and the TTL is 30 s. */
  @Test
  void oscillatingAutoscalerProlongsARunOnlyByItsFirstCycle() {
    Scenario scenario =
        ScenarioDocument.parse("autoscaler: {cache: {max_count: 17}}", "test").resolve();
    int spareNode = scenario.topology().listSlots(Tier.CACHE).get(16);
    RelapseMonitor monitor = new RelapseMonitor(scenario);
    assertThat(monitor.getEndOfStepsNanos()).isZero();

    for (int step = 1; step <= 10; step++) {
      monitor.addEvent(
          new Event.PresenceChanged(SECONDS.toNanos(50L * step), spareNode, step % 2 == 1));
    }

    assertThat(monitor.getEndOfStepsNanos()).isEqualTo(SECONDS.toNanos(100 + 65 + 30));
  }
}
