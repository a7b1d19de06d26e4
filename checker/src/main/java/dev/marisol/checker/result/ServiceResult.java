package dev.marisol.checker.result;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the checker concludes only about a user's service.
 *
 * @param requestKinds empty for the chain, and for a run that 0.2.0 recorded
 * @param verifyExitStatus that of {@code service.verify}, or null if it did not run
 */
public record ServiceResult(List<RequestKind> requestKinds, @Nullable Integer verifyExitStatus) {

  /**
   * One kind of request over the measured period.
   *
   * @param statuses the number of attempts by status
   * @param lostByStatus the lost requests by the status of their last attempt, or {@code late}
   */
  public record RequestKind(
      String name,
      boolean critical,
      Verdict verdict,
      double recoverySeconds,
      long requestCount,
      long lostRequests,
      double p50LatencyMs,
      double p99LatencyMs,
      Map<String, Long> statuses,
      Map<String, Long> lostByStatus) {}

  /** Returns the lost requests of all kinds by status. */
  public Map<String, Long> sumLostByStatus() {
    Map<String, Long> sums = new TreeMap<>();
    requestKinds.forEach(
        kind -> kind.lostByStatus().forEach((label, count) -> sums.merge(label, count, Long::sum)));
    return sums;
  }

  public List<RequestKind> listUnrecoveredKinds() {
    return requestKinds.stream()
        .filter(kind -> kind.verdict() == Verdict.COLLAPSED || kind.verdict() == Verdict.DEGRADED)
        .toList();
  }
}
