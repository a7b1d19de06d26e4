package dev.marisol.testbed.phase;

import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.LatestSamples.Sample;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Waits until no node of any host holds or receives rider work. */
final class QueueDrain {
  private static final long POLL_INTERVAL_NANOS = 100_000_000L;

  /**
   * Longer than the sample interval of gateways, booking nodes and replicas, so that it has a new
   * sample from each.
   */
  private static final long MIN_IDLE_NANOS = 600_000_000L;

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
    return waitUntilIdle(key, Futures::getCompleted);
  }

  /**
   * The same, and runs {@code backlogHandler} before each poll at which a node of this host has a
   * queue.
   */
  CompletableFuture<Void> waitUntilIdle(
      String key, Supplier<CompletableFuture<Void>> backlogHandler) {
    return pollQueues(key, backlogHandler, 0, countWork(), context.loop().nanoTime());
  }

  private CompletableFuture<Void> pollQueues(
      String key,
      Supplier<CompletableFuture<Void>> backlogHandler,
      int attempt,
      long previousWork,
      long previousChangeNanos) {
    return (sumMetric(Metric.QUEUE_LENGTH) > 0 ? backlogHandler.get() : Futures.getCompleted())
        .thenCompose(handled -> Futures.sleep(context.loop(), POLL_INTERVAL_NANOS))
        .thenCompose(
            elapsed -> {
              long work = countWork();
              long nowNanos = context.loop().nanoTime();
              long changeNanos = work == previousWork ? previousChangeNanos : nowNanos;
              boolean isIdle =
                  nowNanos - changeNanos >= MIN_IDLE_NANOS
                      && sumMetric(Metric.QUEUE_LENGTH) + sumMetric(Metric.IN_SERVICE) == 0;
              return context
                  .hosts()
                  .agreeOnMaximum(key + "/" + attempt, isIdle ? 0 : 1)
                  .thenCompose(
                      activity ->
                          activity == 0
                              ? Futures.getCompleted()
                              : pollQueues(key, backlogHandler, attempt + 1, work, changeNanos));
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
