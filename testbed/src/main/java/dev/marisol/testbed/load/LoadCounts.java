package dev.marisol.testbed.load;

/**
 * One generator's totals since the measured period began, for live progress. Only {@code
 * requestCount} includes unwelcome populations.
 *
 * @param requestCount original requests sent
 * @param answeredCount requests that ended with an answer within the rider's timeout
 * @param lostCount requests that can no longer be answered in time. As in the result, they include
 *     those that got a ticket of the waiting room
 * @param earlyPendingCount requests that are neither answered nor lost, and arrived over 1 s before
 *     {@code Scenario.getHealthCheckTime}
 * @param earlyLostCount lost requests that arrived over 1 s before that time
 */
public record LoadCounts(
    long requestCount,
    long answeredCount,
    long lostCount,
    long earlyPendingCount,
    long earlyLostCount) {
  public static final LoadCounts NONE = new LoadCounts(0, 0, 0, 0, 0);

  /** Returns these counts for a population whose outcomes are of no interest. */
  LoadCounts removeOutcomes() {
    return new LoadCounts(requestCount, 0, 0, 0, 0);
  }

  /** Returns the counts since {@code earlier}. */
  public LoadCounts subtract(LoadCounts earlier) {
    return new LoadCounts(
        requestCount - earlier.requestCount,
        answeredCount - earlier.answeredCount,
        lostCount - earlier.lostCount,
        earlyPendingCount - earlier.earlyPendingCount,
        earlyLostCount - earlier.earlyLostCount);
  }

  public LoadCounts add(LoadCounts other) {
    return new LoadCounts(
        requestCount + other.requestCount,
        answeredCount + other.answeredCount,
        lostCount + other.lostCount,
        earlyPendingCount + other.earlyPendingCount,
        earlyLostCount + other.earlyLostCount);
  }
}
