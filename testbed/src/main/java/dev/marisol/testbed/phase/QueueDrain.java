package dev.marisol.testbed.phase;

import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.LatestSamples.Sample;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** Waits until no node of any host holds or receives rider work. */
final class QueueDrain {
  private static final long POLL_INTERVAL_NANOS = 100_000_000L;

  /**
   * This many polls take longer than the sample interval of gateways, booking nodes and replicas,
   * so they see a new sample from each.
   */
  private static final int MIN_IDLE_POLL_COUNT = 6;

  private final RunContext context;
  private final IntPredicate isRunning;

  QueueDrain(RunContext context, IntPredicate isRunning) {
    this.context = context;
    this.isRunning = isRunning;
  }

  /**
   * Completes once no count has changed for long enough; {@code key} names this wait on every host.
   */
  CompletableFuture<Void> waitUntilIdle(String key) {
    return pollQueues(key, 0, countWork(), 0);
  }

  private CompletableFuture<Void> pollQueues(
      String key, int attempt, long previousWork, int previousIdleCount) {
    return Futures.sleep(context.loop(), POLL_INTERVAL_NANOS)
        .thenCompose(
            elapsed -> {
              long work = countWork();
              int idleCount = work == previousWork ? previousIdleCount + 1 : 0;
              boolean isIdle =
                  idleCount >= MIN_IDLE_POLL_COUNT
                      && sumMetric(Metric.QUEUE_LENGTH) + sumMetric(Metric.IN_SERVICE) == 0;
              return context
                  .hosts()
                  .agreeOnMaximum(key + "/" + attempt, isIdle ? 0 : 1)
                  .thenCompose(
                      activity ->
                          activity == 0
                              ? Futures.getCompleted()
                              : pollQueues(key, attempt + 1, work, idleCount));
            });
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
