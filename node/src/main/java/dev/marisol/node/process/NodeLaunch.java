package dev.marisol.node.process;

import dev.marisol.runtime.LaunchGenerations;
import dev.marisol.services.settings.ChainSettings;
import java.util.List;

/**
 * The first line on a node's standard input. {@link NodeCommand} lines follow it.
 *
 * @param addresses by node index, spares included
 * @param bindHost the local address on which this node listens
 * @param token the secret that remote ends must present on the RPC and Raft ports
 * @param dataDirectory a store replica's directory; other tiers ignore it
 * @param generations those of a store replica's shard; other tiers ignore them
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
    LaunchGenerations generations,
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
}
