package dev.marisol.checker.traffic;

import dev.marisol.checker.events.RunDescription.RequestKind;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.checker.summary.SummaryMerger;
import java.util.Map;
import java.util.TreeMap;

/**
 * The requests of one kind to a user's service.
 *
 * @param statuses the number of HTTP requests, logins and redirects included, by {@link
 *     ServiceResponse#getLabel label}
 * @param lostByStatus the lost requests by the label of their last attempt
 * @param unauthorized the lost requests whose last attempt had old credentials rejected
 */
public record KindTraffic(
    RequestKind kind,
    Traffic traffic,
    Map<String, Long> statuses,
    Map<String, Long> lostByStatus,
    BinnedCounter unauthorized) {

  public KindTraffic(RequestKind kind) {
    this(kind, new Traffic(), new TreeMap<>(), new TreeMap<>(), new BinnedCounter());
  }

  public void addAttempt(ServiceResponse response, Outcome outcome) {
    response.earlierResponses().forEach(earlier -> addAttempt(earlier, outcome));
    statuses.merge(response.getLabel(outcome), 1L, Long::sum);
  }

  /** Counts the request that {@code deciding} decided, whose last attempt got {@code last}. */
  public void addRequest(Attempt deciding, boolean answered, ServiceResponse last) {
    traffic.addRequest(deciding, kind.critical(), answered);
    if (!answered) {
      lostByStatus.merge(
          deciding.outcome().isAnswer() ? "late" : last.getLabel(deciding.outcome()),
          1L,
          Long::sum);
    }
    if (!deciding.outcome().isAnswer() && last.rejectsOldCredentials()) {
      unauthorized.increment(deciding.arrivalNanos());
    }
  }

  public void mergeSummary(SummaryMerger merger) {
    traffic.mergeSummary(merger);
    unauthorized.mergeSummary(merger);
    merger.addCounts(statuses);
    merger.addCounts(lostByStatus);
  }
}
