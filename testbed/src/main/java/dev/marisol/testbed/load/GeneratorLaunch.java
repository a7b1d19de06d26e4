package dev.marisol.testbed.load;

import dev.marisol.node.http.ShadowTrains;
import dev.marisol.node.process.NodeAddress;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first line on a generator's standard input. {@link GeneratorCommand} lines follow it.
 *
 * @param scenarioYaml the text of the effective scenario
 * @param gateways in tier order
 * @param runDirectory receives the history file
 * @param liveSlotCounts null in a run. A live chain records no history, and its tiers have these
 *     counts of nodes and spares, which its scenario does not state
 * @param isBusyPolling whether the loops keep their cores between two polls
 */
public record GeneratorLaunch(
    String scenarioYaml,
    ControlSet controls,
    KeyPartition partition,
    List<NodeAddress> gateways,
    ShadowTrains shadowTrains,
    String runDirectory,
    @Nullable Map<Tier, Integer> liveSlotCounts,
    boolean isBusyPolling) {
  /** Creates the launch of a run's generator that shares its cores. */
  public GeneratorLaunch(
      String scenarioYaml,
      ControlSet controls,
      KeyPartition partition,
      List<NodeAddress> gateways,
      ShadowTrains shadowTrains,
      String runDirectory) {
    this(scenarioYaml, controls, partition, gateways, shadowTrains, runDirectory, null, false);
  }

  public GeneratorLaunch {
    gateways = List.copyOf(gateways);
  }
}
