package dev.marisol.testbed.load;

import dev.marisol.node.http.ShadowTrains;
import dev.marisol.node.process.NodeAddress;
import dev.marisol.services.settings.ControlSet;
import java.util.List;

/**
 * The first line on a generator's standard input. {@link GeneratorCommand} lines follow it.
 *
 * @param scenarioYaml the text of the effective scenario
 * @param gateways in tier order
 * @param runDirectory receives the history file
 */
public record GeneratorLaunch(
    String scenarioYaml,
    ControlSet controls,
    KeyPartition partition,
    List<NodeAddress> gateways,
    ShadowTrains shadowTrains,
    String runDirectory) {
  public GeneratorLaunch {
    gateways = List.copyOf(gateways);
  }
}
