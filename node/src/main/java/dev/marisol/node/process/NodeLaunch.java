package dev.marisol.node.process;

import dev.marisol.services.settings.ChainSettings;
import java.util.List;

/**
 * The first line on a node's standard input. {@link NodeCommand} lines follow it.
 *
 * @param addresses by node index, spares included
 * @param bindHost the local address on which this node listens
 * @param token the secret that remote ends must present on the RPC and Raft ports
 * @param dataDirectory a store replica's directory; other tiers ignore it
 * @param selfWarmUp whether the node runs its request path in-process before it listens. A node
 *     that joins a loaded chain needs this; one that gets warm-up traffic does not
 * @param initialCommands applied before the node sends anything, and not confirmed
 */
public record NodeLaunch(
    ChainSettings settings,
    int nodeIndex,
    List<NodeAddress> addresses,
    String bindHost,
    String token,
    String dataDirectory,
    boolean selfWarmUp,
    List<NodeCommand> initialCommands) {

  public NodeLaunch {
    addresses = List.copyOf(addresses);
    initialCommands = List.copyOf(initialCommands);
    int nodeCount = settings.topology().countSlots();
    if (addresses.size() != nodeCount) {
      throw new IllegalArgumentException(
          "addresses must have " + nodeCount + " entries, got " + addresses.size());
    }
  }

  /** Returns the generation of the initial command that moves this node, or 0 without one. */
  int findGeneration() {
    return initialCommands.stream()
        .mapToInt(
            command ->
                command instanceof NodeCommand.SetAddress move && move.nodeIndex() == nodeIndex
                    ? Math.toIntExact(move.generation())
                    : 0)
        .reduce(0, Math::max);
  }
}
