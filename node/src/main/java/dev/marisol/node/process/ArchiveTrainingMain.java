package dev.marisol.node.process;

import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.runtime.LaunchGenerations;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.UUID;

/** Starts an isolated node of each tier and exits, so that the JVM archives a node's classes. */
final class ArchiveTrainingMain {
  private ArchiveTrainingMain() {}

  /** The store replica writes to the working directory. */
  public static void main(String[] arguments) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(NodeMain::haltOnFailure);
    ChainSettings settings = SmallChain.createSettings(ControlSet.ON);
    int nodeCount = settings.topology().countNodes();
    NodeCommand command = new NodeCommand.SetConditions(NodeConditions.HEALTHY);
    for (int nodeIndex = nodeCount - 1; nodeIndex >= 0; nodeIndex--) {
      // A replica's two Unix sockets are named after their ports, which must therefore differ.
      NodeAddress anyPorts = new NodeAddress("127.0.0.1", 1, 0, 0);
      NodeLaunch launch =
          new NodeLaunch(
              settings,
              nodeIndex,
              Collections.nCopies(nodeCount, anyPorts),
              anyPorts.host(),
              UUID.randomUUID().toString(),
              "data",
              LaunchGenerations.ORIGINAL,
              true,
              List.of(command));
      NodeProcess.start(
              NodeProtocol.LAUNCH.decode(NodeProtocol.LAUNCH.encode(launch)),
              NodeProtocol::encodeEvent)
          .submitCommand(NodeProtocol.COMMANDS.decode(NodeProtocol.COMMANDS.encode(command)));
    }
    System.exit(0);
  }
}
