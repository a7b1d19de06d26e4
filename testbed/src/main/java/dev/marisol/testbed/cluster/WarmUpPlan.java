package dev.marisol.testbed.cluster;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.load.WarmUpLoad;
import dev.marisol.testbed.load.WarmUpLoad.Riders;
import dev.marisol.testbed.phase.WarmUpStep;
import dev.marisol.testbed.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The traffic that makes the JVMs compile their request paths. The rate rises in steps, and stays
 * at a step while the chain cannot carry it or compiling keeps the cores full. See
 * journal/warm-up.md.
 */
final class WarmUpPlan {
  /** Makes the store fast enough for an empty cache. */
  private static final double FAST = 0.02;

  /** From this many requests/s on, a process cannot keep its rate without optimized code. */
  private static final double MIN_HIGH_RATE = 100_000;

  private static final Duration SHORT_PASS = Duration.ofMillis(500);
  private static final Duration MEDIUM_PASS = Duration.ofSeconds(1);
  private static final Duration LONG_PASS = Duration.ofSeconds(3);
  private static final Duration OVERLOAD_DURATION = Duration.ofMillis(300);

  /** A store that is this much slower collapses a chain without controls within a second. */
  private static final double COLLAPSE_SLOWDOWN = 10;

  /** With the default timeouts, the riders' last retries begin and the sockets fill by then. */
  private static final Duration COLLAPSE_DURATION = Duration.ofSeconds(5);

  /** With the default delay, the refreshes of the first failed requests are retried by then. */
  private static final Duration REFRESHED_COLLAPSE_DURATION = Duration.ofSeconds(11);

  private static final Duration REPEAT_TIMEOUT = Duration.ofSeconds(60);
  private static final double MAX_UTILIZATION = 0.75;
  private static final double BUSY_UTILIZATION = 0.5;
  private static final double MAX_SKIPPED_SHARE = 0.05;

  /** A pass that takes less than this share of the previous one's CPU was still compiling. */
  private static final double MIN_SETTLED_RATIO = 0.93;

  /** The highest rate of the scenario's profile. */
  private final double requestRate;

  private final boolean hasRefreshes;
  private final LongSupplier cpuNanos;
  private final LongSupplier skippedCount;
  private final long startNanos = System.nanoTime();
  private final int coreCount = CoreSet.countUsableCores();
  private long previousNanos = startNanos;
  private long previousCpuNanos;
  private long previousSkippedCount;
  private double utilization;

  /**
   * Creates a plan that starts now.
   *
   * @param cpuNanos the total CPU time of this host's processes
   * @param skippedCount the arrivals that this host's generators have skipped so far
   */
  WarmUpPlan(Scenario scenario, LongSupplier cpuNanos, LongSupplier skippedCount) {
    requestRate = scenario.workload().rateProfile().getMaxRate();
    hasRefreshes =
        scenario.workload().populations().stream()
            .anyMatch(population -> population.refreshCount() > 0);
    this.cpuNanos = cpuNanos;
    this.skippedCount = skippedCount;
    previousCpuNanos = cpuNanos.getAsLong();
  }

  List<WarmUpStep> listSteps(ControlSet controls) {
    boolean isHighRate = requestRate >= MIN_HIGH_RATE;
    // Any control would carry what it learns in a collapse into the measured period.
    boolean includesCollapse = isHighRate && controls.equals(ControlSet.OFF);
    List<WarmUpStep> steps = new ArrayList<>();
    steps.add(createRisingStep(0.02));
    steps.add(createRisingStep(0.1));
    steps.add(createRisingStep(0.3));
    // Compiles the paths of a full store.
    steps.add(createSingleStep(createLoad(0.5, OVERLOAD_DURATION, Riders.BOUNDED), 2));
    if (isHighRate && !includesCollapse) {
      steps.add(createSingleStep(createLoad(0.05, LONG_PASS, Riders.TIMING_OUT), FAST));
    }
    steps.add(createRisingStep(0.6));
    WarmUpLoad fullLoad = createLoad(1, isHighRate ? LONG_PASS : MEDIUM_PASS, Riders.BOUNDED);
    if (isHighRate) {
      steps.add(createRisingStep(1));
    }
    if (includesCollapse) {
      // Compiles the paths of a collapse, and grows the tables and heaps to its size.
      Duration duration = hasRefreshes ? REFRESHED_COLLAPSE_DURATION : COLLAPSE_DURATION;
      steps.add(createSingleStep(createLoad(1, duration, Riders.COLLAPSING), COLLAPSE_SLOWDOWN));
      steps.add(createRisingStep(0.3));
    }
    steps.add(new WarmUpStep(fullLoad, FAST, () -> isUnsettled(fullLoad)));
    // Leaves the controls with a measurement of the true service time.
    steps.add(createSingleStep(createLoad(0.1, MEDIUM_PASS, Riders.UNCHANGED), 1));
    return steps;
  }

  private static WarmUpLoad createLoad(double rateFactor, Duration duration, Riders riders) {
    return new WarmUpLoad(rateFactor, duration.toNanos(), riders);
  }

  private WarmUpStep createRisingStep(double rateFactor) {
    WarmUpLoad load = createLoad(rateFactor, SHORT_PASS, Riders.BOUNDED);
    return new WarmUpStep(load, FAST, () -> isOverloaded(load));
  }

  private WarmUpStep createSingleStep(WarmUpLoad load, double slowdownFactor) {
    return new WarmUpStep(
        load,
        slowdownFactor,
        () -> {
          finishPass();
          return false;
        });
  }

  private boolean isOverloaded(WarmUpLoad load) {
    double arrivalCount = requestRate * load.rateFactor() * (double) load.durationNanos() / 1e9;
    boolean hasSkipped = (double) finishPass() > MAX_SKIPPED_SHARE * arrivalCount;
    return (hasSkipped || utilization > MAX_UTILIZATION) && hasTimeLeft();
  }

  /** On a busy host, compiling must not continue into the measured period. */
  private boolean isUnsettled(WarmUpLoad load) {
    double previousUtilization = utilization;
    return isOverloaded(load)
        || (utilization > BUSY_UTILIZATION
            && utilization < MIN_SETTLED_RATIO * previousUtilization
            && hasTimeLeft());
  }

  private boolean hasTimeLeft() {
    return previousNanos - startNanos < REPEAT_TIMEOUT.toNanos();
  }

  /** Updates {@link #utilization}, and returns the arrivals that the pass skipped. */
  private long finishPass() {
    long nowNanos = System.nanoTime();
    long totalCpuNanos = cpuNanos.getAsLong();
    double usedCores =
        (double) (totalCpuNanos - previousCpuNanos) / (double) (nowNanos - previousNanos);
    previousNanos = nowNanos;
    previousCpuNanos = totalCpuNanos;
    utilization = usedCores / coreCount;
    long passSkippedCount = skippedCount.getAsLong() - previousSkippedCount;
    previousSkippedCount += passSkippedCount;
    return passSkippedCount;
  }
}
