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

  private record Totals(long timeNanos, long requestCount, long servedCount, long busyNanos) {}

  private final EventLoop loop;
  private final Metrics metrics;
  private final ArrayDeque<Totals> samples = new ArrayDeque<>();
  private double arrivalRate;
  private double capacity;

  public LoadMeter(EventLoop loop, Metrics metrics) {
    this.loop = loop;
    this.metrics = metrics;
    metrics.bind(Metric.MEASURED_CAPACITY, () -> Math.round(getReport().capacity()));
  }

  public void start() {
    takeSample();
  }

  public LoadReport getReport() {
    if (loop.nanoTime() - samples.getLast().timeNanos() >= SAMPLE_NANOS) {
      takeSample();
    }
    return new LoadReport(arrivalRate, capacity);
  }

  private void takeSample() {
    Totals newest =
        new Totals(
            loop.nanoTime(),
            metrics.getValue(Metric.REQUESTS),
            metrics.getValue(Metric.SERVED),
            metrics.getValue(Metric.BUSY_NANOS));
    if (!samples.isEmpty()) {
      Totals oldest = samples.remove();
      while (!samples.isEmpty()
          && newest.timeNanos() - samples.element().timeNanos() >= WINDOW_NANOS) {
        oldest = samples.remove();
      }
      samples.addFirst(oldest);
      arrivalRate =
          1e9
              * (newest.requestCount() - oldest.requestCount())
              / (newest.timeNanos() - oldest.timeNanos());
      if (newest.servedCount() > oldest.servedCount() && newest.busyNanos() > oldest.busyNanos()) {
        capacity =
            1e9
                * (newest.servedCount() - oldest.servedCount())
                / (newest.busyNanos() - oldest.busyNanos());
      }
    }
    samples.add(newest);
  }
}
