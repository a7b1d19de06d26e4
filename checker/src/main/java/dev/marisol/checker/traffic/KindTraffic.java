package dev.marisol.checker.traffic;

import dev.marisol.checker.events.RunDescription.RequestKind;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.ServiceResponse;
import java.util.Map;
import java.util.TreeMap;

/**
 * The requests of one kind to a user's service.
 *
 * @param statuses the number of attempts by {@link ServiceResponse#getLabel label}
 * @param lostByStatus the lost requests by the label of their last attempt
 */
public record KindTraffic(
    RequestKind kind, Traffic traffic, Map<String, Long> statuses, Map<String, Long> lostByStatus) {

  public KindTraffic(RequestKind kind) {
    this(kind, new Traffic(), new TreeMap<>(), new TreeMap<>());
  }

  public void addAttempt(String label) {
    statuses.merge(label, 1L, Long::sum);
  }

  /** Counts the request that {@code deciding} decided, whose last attempt had {@code lastLabel}. */
  public void addRequest(Attempt deciding, boolean answered, String lastLabel) {
    traffic.addRequest(deciding, kind.critical(), answered);
    if (!answered) {
      lostByStatus.merge(deciding.outcome().isAnswer() ? "late" : lastLabel, 1L, Long::sum);
    }
  }

  public void addAll(KindTraffic other) {
    traffic.addAll(other.traffic);
    other.statuses.forEach((label, count) -> statuses.merge(label, count, Long::sum));
    other.lostByStatus.forEach((label, count) -> lostByStatus.merge(label, count, Long::sum));
  }
}
