package dev.marisol.checker.traffic;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.summary.SummaryMerger;

/** The requests of one class, and those of them that were answered in time, by arrival time. */
public record RequestCounts(BinnedCounter requests, BinnedCounter answered) {

  public RequestCounts() {
    this(new BinnedCounter(), new BinnedCounter());
  }

  /** Returns the answered share of the requests that arrived in {@code interval}, or NaN. */
  public double getGoodput(Interval interval) {
    return (double) answered.sumInterval(interval) / requests.sumInterval(interval);
  }

  public long countLost(Interval interval) {
    return requests.sumInterval(interval) - answered.sumInterval(interval);
  }

  public long countAllLost() {
    return requests.sumAll() - answered.sumAll();
  }

  /** Returns the lost requests per second. */
  public double getLostRate(Interval interval) {
    return requests.getRate(interval) - answered.getRate(interval);
  }

  public void addRequest(long arrivalNanos, boolean isAnswered) {
    requests.increment(arrivalNanos);
    if (isAnswered) {
      answered.increment(arrivalNanos);
    }
  }

  public void mergeSummary(SummaryMerger merger) {
    requests.mergeSummary(merger);
    answered.mergeSummary(merger);
  }
}
