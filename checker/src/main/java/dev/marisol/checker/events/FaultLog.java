package dev.marisol.checker.events;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Joins the start and end events of all hosts into faults. */
public final class FaultLog {
  private final Map<Integer, List<Event.FaultStarted>> startsByIndex = new TreeMap<>();
  private final Map<Integer, List<Event.FaultEnded>> endsByIndex = new TreeMap<>();

  /** Adds {@code event} if it starts or ends a fault. */
  public void addEvent(Event event) {
    if (event instanceof Event.FaultStarted start) {
      startsByIndex.computeIfAbsent(start.faultIndex(), unused -> new ArrayList<>()).add(start);
    } else if (event instanceof Event.FaultEnded end) {
      endsByIndex.computeIfAbsent(end.faultIndex(), unused -> new ArrayList<>()).add(end);
    }
  }

  /** Returns the faults that have started, ordered by their start. */
  public List<Fault> getFaults() {
    return startsByIndex.values().stream()
        .map(this::mergeShares)
        .sorted(Comparator.comparingLong(Fault::startNanos))
        .toList();
  }

  private Fault mergeShares(List<Event.FaultStarted> starts) {
    Event.FaultStarted first = starts.get(0);
    var startTimes = starts.stream().mapToLong(Event::timeNanos).summaryStatistics();
    List<Event.FaultEnded> ends = endsByIndex.getOrDefault(first.faultIndex(), List.of());
    long endNanos;
    if (first.type() == FaultType.KILL || first.type() == FaultType.FLUSH) {
      endNanos = startTimes.getMax();
    } else if (ends.size() < starts.size()) {
      endNanos = Fault.NOT_REMOVED;
    } else {
      endNanos = ends.stream().mapToLong(Event::timeNanos).reduce(startTimes.getMax(), Math::max);
    }
    return new Fault(
        first.type(),
        first.target(),
        starts.stream().flatMap(start -> start.nodes().stream()).distinct().toList(),
        starts.stream().flatMap(start -> start.fromNodes().stream()).distinct().toList(),
        startTimes.getMin(),
        endNanos,
        first.factor(),
        first.latencyNanos(),
        first.damagedDisk());
  }
}
