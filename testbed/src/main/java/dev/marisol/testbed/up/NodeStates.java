package dev.marisol.testbed.up;

import static java.util.Objects.requireNonNull;

import dev.marisol.services.settings.Topology;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one host, or several, know of their own nodes. No host keeps such state about another's.
 *
 * @param down the nodes without a process, because of a fault or a crash
 * @param stopped the nodes that a fault keeps down or paused
 * @param inTransition the nodes that are being killed, started, paused or resumed
 * @param killed the nodes that a {@code kill} keeps down
 * @param intact the replicas that respond, and hold everything that they have acknowledged
 * @param failures a line for each node that has died or had a file error
 */
record NodeStates(
    Set<Integer> down,
    Set<Integer> stopped,
    Set<Integer> inTransition,
    Set<Integer> killed,
    Set<Integer> intact,
    List<String> failures,
    List<FaultSummary> faults) {
  /** An active fault, which has the same {@code id} on every host. */
  record FaultSummary(long id, String label, boolean damagesDisk) {
    FaultSummary {
      requireNonNull(label, "label");
    }
  }

  NodeStates {
    down = Set.copyOf(down);
    stopped = Set.copyOf(stopped);
    inTransition = Set.copyOf(inTransition);
    killed = Set.copyOf(killed);
    intact = Set.copyOf(intact);
    failures = List.copyOf(failures);
    faults = List.copyOf(faults);
  }

  /** Returns these states together with those of {@code reports}. */
  NodeStates mergeReports(List<HostMessage.Report> reports) {
    List<NodeStates> all =
        Stream.concat(Stream.of(this), reports.stream().map(HostMessage.Report::states)).toList();
    return new NodeStates(
        Set.copyOf(mergeValues(all, NodeStates::down)),
        Set.copyOf(mergeValues(all, NodeStates::stopped)),
        Set.copyOf(mergeValues(all, NodeStates::inTransition)),
        Set.copyOf(mergeValues(all, NodeStates::killed)),
        Set.copyOf(mergeValues(all, NodeStates::intact)),
        mergeValues(all, NodeStates::failures),
        mergeValues(all, NodeStates::faults));
  }

  /** Returns these states, in which no replica outside {@code replicas} is intact. */
  NodeStates limitIntactTo(Set<Integer> replicas) {
    Set<Integer> limited = intact.stream().filter(replicas::contains).collect(Collectors.toSet());
    return new NodeStates(down, stopped, inTransition, killed, limited, failures, faults);
  }

  /** Returns whether {@code node} has no process, although no fault or start explains that. */
  boolean hasDied(int node) {
    return down.contains(node) && !stopped.contains(node);
  }

  /** Returns the labels of the active faults. */
  List<String> listFaultLabels(Topology topology) {
    return Stream.concat(
            faults.stream().map(FaultSummary::label),
            killed.stream().sorted().map(node -> "kill " + topology.getNodeName(node)))
        .toList();
  }

  Stream<Integer> streamNodes() {
    return Stream.of(down, stopped, inTransition, killed, intact).flatMap(Set::stream);
  }

  private static <T> List<T> mergeValues(
      List<NodeStates> all, Function<NodeStates, Collection<T>> component) {
    return all.stream().map(component).flatMap(Collection::stream).distinct().toList();
  }
}
