package dev.marisol.checker.events;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One action of an operator, merged over the hosts that applied it.
 *
 * @param endNanos when every host had confirmed its end, or {@link Fault#NOT_REMOVED}
 * @see Event.ActionStarted
 */
public record Action(
    String label,
    @Nullable String controls,
    List<Integer> restartedNodes,
    long startNanos,
    long endNanos) {
  /** Joins the events of all hosts, and returns the actions ordered by their start. */
  public static List<Action> mergeEvents(
      List<Event.ActionStarted> starts, List<Event.ActionEnded> ends) {
    var endsByIndex = ends.stream().collect(Collectors.groupingBy(Event.ActionEnded::actionIndex));
    return starts.stream()
        .collect(
            Collectors.groupingBy(
                Event.ActionStarted::actionIndex, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(
            entry ->
                mergeShares(entry.getValue(), endsByIndex.getOrDefault(entry.getKey(), List.of())))
        .sorted(Comparator.comparingLong(Action::startNanos))
        .toList();
  }

  private static Action mergeShares(
      List<Event.ActionStarted> starts, List<Event.ActionEnded> ends) {
    long startNanos = starts.stream().mapToLong(Event::timeNanos).min().orElseThrow();
    return new Action(
        starts.get(0).label(),
        starts.get(0).controls(),
        starts.stream().flatMap(start -> start.restartedNodes().stream()).distinct().toList(),
        startNanos,
        ends.size() < starts.size()
            ? Fault.NOT_REMOVED
            : ends.stream().mapToLong(Event::timeNanos).reduce(startNanos, Math::max));
  }

  /**
   * Returns the first of {@code actions} that can be a response to {@code trigger}, or else the
   * first of all. {@code actions} are ordered by their start.
   */
  public static Optional<Action> findFirstResponse(List<Action> actions, Interval trigger) {
    return actions.stream()
        .filter(action -> action.startNanos() >= trigger.startNanos())
        .findFirst()
        .or(() -> actions.stream().findFirst());
  }

  /** Returns the fault that has the same effect on {@link #restartedNodes}. */
  public Fault toRestart() {
    return new Fault(
        FaultType.RESTART, label, restartedNodes, List.of(), startNanos, endNanos, 1, 0, false);
  }
}
