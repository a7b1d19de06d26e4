package dev.marisol.checker.events;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/** The replicas that a run rebuilt. A fault that stops a replica ends for it with its repair. */
public final class Repairs {
  private final List<Event.ReplicaMoved> moves;

  /** Takes each move at the time of the first host that recorded it. */
  public Repairs(List<Event.ReplicaMoved> events) {
    moves =
        List.copyOf(
            events.stream()
                .collect(
                    Collectors.toMap(
                        move -> List.of(move.node(), move.generation()),
                        move -> move,
                        (first, second) ->
                            first.timeNanos() <= second.timeNanos() ? first : second))
                .values());
  }

  /** Returns the time of the first repair of {@code node} after {@code startNanos}. */
  public OptionalLong findRepairNanos(int node, long startNanos) {
    return moves.stream()
        .filter(move -> move.node() == node && move.timeNanos() > startNanos)
        .mapToLong(Event::timeNanos)
        .min();
  }

  /**
   * Returns {@code fault} without the nodes that a repair took from it, and for each of those a
   * fault that ends then. A kill that ends is a restart.
   */
  public List<Fault> splitFault(Fault fault) {
    boolean isKill = fault.type() == FaultType.KILL;
    List<Fault> parts = new ArrayList<>();
    List<Integer> remainingNodes = new ArrayList<>();
    for (int node : fault.nodes()) {
      long repairNanos = findRepairNanos(node, fault.startNanos()).orElse(Fault.NOT_REMOVED);
      if (fault.type().stopsProcess()
          && repairNanos < (isKill ? Fault.NOT_REMOVED : fault.endNanos())) {
        parts.add(
            copyFault(fault, isKill ? FaultType.RESTART : fault.type(), List.of(node))
                .withEnd(repairNanos));
      } else {
        remainingNodes.add(node);
      }
    }
    if (parts.isEmpty() || !remainingNodes.isEmpty()) {
      parts.add(copyFault(fault, fault.type(), remainingNodes));
    }
    return parts;
  }

  private static Fault copyFault(Fault fault, FaultType type, List<Integer> nodes) {
    return new Fault(
        type,
        fault.target(),
        nodes,
        fault.fromNodes(),
        fault.startNanos(),
        fault.endNanos(),
        fault.factor(),
        fault.latencyNanos(),
        fault.damagedDisk());
  }
}
