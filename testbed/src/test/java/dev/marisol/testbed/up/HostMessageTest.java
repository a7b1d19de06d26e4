package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.hosts.MessageFuzzer;
import dev.marisol.testbed.repair.RepairReport;
import dev.marisol.testbed.up.HostMessage.Controls;
import dev.marisol.testbed.up.HostMessage.FaultKeys;
import dev.marisol.testbed.up.HostMessage.NodeReport;
import dev.marisol.testbed.up.HostMessage.Report;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class HostMessageTest {
  private static final List<Integer> HOSTS_BY_NODE = List.of(0, 1, 2, 1);
  private static final int METRIC_COUNT = Metric.values().length;

  static List<HostMessage> listMessages() {
    NodeReport node = new NodeReport(1, 7, 5, 5, Collections.nCopies(METRIC_COUNT, 0L));
    Controls controls = new Controls(1, "on");
    ChainMarks marks = ChainMarks.fromList(List.of(new HighWaterMark(3, 4, 5)));
    NodeStates states =
        new NodeStates(
            Set.of(3),
            Set.of(1),
            Set.of(3),
            Set.of(1),
            Set.of(3),
            List.of("failure"),
            List.of(new NodeStates.FaultSummary(7, "pause cache", false)));
    return List.of(
        new Report(
            1,
            true,
            List.of(node),
            states,
            controls,
            Set.of(node.node()),
            Set.of(0),
            Set.of(2),
            marks,
            marks,
            Set.of(0),
            Set.of(7L),
            RepairReport.NONE,
            List.of(
                new HostMessage.TierRanges(
                    5,
                    Tier.CACHE,
                    ChainMembership.createInitial(new Topology(1, 1, 2, 1, 1))
                        .cacheNodes()
                        .ranges())),
            List.of("d"),
            3,
            new HostMessage.Load(1, 200),
            100),
        new HostMessage.Load(1, 200),
        new HostMessage.GetReport(List.of("d"), marks, 7),
        new HostMessage.OtherSettings(true),
        controls,
        new FaultKeys(7, "kill cache", Map.of("type", "kill"), Map.of(2, 0), false));
  }

  @ParameterizedTest
  @MethodSource("listMessages")
  void acceptsOnlyMutatedMessagesThatAHostCanUse(HostMessage original) {
    MessageFuzzer.fuzzMessage(
        HostMessage.class,
        original,
        message -> message.checkBounds(MessageFuzzer.HOSTS, HOSTS_BY_NODE),
        HostMessageTest::assertUsable);
  }

  private static void assertUsable(HostMessage message) {
    if (message instanceof Report report) {
      assertThat(report.host()).isIn(1, 2);
      assertThat(report.states().failures()).doesNotContainNull();
      assertThat(report.states().streamNodes())
          .allMatch(node -> HOSTS_BY_NODE.get(node) == report.host());
      assertThat(report.controls()).isNotNull();
      assertUsable(report.controls());
      for (NodeReport node : report.nodes()) {
        assertThat(HOSTS_BY_NODE.get(node.node())).isEqualTo(report.host());
        assertThat(node.values()).hasSize(METRIC_COUNT).doesNotContainNull();
      }
    } else if (message instanceof Controls controls) {
      assertThat(new Controls(controls.version() + 1, "off").isNewerThan(controls)).isTrue();
      assertThat(controls.name()).isNotNull();
    } else if (message instanceof FaultKeys fault) {
      assertThat(fault.keys().values()).doesNotContainNull();
    }
  }
}
