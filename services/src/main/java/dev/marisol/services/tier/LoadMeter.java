package dev.marisol.services.tier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.protocol.StatusMessage.LoadReport;
import java.util.ArrayDeque;

/**
 * A node's arrival rate and measured capacity over the last 1.5 s or so. It samples when it or its
 * metric is read, since a timer would wake each of a thousand processes.
 */
public final class LoadMeter {
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(250);
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(1400);

  /** Below this, much of a loop's time goes to polls and pings, which do not grow with load. */
  private static final double MIN_LOOP_UTILIZATION = 0.5;

  private record Totals(
      long timeNanos,
      long requestCount,
      long servedCount,
      long busyNanos,
      long loopBusyNanos,
      long pacedNanos,
      long answerCount) {}

  private final EventLoop loop;
  private final Metrics metrics;
  private final double cpuQuota;
  private final ArrayDeque<Totals> samples = new ArrayDeque<>();
  private double arrivalRate;
  private double capacity;
  private double cpuCapacity = Double.POSITIVE_INFINITY;
  private double answerRate;

  /** Creates the meter of a node that may use {@code cpuQuota} cores, or any number if it is 0. */
  public LoadMeter(EventLoop loop, Metrics metrics, double cpuQuota) {
    this.cpuQuota = cpuQuota;
    this.loop = loop;
    this.metrics = metrics;
    metrics.bind(
        Metric.MEASURED_CAPACITY,
        () -> {
          takeSampleIfDue();
          return Math.round(capacity);
        });
  }

  public void start() {
    takeSample();
  }

  /** Reports the lesser of the capacities of the node's stage and of its event loop. */
  public LoadReport getReport() {
    takeSampleIfDue();
    return new LoadReport(arrivalRate, Math.min(capacity, cpuCapacity), answerRate);
  }

  private void takeSampleIfDue() {
    if (loop.nanoTime() - samples.getLast().timeNanos() >= SAMPLE_NANOS) {
      takeSample();
    }
  }

  private void takeSample() {
    Totals newest =
        new Totals(
            loop.nanoTime(),
            metrics.getValue(Metric.REQUESTS),
            metrics.getValue(Metric.SERVED),
            metrics.getValue(Metric.BUSY_NANOS),
            loop.getBusyNanos(),
            loop.getPacedNanos(),
            metrics.getValue(Metric.RIDER_ANSWERS));
    if (!samples.isEmpty()) {
      Totals oldest = samples.remove();
      while (!samples.isEmpty()
          && newest.timeNanos() - samples.element().timeNanos() >= WINDOW_NANOS) {
        oldest = samples.remove();
      }
      samples.addFirst(oldest);
      long spanNanos = newest.timeNanos() - oldest.timeNanos();
      arrivalRate = 1e9 * (newest.requestCount() - oldest.requestCount()) / spanNanos;
      answerRate = 1e9 * (newest.answerCount() - oldest.answerCount()) / spanNanos;
      long servedCount = newest.servedCount() - oldest.servedCount();
      if (servedCount > 0 && newest.busyNanos() > oldest.busyNanos()) {
        capacity = 1e9 * servedCount / (newest.busyNanos() - oldest.busyNanos());
        double utilization = computeCpuUtilization(oldest, newest);
        cpuCapacity = 1e9 * servedCount / (utilization * spanNanos);
      }
    }
    samples.add(newest);
  }

  /**
   * Returns the share of its available CPU that the loop has used, or 0 if that is unknown. The CPU
   * time per request only falls as the load rises, so dividing by this share errs on the low side.
   */
  private double computeCpuUtilization(Totals oldest, Totals newest) {
    double spanNanos = (double) (newest.timeNanos() - oldest.timeNanos());
    double busyShare = (double) (newest.loopBusyNanos() - oldest.loopBusyNanos()) / spanNanos;
    // A loop that sleeps to avoid stalls has no CPU to spare, whatever its quota.
    double loopShare = busyShare + (double) (newest.pacedNanos() - oldest.pacedNanos()) / spanNanos;
    // The busy time includes the stops of a throttled process, so it can exceed the quota.
    double quotaShare = cpuQuota > 0 ? Math.min(1, busyShare / cpuQuota) : 0;
    return Math.max(quotaShare, loopShare > MIN_LOOP_UTILIZATION ? loopShare : 0);
  }
}
