package dev.marisol.runtime.netty;

/**
 * Decides whether traffic is dense enough to follow a {@link PollSchedule}. With few events per
 * poll, the schedule would only add wake-ups and latency.
 */
final class TrafficMeter {
  private static final int WINDOW_PERIODS = 16;
  private static final int MIN_EVENTS_PER_POLL = 1;

  private final PollSchedule schedule;
  private long windowStartNanos;
  private long eventCount;
  private long windowBusyNanos;
  private double busyShare;
  private boolean dense;

  TrafficMeter(PollSchedule schedule) {
    this.schedule = schedule;
  }

  void recordEvents(int count) {
    eventCount += count;
  }

  /** Returns the share of the last window in which the loop worked. */
  double getBusyShare() {
    return busyShare;
  }

  /** Returns the latest result of {@link #isDense}. */
  boolean wasDense() {
    return dense;
  }

  /** {@code busyNanos} is the cumulative time that the loop has worked. */
  boolean isDense(long nowNanos, long busyNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (schedule.isBatching() && elapsedNanos >= WINDOW_PERIODS * schedule.periodNanos()) {
      long pollCount = elapsedNanos / schedule.periodNanos() * schedule.phaseNanos().size();
      dense = eventCount >= MIN_EVENTS_PER_POLL * pollCount;
      eventCount = 0;
      busyShare = (double) (busyNanos - windowBusyNanos) / (double) elapsedNanos;
      windowBusyNanos = busyNanos;
      windowStartNanos = nowNanos;
    }
    return dense;
  }
}
