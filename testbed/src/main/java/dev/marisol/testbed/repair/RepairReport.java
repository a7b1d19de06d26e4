package dev.marisol.testbed.repair;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.disk.Generations;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.lang3.Validate;

/**
 * What each host tells the others, so that all choose the same host for a repair.
 *
 * @param hasRoom whether the host can take a replica. It cannot while it starts, or while one of
 *     its learners fails
 * @param learnerGenerationsByNode its learners
 * @param silences one from each shard whose leader is on this host
 */
public record RepairReport(
    ReplicaLocations locations,
    boolean hasRoom,
    Map<Integer, Integer> learnerGenerationsByNode,
    List<MemberSilence> silences) {
  /** The report of a host that has yet to read its directory. */
  public static final RepairReport NONE =
      new RepairReport(ReplicaLocations.ORIGINAL, false, Map.of(), List.of());

  /**
   * The member that a leader has not heard from for longest. In a healthy shard that is a few
   * milliseconds.
   *
   * @param generation the one that the shard has committed for {@code node}
   */
  public record MemberSilence(int node, int generation, long durationNanos) {
    static final long MAX_HEALTHY_NANOS = MILLISECONDS.toNanos(500);

    public MemberSilence {
      Generations.requireValid(generation);
    }

    /** Returns whether the leader hears from every member. Only then is a running replica moved. */
    boolean isHealthy() {
      return durationNanos <= MAX_HEALTHY_NANOS;
    }
  }

  public RepairReport {
    requireNonNull(locations, "locations");
    learnerGenerationsByNode = Map.copyOf(learnerGenerationsByNode);
    learnerGenerationsByNode.values().forEach(ReplicaLocations::requireRebuilt);
    silences = List.copyOf(silences);
  }

  public RepairReport withLocations(ReplicaLocations newLocations) {
    return new RepairReport(newLocations, hasRoom, learnerGenerationsByNode, silences);
  }

  /**
   * Returns this state with the retired hosts of {@code other}. Each node that {@code isReplaced}
   * accepts gets its generation from there, and loses its learner.
   */
  public RepairReport replaceNodes(Predicate<Integer> isReplaced, RepairReport other) {
    Map<Integer, Integer> generations =
        locations
            .filterNodes(isReplaced.negate())
            .mergeWith(other.locations.filterNodes(isReplaced))
            .generationsByNode();
    Map<Integer, Integer> learners = new TreeMap<>(learnerGenerationsByNode);
    learners.keySet().removeIf(isReplaced);
    return new RepairReport(
        new ReplicaLocations(generations, other.locations.retirementCountsByHost()),
        false,
        learners,
        List.of());
  }

  /**
   * Throws {@link IllegalArgumentException} unless every node is a replica and every host exists.
   */
  void checkBounds(Topology topology, int hostCount) {
    Stream.of(
            locations.generationsByNode().keySet().stream(),
            learnerGenerationsByNode.keySet().stream(),
            silences.stream().map(MemberSilence::node))
        .flatMap(nodes -> nodes)
        .forEach(
            node ->
                Validate.isTrue(
                    topology.getTier(node) == Tier.STORE, "node must be a replica, got %d", node));
    Stream.of(
            locations.generationsByNode().values().stream().map(ReplicaLocations::getHost),
            learnerGenerationsByNode.values().stream().map(ReplicaLocations::getHost),
            locations.retirementCountsByHost().keySet().stream())
        .flatMap(hosts -> hosts)
        .forEach(
            host ->
                Validate.isTrue(
                    host >= 0 && host < hostCount,
                    "host must be in [0, %d), got %d",
                    hostCount,
                    host));
  }
}
