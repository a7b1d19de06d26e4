package dev.marisol.services.store.leadership;

import dev.marisol.controls.NanoClock;
import dev.marisol.services.protocol.StoreMessage.MeasureReplica;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * The recent service times of a leader, unfinished services included. Averages are geometric, so
 * that a heavy tail does not dominate them.
 */
final class ServiceTimes {
  private static final int MAX_SERVICE_COUNT = 512;
  private static final int BASELINE_WINDOW_SIZE = 64;
  private static final int MAX_VARIANCE_WEIGHT = 2048;

  private final NanoClock clock;
  private final ArrayDeque<Service> newestFirst = new ArrayDeque<>();
  private long finishedCount;
  private int runningCount;
  private int maxRunningCount = 1;
  private double baselineNanos;
  private double lastLogarithm;

  /** Of the logarithm, and from successive differences, so that a slowdown does not raise it. */
  private double variance = 1;

  /** One query's time on a worker. */
  private final class Service {
    private final long startNanos = clock.nanoTime();
    private final MeasureReplica probe;
    private double logarithm = Double.NaN;

    Service(MeasureReplica probe) {
      this.probe = probe;
    }

    void finish(long serviceNanos) {
      logarithm = StrictMath.log1p((double) serviceNanos);
      runningCount--;
      recordLogarithm(logarithm);
    }
  }

  ServiceTimes(NanoClock clock) {
    this.clock = clock;
  }

  /** Returns the consumer of the finished service's nanoseconds. {@code probe} costs the same. */
  LongConsumer startService(MeasureReplica probe) {
    if (newestFirst.size() == MAX_SERVICE_COUNT) {
      newestFirst.removeLast();
    }
    maxRunningCount = Math.max(maxRunningCount, ++runningCount);
    newestFirst.addFirst(new Service(probe));
    return newestFirst.getFirst()::finish;
  }

  /** Returns {@code count} probes with the costs of the newest services. */
  List<MeasureReplica> listProbes(int count) {
    return Stream.concat(
            newestFirst.stream().map(service -> service.probe),
            Stream.generate(() -> MeasureReplica.READ_SERVICE_TIME))
        .limit(count)
        .toList();
  }

  /** Returns the most services that have run at once, which is at most the number of workers. */
  int getMaxConcurrency() {
    return maxRunningCount;
  }

  /** Returns the lowest average since the last {@link #setBaseline}, or 0 if none is known. */
  double getBaselineNanos() {
    return baselineNanos;
  }

  void setBaseline(double averageNanos) {
    baselineNanos = averageNanos;
  }

  /** Returns the ratio of the arithmetic to the geometric mean. */
  double getMeanRatio() {
    return StrictMath.exp(variance / 2);
  }

  /** Returns the standard error of the logarithm of the ratio of two windows' averages. */
  double getStandardError(int windowSize) {
    return Math.sqrt(2 * variance / windowSize);
  }

  /**
   * Returns the average of the newest {@code windowSize} services, or 0 if there are fewer. An
   * unfinished service counts with its time so far, once that is twice the baseline.
   */
  double computeAverageNanos(int windowSize) {
    long nowNanos = clock.nanoTime();
    int serviceCount = 0;
    double sum = 0;
    for (Service service : newestFirst) {
      double elapsedNanos = (double) (nowNanos - service.startNanos);
      boolean isFinished = !Double.isNaN(service.logarithm);
      if (isFinished || elapsedNanos > 2 * baselineNanos) {
        sum += isFinished ? service.logarithm : StrictMath.log1p(elapsedNanos);
        if (++serviceCount == windowSize) {
          return StrictMath.exp(sum / windowSize);
        }
      }
    }
    return 0;
  }

  private void recordLogarithm(double logarithm) {
    if (finishedCount++ > 0) {
      double difference = logarithm - lastLogarithm;
      variance +=
          (difference * difference / 2 - variance)
              / (double) Math.min(finishedCount, MAX_VARIANCE_WEIGHT);
    }
    lastLogarithm = logarithm;
    if (finishedCount % BASELINE_WINDOW_SIZE == 0) {
      baselineNanos = Math.min(baselineNanos, computeAverageNanos(BASELINE_WINDOW_SIZE));
    }
  }
}
