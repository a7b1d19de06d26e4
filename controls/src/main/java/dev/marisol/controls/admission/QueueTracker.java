package dev.marisol.controls.admission;

import dev.marisol.controls.NanoClock;

/**
 * Measures one FIFO resource and predicts its wait: {@code waiting work / running requests}. It
 * makes no decision. Guarded by the lock of its {@link AdmissionController}.
 */
final class QueueTracker {
  /** A gap this many times the mean interval between regular completions is a slowdown. */
  private static final double STALL_RATIO = 3;

  /** The requests in one state. */
  final class Group {
    int count;
    int criticalCount;

    void addRequests(boolean isCritical, int addedCount) {
      count += addedCount;
      criticalCount += isCritical ? addedCount : 0;
    }

    /** Returns their work, in service times of a request that is not critical. */
    double getCost() {
      return count + (criticalCost.getRatio() - 1) * criticalCount;
    }
  }

  /** A request that holds a worker. */
  record Service(boolean isCritical, long startNanos, CostRatioEstimator.Sample costSample) {}

  final Group waiting = new Group();
  final Group running = new Group();
  private final ServiceTimeEstimator serviceTime = new ServiceTimeEstimator();
  private final CostRatioEstimator criticalCost = new CostRatioEstimator();
  private final NanoClock clock;
  private int maxRunningCount;
  private long progressNanos;

  QueueTracker(NanoClock clock) {
    this.clock = clock;
  }

  /** Moves a request from waiting to running. */
  Service recordStart(boolean isCritical) {
    waiting.addRequests(isCritical, -1);
    running.addRequests(isCritical, 1);
    maxRunningCount = Math.max(maxRunningCount, running.count);
    progressNanos = clock.nanoTime();
    return new Service(isCritical, progressNanos, criticalCost.startSample(isCritical));
  }

  /** Removes a running request, and measures it. */
  void recordService(Service service) {
    running.addRequests(service.isCritical(), -1);
    progressNanos = clock.nanoTime();
    double sampleNanos = (double) Math.max(1, progressNanos - service.startNanos());
    criticalCost.endSample(service.costSample(), sampleNanos);
    serviceTime.addSample(sampleNanos / (service.isCritical() ? criticalCost.getRatio() : 1));
  }

  /** Removes a running request without measuring it. */
  void discardService(Service service) {
    running.addRequests(service.isCritical(), -1);
    criticalCost.endSample(service.costSample(), -1);
  }

  /** Lets the next few services outweigh what is known of the two kinds' relative cost. */
  void discountCostRatio() {
    criticalCost.discountEarlierPairs();
  }

  /** Returns whether a request of one kind is waiting or running. */
  boolean hasRequests(boolean isCritical) {
    int criticalCount = waiting.criticalCount + running.criticalCount;
    return isCritical ? criticalCount > 0 : waiting.count + running.count > criticalCount;
  }

  /** Returns the time for which one request would occupy all workers. */
  double getPoolNanos(boolean isCritical) {
    return getServiceNanos(isCritical) / Math.max(1, maxRunningCount);
  }

  /** Returns whether a new request finds others waiting, or as many running as ever did. */
  boolean isBusy() {
    return waiting.count > 0 || (running.count > 0 && running.count == maxRunningCount);
  }

  /** Returns the time since a request last started or completed, or 0 if none is running. */
  long getStallNanos() {
    return running.count == 0 ? 0 : clock.nanoTime() - progressNanos;
  }

  double getServiceNanos(boolean isCritical) {
    return serviceTime.getMeanNanos() * (isCritical ? criticalCost.getRatio() : 1);
  }

  /** Returns the mean service time of the running requests. */
  double getRunningServiceNanos() {
    return serviceTime.getMeanNanos()
        * (running.count == 0 ? 1 : running.getCost() / running.count);
  }

  /** Returns the mean interval between completions. */
  double getIntervalNanos() {
    return getRunningServiceNanos() / Math.max(1, running.count);
  }

  /** Returns the time until the waiting requests have started. */
  double predictDelayNanos() {
    return waiting.getCost() * predictNanosPerCost();
  }

  /** Returns the relative standard error of that time. */
  double getRelativeError() {
    return serviceTime.getRelativeError(waiting.count);
  }

  /** Returns the part of that time which is due to critical work. */
  double predictCriticalDelayNanos() {
    return waiting.criticalCount * criticalCost.getRatio() * predictNanosPerCost();
  }

  /** Returns the time from then until a worker is free for one more request. */
  double predictIntervalNanos() {
    return Math.max(
        getIntervalNanos(),
        getStallNanos() / (STALL_RATIO * (1 + serviceTime.getRelativeVariance())));
  }

  /**
   * Returns whether the service may have slowed by more than the prediction shows. The first
   * requests to complete in a slowdown are its fastest, and a stall gives only a lower bound.
   */
  boolean isChanging() {
    return serviceTime.isChanging() || predictIntervalNanos() > 2 * getIntervalNanos();
  }

  private double predictNanosPerCost() {
    return predictIntervalNanos() * (running.count == 0 ? 1 : running.count / running.getCost());
  }
}
