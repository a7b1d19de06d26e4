package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The nodes that one name in a fault's {@code target} or {@code from} selects. */
public sealed interface Target {
  /** Returns the name as a scenario spells it. */
  String name();

  Tier tier();

  /** Returns the indexes of all nodes that this target can select, in ascending order. */
  List<Integer> nodeIndexes();

  /** A tier, a shard or one node: all of {@code nodeIndexes}. */
  record Nodes(String name, Tier tier, List<Integer> nodeIndexes) implements Target {}

  /** The one of {@code nodeIndexes} that is leader, or a follower, when the fault starts. */
  record Role(String name, int shard, boolean isLeader, List<Integer> nodeIndexes)
      implements Target {
    @Override
    public Tier tier() {
      return Tier.STORE;
    }
  }

  /**
   * Parses a name such as {@code cache}, {@code cache-3}, {@code store-1}, {@code store-1-2} or
   * {@code store-1-leader}.
   *
   * @throws IllegalArgumentException if {@code name} selects nothing in {@code topology}
   */
  static Target parse(String name, Topology topology) {
    String[] parts = name.split("-", -1);
    for (Tier tier : Tier.values()) {
      if (!tier.getName().equals(parts[0]) || parts.length > (tier == Tier.STORE ? 3 : 2)) {
        continue;
      }

      if (parts.length == 1) {
        return new Nodes(name, tier, topology.listSlots(tier));
      }
      if (tier == Tier.STORE) {
        return parseStoreTarget(name, parts, topology);
      }
      int tierIndex = parseIndex(parts[1], topology.countSlots(tier), tier.getName() + " index");
      return new Nodes(name, tier, List.of(topology.getNodeIndex(tier, tierIndex)));
    }
    throw new IllegalArgumentException(
        "must be a tier (gateway, booking, cache, store), a node (cache-3, store-1-2), a shard"
            + " (store-1) or a role (store-1-leader, store-1-follower)");
  }

  static String joinNames(List<Target> targets) {
    return targets.stream().map(Target::name).collect(Collectors.joining(","));
  }

  private static Target parseStoreTarget(String name, String[] parts, Topology topology) {
    int shard = parseIndex(parts[1], topology.storeShards(), "shard index");
    List<Integer> replicas = listRange(topology.getStoreIndex(shard, 0), topology.replicas());
    if (parts.length == 2) {
      return new Nodes(name, Tier.STORE, replicas);
    }
    if (parts[2].equals("follower") && replicas.size() == 1) {
      throw new IllegalArgumentException("must not name a follower when topology.replicas is 1");
    }
    if (parts[2].equals("leader") || parts[2].equals("follower")) {
      return new Role(name, shard, parts[2].equals("leader"), replicas);
    }
    int replica = parseIndex(parts[2], replicas.size(), "role (leader, follower) or replica index");
    return new Nodes(name, Tier.STORE, List.of(replicas.get(replica)));
  }

  private static int parseIndex(String text, int count, String description) {
    if (!text.matches("0|[1-9][0-9]{0,8}") || Integer.parseInt(text) >= count) {
      throw new IllegalArgumentException(
          "must have a " + description + " from 0 to " + (count - 1));
    }
    return Integer.parseInt(text);
  }

  private static List<Integer> listRange(int firstIndex, int count) {
    return IntStream.range(firstIndex, firstIndex + count).boxed().toList();
  }
}
