package dev.marisol.controls.admission;

import dev.marisol.controls.Priority;

/** Estimates nothing. The queue itself enforces {@link ConcurrencyLimit#max}. */
record FixedLimit(int limit) implements LimitEstimator {
  @Override
  public Decision decideStart(RouteLoad route, Priority priority) {
    return Decision.START;
  }

  @Override
  public void recordStart(Sample sample) {}

  @Override
  public void recordEnd(Sample sample) {}

  @Override
  public void updateLimit(long nowNanos) {}

  @Override
  public void recordFullServer() {}

  @Override
  public long getUpdateIntervalNanos() {
    return 0;
  }

  @Override
  public double getTrialLatencyNanos() {
    return Double.POSITIVE_INFINITY;
  }

  @Override
  public int getLimit() {
    return limit;
  }
}
