package dev.marisol.testbed.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.Event;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.hosts.RunnerState.Phase;
import dev.marisol.testbed.repair.RepairReport;
import dev.marisol.testbed.repair.ReplicaLocations;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RunnerStateTest {
  private static final int RUN_COUNT = 2;
  private static final int METRIC_COUNT = Metric.values().length;
  private static final long MAX_NANOS = Duration.ofDays(4).toNanos();

  @Test
  void acceptsOnlyMutatedStatesThatARunnerCanUse() {
    Event.NodeSample sample = new Event.NodeSample(5, 1, 7, new long[METRIC_COUNT]);
    MessageFuzzer.fuzzMessage(
        RunnerState.class,
        new RunnerState(
            1,
            7,
            9,
            1,
            Phase.MEASURING,
            5,
            false,
            Map.of("1/a", 1L),
            Map.of("1/b", 2L),
            List.of(sample),
            new RepairReport(
                new ReplicaLocations(Map.of(3, 257), Map.of(0, 1)),
                true,
                Map.of(4, 513),
                List.of(new RepairReport.MemberSilence(5, 0, 9)))),
        state -> state.checkBounds(MessageFuzzer.HOSTS, RUN_COUNT),
        RunnerStateTest::assertUsable);
  }

  private static void assertUsable(RunnerState state) {
    new RemoteRunners(List.of(1, 2)).addState(state, 0);
    assertThat(state.runIndex()).isBetween(0, RUN_COUNT - 1);
    assertThat(state.phase()).isNotNull();
    assertThat(state.elapsedNanos()).isBetween(-MAX_NANOS, MAX_NANOS);
    assertThat(state.proposals().values()).doesNotContainNull();
    assertThat(state.decisions().values()).doesNotContainNull();
    for (Event.NodeSample sample : state.samples()) {
      assertThat(sample.timeNanos()).isBetween(-MAX_NANOS, MAX_NANOS);
      assertThat(sample.values()).hasSize(METRIC_COUNT);
    }
  }
}
