package dev.marisol.testbed.up;

import dev.marisol.node.process.JsonLineCodec;
import dev.marisol.node.process.NodeAddress;
import java.util.List;

/**
 * What {@code marisol backup} needs to know of a chain that is up.
 *
 * @param scenarioYaml the effective scenario
 * @param token the secret of the inner ports
 * @param addresses by node index
 * @param replicasByShard the node indexes that may hold a replica of each shard
 */
record StoreDescription(
    DataLayout layout,
    String scenarioYaml,
    String token,
    List<NodeAddress> addresses,
    List<List<Integer>> replicasByShard) {
  static final JsonLineCodec<StoreDescription> CODEC = new JsonLineCodec<>(StoreDescription.class);
}
