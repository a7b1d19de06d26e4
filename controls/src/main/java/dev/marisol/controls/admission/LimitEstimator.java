package dev.marisol.controls.admission;

/**
 * Finds the lowest concurrency limit that gives the highest throughput, by experiment. Not
 * thread-safe.
 *
 * <p>While the gate is saturated, it measures the throughput at the current limit, tries a higher
 * or lower one, and compares the two in a sequential test. A higher limit is kept if throughput
 * rose with it, and a lower one if throughput did not fall. Successes lengthen the step. Failures
 * shorten it, reverse it and lengthen the time until the next trial. There is no latency baseline,
 * so a slower dependency is not taken for overload. See journal/adaptive-limit.md.
 */
final class LimitEstimator {
  private static final double MIN_STEP = 1.2;
  private static final double MAX_STEP = 2;
  private static final double FIRST_STEP = 1.44;

  /**
   * Elasticity is the change of log throughput over that of the log limit: 1 without contention.
   */
  private static final double MIN_INCREASE_ELASTICITY = 0.2;

  private static final double MAX_DECREASE_ELASTICITY = 0.1;

  /** A decrease needs evidence that the elasticity is at most this far above its threshold. */
  private static final double DECREASE_TOLERANCE = 0.2;

  private static final double UNCONTENDED_ELASTICITY = 0.7;

  private static final double CONFIDENCE_SIGMAS = 2;
  private static final double CHANGE_SIGMAS = 3.5;
  private static final double MIN_CHANGE_GAIN = 0.3;
  private static final int MIN_BASELINE_BATCHES = 2;
  private static final int MAX_BASELINE_BATCHES = 64;
  private static final int MAX_TRIAL_BATCHES = 12;
  private static final double UNDECIDED_ELASTICITY = 0.5;

  /** Half of a usual timeout. At a longer latency, excess concurrency makes requests expire. */
  private static final double SLOW_LATENCY_NANOS = 5e8;

  private static final double HARMLESS_LATENCY_NANOS = 1e8;
  private static final double RETROGRADE_ELASTICITY = -0.5;

  private static final double MIN_DISPERSION = 0.01;
  private static final int DISPERSION_BATCHES = 24;

  private final ConcurrencyLimit bounds;
  private int limit;
  private int baselineLimit;
  private ThroughputSample baseline = ThroughputSample.EMPTY;
  private ThroughputSample trial = ThroughputSample.EMPTY;
  private int batchCount;
  private int requiredBaselineBatches = MIN_BASELINE_BATCHES;
  private double step = FIRST_STEP;
  private boolean isIncreasing = true;
  private boolean isFirstTrial = true;
  private boolean hasAcceptedTrial;
  private boolean isDemandLasting;

  /** Whether the latest trial found that throughput falls steeply as the limit rises. */
  private boolean isPastPeak;

  /** The variance of the completion count over its mean: 1 if Poisson, 0 if regular. */
  private double dispersion = 1;

  private int dispersionBatchCount = 1;

  LimitEstimator(ConcurrencyLimit bounds) {
    this.bounds = bounds;
    this.limit = bounds.initial();
    this.baselineLimit = limit;
  }

  int getLimit() {
    return limit;
  }

  /**
   * Adds a batch throughout which the current limit was in force and demand exceeded it.
   *
   * @param isDemandLasting false if the excess may be only a burst, which starts no increase
   */
  void recordBatch(ThroughputSample batch, boolean isDemandLasting) {
    this.isDemandLasting = isDemandLasting;
    batchCount++;
    if (limit == baselineLimit) {
      extendBaseline(batch);
    } else {
      updateDispersion(batch, trial);
      trial = trial.addSample(batch);
      evaluateTrial();
    }
  }

  /**
   * Records that demand no longer exceeds the limit. An increase stays on trial until the next
   * saturation, since it may only have moved the queue into the service.
   */
  void recordSpareCapacity() {
    if (limit <= baselineLimit) {
      restartSearch(isSlow() || showsGain() ? limit : baselineLimit);
    }
  }

  /** Keeps a limit that has sufficed for so long that the baseline is out of date. */
  void confirmLimit() {
    restartSearch(limit);
  }

  /**
   * Makes the first trial a halving, since throughput fell as concurrency reached the limit. Either
   * the service is past its peak, or it became slower, which one batch at the lower limit shows.
   */
  void recordThroughputDrop() {
    isPastPeak = true;
    step = MAX_STEP;
    requiredBaselineBatches = 1;
  }

  private void extendBaseline(ThroughputSample batch) {
    boolean hasChanged =
        baseline.completionCount() > 0
            && Math.abs(batch.computeGain(baseline))
                > Math.max(MIN_CHANGE_GAIN, CHANGE_SIGMAS * computeStandardError(batch));
    updateDispersion(batch, baseline);
    if (hasChanged) {
      restartBaseline(limit);
      requiredBaselineBatches = MIN_BASELINE_BATCHES;
      return;
    }
    baseline =
        baseline.addSample(batch).limitCount(2.0 * MAX_TRIAL_BATCHES * batch.completionCount());
    if (batchCount >= requiredBaselineBatches) {
      isIncreasing &= !(isFirstTrial && (isSlow() || isPastPeak));
      isFirstTrial = false;
      startTrial();
    }
  }

