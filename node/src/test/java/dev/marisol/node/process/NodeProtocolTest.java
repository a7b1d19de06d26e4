package dev.marisol.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.runtime.LaunchGenerations;
import dev.marisol.runtime.fault.LinkConditions;
import dev.marisol.services.availability.WarmState;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.services.store.ledger.RequiredMarks;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NodeProtocolTest {
  @Test
  void decodesTheLaunchAndEveryCommandThatItEncodes() {
    ChainSettings settings = SmallChain.createSettings(ControlSet.ON);
    List<NodeCommand> commands =
        List.of(
            new NodeCommand.SetConditions(
                NodeConditions.ofLinks(LinkConditions.ofPartition(Set.of(1)))),
            new NodeCommand.SetControls(SmallChain.createSettings(ControlSet.parse("netflix"))),
            new NodeCommand.SetWarmUp(true),
            new NodeCommand.ExpireQueue(),
            new NodeCommand.FlushCache(),
            new NodeCommand.SetMembership(ChainMembership.createInitial(settings.topology())),
            new NodeCommand.SetAddress(3, 2, new NodeAddress("b", 4, 5, 6)),
            new NodeCommand.VerifyFiles(),
            new NodeCommand.RequireMarks(
                new RequiredMarks(new HighWaterMark(3, 4, -5), List.of(HighWaterMark.NONE)),
                "marks/store-0-0.0"),
            new NodeCommand.RestoreLifetimes(5),
            new NodeCommand.ExpireEntries(),
            new NodeCommand.PreloadCache(
                new WarmState(
                    IntList.of(7),
                    LongList.of(Long.MAX_VALUE),
                    IntList.of(7, -8),
                    IntList.of(1, 2))));
    List<NodeAddress> addresses =
        Collections.nCopies(settings.topology().countNodes(), new NodeAddress("::1", 1, 2, 3));
    NodeLaunch launch =
        new NodeLaunch(
            settings,
            1,
            addresses,
            "::",
            "t",
            "a\nb",
            new LaunchGenerations(3, List.of(0, 2)),
            true,
            commands);

    String line = NodeProtocol.LAUNCH.encode(launch);

    assertThat(line).doesNotContain("\n");
    assertThat(NodeProtocol.LAUNCH.decode(line)).isEqualTo(launch);
    assertThat(commands).hasSameSizeAs(NodeCommand.class.getPermittedSubclasses());
  }

  @Test
  void decodesEveryEventThatItEncodes() {
    for (NodeEvent event :
        List.of(
            new NodeEvent.Ready(),
            new NodeEvent.Confirmed(),
            new NodeEvent.FilesVerified(),
            new NodeEvent.MetricsRead(-5, List.of(0L, Long.MAX_VALUE)))) {
      assertThat(NodeProtocol.decodeEvent(NodeProtocol.encodeEvent(event))).isEqualTo(event);
    }
  }
}
