package dev.marisol.testbed.phase;

import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.LatestSamples.Sample;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** Waits until no node of any host holds or receives rider work. */
final class QueueDrain {
  /**
   * Longer than the sample interval of gateways, booking nodes and replicas, so that each poll sees
   * a new sample from each.
   */
  private static final long POLL_INTERVAL_NANOS = 600_000_000L;

  private final RunContext context;
  private final IntPredicate isRunning;

  QueueDrain(RunContext context, IntPredicate isRunning) {
    this.context = context;
    this.isRunning = isRunning;
  }

  /** Completes after one idle poll interval; {@code key} names this wait on every host. */
  CompletableFuture<Void> waitUntilIdle(String key) {
    return pollQueues(key, 0);
  }

  private CompletableFuture<Void> pollQueues(String key, int attempt) {
    long previousWork = countWork();
    return Futures.sleep(context.loop(), POLL_INTERVAL_NANOS)
        .thenCompose(
            elapsed -> {
              long activity =
                  Math.abs(countWork() - previousWork)
                      + sumMetric(Metric.QUEUE_LENGTH)
                      + sumMetric(Metric.IN_SERVICE);
              return context.hosts().agreeOnMaximum(key + "/" + attempt, activity);
            })
        .thenCompose(
            activity -> activity == 0 ? Futures.getCompleted() : pollQueues(key, attempt + 1));
  }

  private long countWork() {
    return sumMetric(Metric.REQUESTS) + sumMetric(Metric.SERVED);
  }

  private long sumMetric(Metric metric) {
    long sum = 0;
    for (Sample sample : context.recorder().getLatestSamples().getSamples()) {
      if (isRunning.test(sample.node())) {
        sum += sample.getValue(metric);
      }
    }
    return sum;
  }
}