  private void startTrial() {
    isIncreasing = limit == bounds.min() || (isIncreasing && limit < bounds.max());
    if (isIncreasing && !isDemandLasting) {
      return; // Throughput rises after a short stall at any limit.
    }
    // Noise hides a short step.
    double widenedStep = Math.min(MAX_STEP, Math.max(step, 1 + Math.sqrt(dispersion) / 2));
    double decreaseStep =
        Math.max(step, isPastPeak || !isHarmless() ? Math.min(widenedStep, FIRST_STEP) : 1);
    long nextLimit =
        isIncreasing
            ? Math.max(limit + 1L, Math.round(limit * widenedStep))
            : Math.min(limit - 1L, Math.round(limit / decreaseStep));
    limit = (int) Math.max(bounds.min(), Math.min(bounds.max(), nextLimit));
    trial = ThroughputSample.EMPTY;
    batchCount = 0;
  }

  private void evaluateTrial() {
    double logStep = StrictMath.log((double) limit / baselineLimit);
    double elasticity = trial.computeGain(baseline) / logStep;
    double margin = CONFIDENCE_SIGMAS * computeStandardError(trial) / Math.abs(logStep);
    isPastPeak = elasticity + margin / 2 < RETROGRADE_ELASTICITY;
    boolean isBetter =
        isIncreasing
            ? elasticity > Math.max(MIN_INCREASE_ELASTICITY, margin)
            : elasticity < getDecreaseThreshold(margin);
    // A limit that is too low loses requests while it is tried, so less evidence ends that trial.
    boolean isWorse =
        isIncreasing
            ? elasticity + margin < MIN_INCREASE_ELASTICITY
            : elasticity - margin / 2 > MAX_DECREASE_ELASTICITY;
    boolean isOver = batchCount >= MAX_TRIAL_BATCHES || isSlow();
    // Without a significant result, move only if an error is cheap or the estimated gain is large.
    boolean isProbablyBetter =
        isIncreasing
            ? elasticity > UNDECIDED_ELASTICITY
            : elasticity < getUndecidedDecreaseThreshold();
    if (isBetter || (isOver && isProbablyBetter)) {
      acceptTrial(elasticity, isIncreasing || Math.abs(elasticity) > 2 * margin);
    } else if (!isIncreasing
        && step == MAX_STEP
        && !hasAcceptedTrial
        && elasticity - margin / 2 > UNDECIDED_ELASTICITY) {
      limit = baselineLimit;
      isIncreasing = true;
      startTrial();
    } else if (isWorse || isOver) {
      rejectTrial();
    }
  }

  /** Spare concurrency absorbs bursts, so while it adds little latency only a gain removes it. */
  private double getDecreaseThreshold(double margin) {
    double threshold = isHarmless() ? -MAX_DECREASE_ELASTICITY : MAX_DECREASE_ELASTICITY;
    return threshold - Math.max(0, margin - DECREASE_TOLERANCE);
  }

  /** The longer the latency, the more a limit that is too high costs. */
  private double getUndecidedDecreaseThreshold() {
    if (isSlow()) {
      return UNDECIDED_ELASTICITY;
    }
    return isHarmless() ? RETROGRADE_ELASTICITY : MAX_DECREASE_ELASTICITY;
  }

  private void acceptTrial(double elasticity, boolean isSignificant) {
    baselineLimit = limit;
    baseline = trial;
    hasAcceptedTrial = true;
    requiredBaselineBatches = MIN_BASELINE_BATCHES;
    boolean isNearPeak = isIncreasing && elasticity < UNCONTENDED_ELASTICITY;
    step = isNearPeak || !isSignificant ? MIN_STEP : Math.min(MAX_STEP, step * step);
    startTrial();
  }

  private void rejectTrial() {
    if (step == MIN_STEP) {
      requiredBaselineBatches = Math.min(MAX_BASELINE_BATCHES, 3 * requiredBaselineBatches);
    }
    step = Math.max(MIN_STEP, Math.sqrt(step));
    requiredBaselineBatches = Math.max(MIN_BASELINE_BATCHES, requiredBaselineBatches);
    isIncreasing = !isIncreasing;
    restartBaseline(baselineLimit);
  }

  private void restartBaseline(int newLimit) {
    limit = newLimit;
    baselineLimit = newLimit;
    baseline = ThroughputSample.EMPTY;
    batchCount = 0;
  }

  private void restartSearch(int newLimit) {
    restartBaseline(newLimit);
    requiredBaselineBatches = MIN_BASELINE_BATCHES;
    step = FIRST_STEP;
    isIncreasing = true;
    isFirstTrial = true;
    hasAcceptedTrial = false;
  }

  /** Returns the latency at the baseline, by Little's law. */
  private double getLatencyNanos() {
    return baselineLimit * baseline.durationNanos() / baseline.completionCount();
  }

  private boolean isHarmless() {
    return getLatencyNanos() <= HARMLESS_LATENCY_NANOS;
  }

  private boolean isSlow() {
    return getLatencyNanos() > SLOW_LATENCY_NANOS;
  }

  private boolean showsGain() {
    return trial.completionCount() > 0 && trial.computeGain(baseline) > computeStandardError(trial);
  }

  private double computeStandardError(ThroughputSample sample) {
    return Math.sqrt(dispersion * sample.computePoissonVariance(baseline));
  }

  /** Clips each observation, so that one change of the service is not taken for noise. */
  private void updateDispersion(ThroughputSample batch, ThroughputSample earlierBatches) {
    if (earlierBatches.completionCount() == 0) {
      return;
    }
    double gain = batch.computeGain(earlierBatches);
    double observed =
        Math.min(
            gain * gain / batch.computePoissonVariance(earlierBatches),
            CHANGE_SIGMAS * CHANGE_SIGMAS * dispersion);
    dispersionBatchCount = Math.min(dispersionBatchCount + 1, DISPERSION_BATCHES);
    dispersion =
        Math.max(MIN_DISPERSION, dispersion + (observed - dispersion) / dispersionBatchCount);
  }
}
