package dev.marisol.testbed.repair;

import dev.marisol.services.store.disk.Generations;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.commons.lang3.Validate;

/**
 * What a host knows of the repairs of a chain. Every value only grows, so hosts merge their copies
 * in any order.
 *
 * <p>A generation other than 0 is {@code sequence * 256 + host}. So the shard's log decides where a
 * replica runs, and two hosts never build the same generation.
 *
 * @param generationsByNode of the replicas that a repair has built and their shard has admitted
 * @param retirementCountsByHost how often an operator has retired a host or undone that. An odd
 *     count means that it is retired
 */
public record ReplicaLocations(
    Map<Integer, Integer> generationsByNode, Map<Integer, Integer> retirementCountsByHost) {
  /** A chain without repairs. */
  public static final ReplicaLocations ORIGINAL = new ReplicaLocations(Map.of(), Map.of());

  private static final int MAX_HOST_COUNT = 256;

  public ReplicaLocations {
    generationsByNode = Map.copyOf(generationsByNode);
    retirementCountsByHost = Map.copyOf(retirementCountsByHost);
    generationsByNode.values().forEach(ReplicaLocations::requireRebuilt);
  }

  /** Returns the host of a {@code generation} other than 0. */
  public static int getHost(int generation) {
    return generation % MAX_HOST_COUNT;
  }

  /**
   * Returns whether {@code generation} listens on the second of its replica's two sets of ports. A
   * machine and its successor differ in that, so hosts may share an address.
   */
  public static boolean usesSecondPorts(int generation) {
    return generation / MAX_HOST_COUNT % 2 == 1;
  }

  /**
   * Returns a successor of {@code currentGeneration} on {@code host}, above {@code minGeneration}.
   */
  static int createNextGeneration(int currentGeneration, int minGeneration, int host) {
    int sequence = Math.max(currentGeneration, minGeneration) / MAX_HOST_COUNT + 1;
    int generation = sequence * MAX_HOST_COUNT + host;
    return usesSecondPorts(generation) == usesSecondPorts(currentGeneration)
        ? generation + MAX_HOST_COUNT
        : generation;
  }

  /** Returns whether a repair among {@code hostCount} hosts can have built {@code generation}. */
  public static boolean isRebuiltOnKnownHost(int generation, int hostCount) {
    return generation >= MAX_HOST_COUNT && getHost(generation) < hostCount;
  }

  /** Throws {@link IllegalArgumentException} unless a repair can have built {@code generation}. */
  static void requireRebuilt(int generation) {
    Validate.isTrue(
        generation >= MAX_HOST_COUNT && generation <= Generations.MAX_VALUE,
        "generation must be in [%d, %d], got %d",
        MAX_HOST_COUNT,
        Generations.MAX_VALUE,
        generation);
  }

  public int getGeneration(int node) {
    return generationsByNode.getOrDefault(node, 0);
  }

  /**
   * Returns the host of {@code node}. {@code originalHosts} has that of each node's generation 0.
   */
  public int getHost(int node, List<Integer> originalHosts) {
    int generation = getGeneration(node);
    return generation == 0 ? originalHosts.get(node) : getHost(generation);
  }

  public boolean isRetired(int host) {
    return retirementCountsByHost.getOrDefault(host, 0) % 2 == 1;
  }

  /** Returns whether these know of a {@code retire} that {@code other} does not. */
  public boolean hasLaterRetirement(ReplicaLocations other) {
    return !other.mergeWith(this).retirementCountsByHost.equals(other.retirementCountsByHost);
  }

  public ReplicaLocations withGeneration(int node, int generation) {
    return mergeWith(new ReplicaLocations(Map.of(node, generation), Map.of()));
  }

  /** Returns these locations with the generations of only the nodes that {@code isKept} accepts. */
  public ReplicaLocations filterNodes(Predicate<Integer> isKept) {
    Map<Integer, Integer> kept = new TreeMap<>(generationsByNode);
    kept.keySet().removeIf(isKept.negate());
    return new ReplicaLocations(kept, retirementCountsByHost);
  }

  ReplicaLocations withRetirement(int host, boolean isRetired) {
    int count =
        retirementCountsByHost.getOrDefault(host, 0) + (isRetired == isRetired(host) ? 0 : 1);
    return mergeWith(new ReplicaLocations(Map.of(), Map.of(host, count)));
  }

  public ReplicaLocations mergeWith(ReplicaLocations other) {
    return new ReplicaLocations(
        mergeMaxima(generationsByNode, other.generationsByNode),
        mergeMaxima(retirementCountsByHost, other.retirementCountsByHost));
  }

  private static Map<Integer, Integer> mergeMaxima(
      Map<Integer, Integer> first, Map<Integer, Integer> second) {
    Map<Integer, Integer> merged = new TreeMap<>(first);
    second.forEach((key, value) -> merged.merge(key, value, Math::max));
    return merged;
  }
}
