package dev.marisol.controls.admission;

import java.util.Collections;
import java.util.Set;

/**
 * Cuts a saturated gate's completions into batches for its {@link LimitEstimator}. Not thread-safe.
 *
 * <p>A batch holds a multiple of the limit, so that requests which start and end together do not
 * bias it. Only the partitions that were backlogged when the saturation began are counted: the
 * others complete at their arrival rate whatever the limit is.
 */
final class ThroughputSampler {
  private static final int MIN_BATCH_SIZE = 8;
  private static final long MIN_BATCH_NANOS = 40_000_000;
  private static final long MAX_MIXING_NANOS = 250_000_000;
  private static final double DEMAND_WINDOW_NANOS = 1e9;
  private static final long MAX_BASELINE_AGE_NANOS = 30_000_000_000L;

  /** A batch is saturated if this share of its completions found a waiting request. */
  private static final double MIN_CONTENDED_SHARE = 0.9;

  /** Or if it has this many sheds for each completion, as when deadlines allow no queue. */
  private static final double MIN_SHED_RATIO = 0.2;

  private final LimitEstimator estimator;
  private final PartitionTable partitions;
  private final ThroughputDropDetector dropDetector = new ThroughputDropDetector();

  /** Empty while the gate is not saturated. */
  private Set<Partition> measuredPartitions = Set.of();

  /** Completions to skip, of requests that started under the previous limit. */
  private int warmUpCount;

  /** The running and waiting requests, as a moving average over {@link #DEMAND_WINDOW_NANOS}. */
  private double meanDemand;

  private long lastCompletionNanos;
  private long lastSaturatedNanos;
  private boolean isFirstBatch;
  private int uncheckedCount;
  private long batchStartNanos;
  private int completionCount;
  private int contendedCount;
  private long shedCount;

  ThroughputSampler(LimitEstimator estimator, PartitionTable partitions, long nowNanos) {
    this.estimator = estimator;
    this.partitions = partitions;
    this.lastCompletionNanos = nowNanos;
    this.lastSaturatedNanos = nowNanos;
  }

  /** Records a refusal. It says nothing about the limit unless much of that is in use. */
  void recordShed(Partition partition) {
    if (2L * partitions.getWorkerCount() < estimator.getLimit()) {
      return;
    }
    shedCount++;
    if (measuredPartitions.isEmpty() && partitions.getWaitingCount() == 0) {
      dropDetector.recordSaturation(meanDemand);
      startMeasurement(Set.of(partition));
    }
  }

  /** Records a completion, after its worker was released and before that is granted again. */
  void recordCompletion(GatePermit permit, long nowNanos) {
    dropDetector.recordCompletion(permit, estimator.getLimit(), nowNanos);
    updateMeanDemand(nowNanos);
    boolean isContended = partitions.getWaitingCount() > 0;
    if (isContended && (measuredPartitions.isEmpty() || ++uncheckedCount >= estimator.getLimit())) {
      selectPartitions(nowNanos);
    }
    if (!measuredPartitions.contains(permit.partition)) {
      return;
    }
    if (warmUpCount > 0) {
      warmUpCount--;
      startBatch(nowNanos);
      return;
    }
    completionCount++;
    contendedCount += isContended ? 1 : 0;
    if (completionCount >= MIN_BATCH_SIZE
        && completionCount % estimator.getLimit() == 0
        && nowNanos - batchStartNanos >= MIN_BATCH_NANOS
        && nowNanos - batchStartNanos >= getMixingNanos()) {
      finishBatch(nowNanos);
    }
  }

  private void updateMeanDemand(long nowNanos) {
    int demand = partitions.getWorkerCount() + partitions.getWaitingCount() + 1;
    meanDemand +=
        (demand - meanDemand) * Math.min(1, (nowNanos - lastCompletionNanos) / DEMAND_WINDOW_NANOS);
    lastCompletionNanos = nowNanos;
  }

  /** Starts again if the backlog has moved to other partitions, or spread to twice as many. */
  private void selectPartitions(long nowNanos) {
    uncheckedCount = 0;
    Set<Partition> backlogged = partitions.findBacklogged(nowNanos);
    if (backlogged.size() >= 2 * measuredPartitions.size()
        || Collections.disjoint(backlogged, measuredPartitions)) {
      if (measuredPartitions.isEmpty()) {
        dropDetector.recordSaturation(meanDemand);
      }
      stopMeasurement();
      startMeasurement(backlogged);
    }
  }

  /** A fast partition's throughput fluctuates over the service time of the slowest. */
  private long getMixingNanos() {
    if (measuredPartitions.size() == 1) {
      return 0;
    }
    return Math.min(
        MAX_MIXING_NANOS,
        measuredPartitions.stream()
                .mapToLong(partition -> partition.controller.getServiceTimeNanos())
                .max()
                .orElse(0)
            * 3
            / 4);
  }

  private void finishBatch(long nowNanos) {
    if (contendedCount < MIN_CONTENDED_SHARE * completionCount
        && (double) shedCount < MIN_SHED_RATIO * completionCount) {
      stopMeasurement();
      return;
    }
    if (batchStartNanos - lastSaturatedNanos > MAX_BASELINE_AGE_NANOS) {
      estimator.confirmLimit();
    }
    lastSaturatedNanos = nowNanos;
    if (isFirstBatch && dropDetector.hasDropped(estimator.getLimit())) {
      estimator.recordThroughputDrop();
    }
    isFirstBatch = false;
    int previousLimit = estimator.getLimit();
    estimator.recordBatch(
        new ThroughputSample(completionCount, (double) (nowNanos - batchStartNanos)),
        shedCount > 0 || meanDemand >= previousLimit);
    warmUpCount = estimator.getLimit() == previousLimit ? 0 : previousLimit;
    startBatch(nowNanos);
  }

  private void startMeasurement(Set<Partition> backlogged) {
    measuredPartitions = backlogged;
    isFirstBatch = true;
    warmUpCount = 1; // The first batch starts at a completion.
  }

  private void stopMeasurement() {
    measuredPartitions = Set.of();
    estimator.recordSpareCapacity();
  }

  private void startBatch(long nowNanos) {
    batchStartNanos = nowNanos;
    completionCount = 0;
    contendedCount = 0;
    shedCount = 0;
  }
}
