package dev.marisol.testbed.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.Event;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.fault.HostProgress;
import dev.marisol.testbed.hosts.RunnerMessage.ChunkRequest;
import dev.marisol.testbed.hosts.RunnerMessage.Heartbeat;
import dev.marisol.testbed.hosts.RunnerMessage.Sighting;
import dev.marisol.testbed.hosts.RunnerState.Phase;
import dev.marisol.testbed.repair.RepairReport;
import dev.marisol.testbed.repair.ReplicaLocations;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RunnerMessageTest {
  private static final int RUN_COUNT = 2;
  private static final int METRIC_COUNT = Metric.values().length;
  private static final long MAX_NANOS = Duration.ofDays(4).toNanos();

  @Test
  void acceptsOnlyMutatedHeartbeatsThatARunnerCanUse() {
    Event.NodeSample sample = new Event.NodeSample(5, 1, 7, new long[METRIC_COUNT]);
    fuzzMessage(
        new Heartbeat(
            createState(1),
            5,
            List.of(new Sighting(1, 7, 9, 4, 0), new Sighting(2, 7, 9, 3, 80)),
            List.of(createState(2)),
            List.of(new Event.SampleCopied(0, 1, sample))));
  }

  @Test
  void acceptsOnlyMutatedRequestsForExistingRunsAndHosts() {
    fuzzMessage(new ChunkRequest(new ShareKey(ShareKey.Kind.SUMMARIES, 1, 77, 2, 0), 0));
  }

  @Test
  void removesControlCharactersFromTheTextOfAnotherHost() {
    assertThat(new RunnerMessage.Refusal("a\u001b[2Jb\n").reason()).isEqualTo("a [2Jb ");
  }

  private static RunnerState createState(int host) {
    return new RunnerState(
        host,
        7,
        9,
        1,
        Phase.MEASURING,
        false,
        Map.of("1/a", 1L),
        Map.of("1/b", 2L),
        new RepairReport(
            new ReplicaLocations(Map.of(3, 257), Map.of(0, 1)),
            true,
            Map.of(4, 513),
            List.of(new RepairReport.MemberSilence(5, 0, 9))),
        HostProgress.NONE,
        "reason");
  }

  private static void fuzzMessage(RunnerMessage message) {
    MessageFuzzer.fuzzMessage(
        RunnerMessage.class,
        message,
        mutated -> mutated.checkBounds(MessageFuzzer.HOSTS, RUN_COUNT),
        RunnerMessageTest::assertUsable);
  }

  private static void assertUsable(RunnerMessage message) {
    if (message instanceof ChunkRequest request) {
      assertThat(request.key().kind()).isNotNull();
      assertThat(request.key().runIndex()).isBetween(0, RUN_COUNT - 1);
      assertThat(request.key().reporter()).isBetween(0, 2);
      assertThat(request.offset()).isNotNegative();
      return;
    }
    Heartbeat heartbeat = (Heartbeat) message;
    assertUsable(heartbeat.sender());
    heartbeat.states().forEach(RunnerMessageTest::assertUsable);
    assertThat(heartbeat.elapsedNanos()).isBetween(-MAX_NANOS, MAX_NANOS);
    assertThat(heartbeat.sightings()).allMatch(sighting -> sighting.ageMillis() >= 0);
    for (Event.SampleCopied copy : heartbeat.samples()) {
      assertThat(copy.sample().timeNanos()).isBetween(-MAX_NANOS, MAX_NANOS);
      assertThat(copy.sample().values()).hasSize(METRIC_COUNT);
    }
  }

  private static void assertUsable(RunnerState state) {
    assertThat(new RemoteRunners(List.of(1, 2)).addReport(new RemoteRunners.Report(state, 1, 0)))
        .isTrue();
    assertThat(state.runIndex()).isBetween(0, RUN_COUNT - 1);
    assertThat(state.phase()).isNotNull();
    assertThat(state.proposals().values()).doesNotContainNull();
    assertThat(state.decisions().values()).doesNotContainNull();
    assertThat(HostProgress.NONE.add(state.progress())).isNotNull();
  }
}
