package dev.marisol.services.store.leadership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.StoreMessage.MeasureReplica;
import dev.marisol.services.store.replication.ReplicaTiming;
import java.util.BitSet;
import java.util.function.LongConsumer;

/** What a leader sees of its own traffic during one term. Confined to the query loop. */
public final class LeaderObservations {
  /** The number of services that are compared. A few stuck workers must fill it. */
  static final int WINDOW_SIZE = 4;

  private static final int MAX_REQUEST_COUNT = 1024;
  private static final int RATE_WINDOW_TICKS = 40;
  private static final long MAX_LAG_NANOS = MILLISECONDS.toNanos(10);

  /** A failure or a slow service allows trials for this long, which is enough to finish one. */
  private static final long FAULT_MEMORY_NANOS = MILLISECONDS.toNanos(200);

  private static final long LAG_MEMORY_NANOS = MILLISECONDS.toNanos(200);

  // By how many standard errors a difference must exceed chance.
  private static final double SERVICE_ERROR_COUNT = 4;
  private static final double FAILURE_ERROR_COUNT = 2.5;

  private final EventLoop loop;
  private final ServiceTimes times;
  private final CpuShortageDetector cpuShortage = new CpuShortageDetector();

  /** A ring of the latest requests, with a bit for each that failed. */
  private final BitSet failures = new BitSet();

  private long requestCount;
  private long failureCount;
  private long seenFailureCount;
  private long maxReplicationNanos;
  private double weightedQueryCount;
  private double weightedNanos;
  private long lastTickNanos;
  private long lastLagNanos;
  private long lastFaultNanos;

  LeaderObservations(EventLoop loop) {
    this.loop = loop;
    this.times = new ServiceTimes(loop);
    this.lastLagNanos = loop.nanoTime() - LAG_MEMORY_NANOS;
    this.lastFaultNanos = loop.nanoTime() - FAULT_MEMORY_NANOS;
    this.lastTickNanos = loop.nanoTime();
  }

  /** Records a request that reached the leader. Only a query needs a worker. */
  public void recordRequest(boolean isQuery) {
    recordLag(loop.getLagNanos());
    cpuShortage.recordRequest();
    weightedQueryCount += isQuery ? 1 : 0;
    failures.clear((int) (requestCount++ % MAX_REQUEST_COUNT));
  }

  /** Records a caller's report of a request that the leader failed. */
  public void recordFailure() {
    failureCount++;
    lastFaultNanos = loop.nanoTime();
    failures.set((int) (requestCount++ % MAX_REQUEST_COUNT));
  }

  /** Returns the consumer of the service time of {@code query}, in nanoseconds. */
  public LongConsumer startService(RiderRequest query) {
    return times.startService(
        query instanceof BookSeat
            ? MeasureReplica.BOOKING_SERVICE_TIME
            : MeasureReplica.READ_SERVICE_TIME);
  }

  /** Records the duration of a commit or a ReadIndex round. */
  public void recordReplicationLatency(long latencyNanos) {
    maxReplicationNanos = Math.max(maxReplicationNanos, latencyNanos);
  }

  /**
   * Returns whether the assessment must not wait for its timer. That runs only after the backlog of
   * a stall has been read, which takes a leader that is short of CPU another stall.
   */
  public boolean isTickUrgent() {
    return cpuShortage.isDecisiveTick(loop.nanoTime() - lastTickNanos);
  }

  void onTick() {
    long nowNanos = loop.nanoTime();
    recordLag(Math.max(loop.getLagNanos(), nowNanos - lastTickNanos - ReplicaTiming.TICK_NANOS));
    cpuShortage.recordTick(nowNanos - lastTickNanos);
    double decay = 1 - 1.0 / RATE_WINDOW_TICKS;
    weightedQueryCount *= decay;
    weightedNanos = (weightedNanos + (double) (nowNanos - lastTickNanos)) * decay;
    lastTickNanos = nowNanos;
  }

  /**
   * Returns whether the query loop has lately waited for the CPU, or polls less often to save it.
   */
  public boolean isLagging() {
    return loop.isThrottled() || hasWaitedForCpu();
  }

  /**
   * Returns whether a trial would only measure the leader's load, and cost it CPU. Rare polls add
   * less than a tick to a service, so they do not explain services that have slowed beyond that, or
   * requests that fail.
   */
  boolean precludesTrials(double minRatio) {
    if (times.computeAverageNanos(WINDOW_SIZE)
        > Math.max((double) ReplicaTiming.TICK_NANOS, minRatio * times.getBaselineNanos())) {
      lastFaultNanos = loop.nanoTime();
    }
    return hasWaitedForCpu()
        || (loop.isThrottled() && loop.nanoTime() - lastFaultNanos >= FAULT_MEMORY_NANOS);
  }

  private boolean hasWaitedForCpu() {
    return loop.nanoTime() - lastLagNanos < LAG_MEMORY_NANOS;
  }

  boolean takeCpuShortage() {
    return cpuShortage.takeShortage();
  }

  private void recordLag(long lagNanos) {
    if (lagNanos > MAX_LAG_NANOS) {
      lastLagNanos = loop.nanoTime();
    }
  }

  ServiceTimes getServiceTimes() {
    return times;
  }

  long getFailureCount() {
    return failureCount;
  }

  double getQueriesPerWorkerNano() {
    return weightedQueryCount / Math.max(1, weightedNanos) / times.getMaxConcurrency();
  }

  /**
   * Returns whether, since the last call, a request has failed or replication has exceeded a tick,
   * or whether services take {@code minRatio} times their baseline beyond chance.
   */
  boolean takeSymptoms(double minRatio) {
    boolean hasSymptoms =
        failureCount > seenFailureCount || maxReplicationNanos > ReplicaTiming.TICK_NANOS;
    seenFailureCount = failureCount;
    maxReplicationNanos = 0;
    return hasSymptoms
        || times.computeAverageNanos(WINDOW_SIZE) / getChanceRatio()
            > minRatio * times.getBaselineNanos();
  }

  /** Returns {@code measured}, less the service time that chance explains. */
  Performance discountChance(Performance measured) {
    return new Performance(
        measured.serviceNanos() / getChanceRatio(), measured.failureShare(), measured.delayNanos());
  }

  /**
   * Returns the highest failure share of any window of the latest requests, less what chance
   * explains in a comparison with {@code probeCount} probes.
   */
  double computeMinFailureShare(double probeCount) {
    double maxRoot = 0;
    int failedCount = 0;
    for (int size = 1; size <= Math.min(requestCount, MAX_REQUEST_COUNT); size++) {
      if (failures.get((int) ((requestCount - size) % MAX_REQUEST_COUNT))) {
        // The square root of a share of n requests has a variance of at most 1 / (4 n).
        double standardError = Math.sqrt(0.25 / size + 0.25 / probeCount);
        double root = Math.sqrt((double) ++failedCount / size);
        maxRoot = Math.max(maxRoot, root - FAILURE_ERROR_COUNT * standardError);
      }
    }
    return maxRoot * maxRoot;
  }

  private double getChanceRatio() {
    return StrictMath.exp(SERVICE_ERROR_COUNT * times.getStandardError(WINDOW_SIZE));
  }
}
