package dev.marisol.checker.samples;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import java.util.ArrayList;
import java.util.List;

/**
 * When each node is absent from the chain: before it is added, after it is removed, and while a
 * drain has stopped it. No other fault makes a node absent.
 */
public final class NodePresence {
  private final List<List<Interval>> absencesByNode = new ArrayList<>();

  NodePresence(RunDescription run) {
    for (RunDescription.Node node : run.nodes()) {
      absencesByNode.add(
          new ArrayList<>(
              node.spare()
                  ? List.of(new Interval(-Fault.NOT_REMOVED, Fault.NOT_REMOVED))
                  : List.of()));
    }
  }

  /** The events of one node come from its host, in order. A runner that rejoins repeats them. */
  void addEvent(Event.PresenceChanged change) {
    List<Interval> absences = absencesByNode.get(change.node());
    int lastIndex = absences.size() - 1;
    boolean isAbsent = lastIndex >= 0 && absences.get(lastIndex).endNanos() == Fault.NOT_REMOVED;
    if (isAbsent && change.present()) {
      absences.add(new Interval(absences.remove(lastIndex).startNanos(), change.timeNanos()));
    } else if (!isAbsent && !change.present()) {
      absences.add(new Interval(change.timeNanos(), Fault.NOT_REMOVED));
    }
  }

  /** Returns the periods from a stop of {@code node} to the launch of its next process. */
  public List<Interval> listAbsences(int node) {
    return List.copyOf(absencesByNode.get(node));
  }

  /** Returns whether {@code node} was present at some time in [fromNanos, toNanos]. */
  public boolean isPresent(int node, long fromNanos, long toNanos) {
    for (Interval absence : absencesByNode.get(node)) {
      if (absence.startNanos() <= fromNanos && toNanos < absence.endNanos()) {
        return false;
      }
    }
    return true;
  }

  /** Returns those of {@code nodes} that were present at {@code timeNanos}. */
  public List<Integer> filterPresent(List<Integer> nodes, long timeNanos) {
    return nodes.stream().filter(node -> isPresent(node, timeNanos, timeNanos)).toList();
  }

  /** Returns whether any of {@code nodes} is ever absent. */
  public boolean hasAbsence(List<Integer> nodes) {
    return nodes.stream().anyMatch(node -> !absencesByNode.get(node).isEmpty());
  }
}
