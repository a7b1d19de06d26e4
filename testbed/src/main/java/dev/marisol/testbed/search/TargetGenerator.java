package dev.marisol.testbed.search;

import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Draws the values of a fault's {@code target} and {@code from}. */
record TargetGenerator(Topology topology, RandomStream random) {
  private static final int MACHINE_COUNT = 4;

  /** Returns one name, or the list of the nodes of one machine. */
  Object drawTarget() {
    if (random.drawBoolean(0.85)) {
      return drawNodeOrGroup(random.drawElement(List.of(Tier.values())), 0.15);
    }
    int machine = random.drawInteger(0, MACHINE_COUNT - 1);
    return listNames(node -> node % MACHINE_COUNT == machine);
  }

  String drawNodeOrGroup(Tier tier, double groupProbability) {
    if (!random.drawBoolean(groupProbability)) {
      return drawNode(tier);
    }
    return tier == Tier.STORE && random.drawBoolean(0.5) ? drawShard() : tier.getName();
  }

  String drawNode(Tier tier) {
    if (tier != Tier.STORE) {
      return tier.getName() + "-" + random.drawInteger(0, topology.countNodes(tier) - 1);
    }
    return drawShard()
        + (topology.replicas() > 1 && random.drawBoolean(0.25) ? "-follower" : "-leader");
  }

  /**
   * Returns the nodes that can replace each other: a tier's, or the replicas of one shard with its
   * initial leader first.
   */
  List<String> drawSiblings(Tier tier) {
    int shard = random.drawInteger(0, topology.storeShards() - 1);
    if (tier != Tier.STORE) {
      return listNames(node -> topology.getTier(node) == tier);
    }
    return IntStream.range(shard, shard + topology.replicas())
        .map(replica -> topology.getStoreIndex(shard, replica % topology.replicas()))
        .mapToObj(topology::getNodeName)
        .toList();
  }

  /** Returns the nodes of {@code tiers} on each machine that has any. */
  List<List<String>> listMachines(List<Tier> tiers) {
    return IntStream.range(0, MACHINE_COUNT)
        .mapToObj(
            machine ->
                listNames(
                    node ->
                        node % MACHINE_COUNT == machine && tiers.contains(topology.getTier(node))))
        .filter(names -> !names.isEmpty())
        .toList();
  }

  /** Divides {@code names} into at most as many groups as there are machines. */
  static List<List<String>> divideIntoGroups(List<String> names) {
    int groupCount = Math.min(MACHINE_COUNT, names.size());
    return IntStream.range(0, groupCount)
        .mapToObj(
            group ->
                names.subList(
                    group * names.size() / groupCount, (group + 1) * names.size() / groupCount))
        .toList();
  }

  boolean hasSiblings(Tier tier) {
    return (tier == Tier.STORE ? topology.replicas() : topology.countNodes(tier)) > 1;
  }

  private String drawShard() {
    return "store-" + random.drawInteger(0, topology.storeShards() - 1);
  }

  private List<String> listNames(IntPredicate filter) {
    return IntStream.range(0, topology.countNodes())
        .filter(filter)
        .mapToObj(topology::getNodeName)
        .toList();
  }
}
