package dev.marisol.testbed.cluster;

import dev.marisol.testbed.phase.WarmUpStep;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The traffic that makes the JVMs compile their request paths. The rate rises in steps, and stays
 * at a step while compiling keeps the cores full. See journal/jvm-options.md.
 */
final class WarmUpPlan {
  /** Makes the store fast enough for an empty cache. */
  private static final double FAST = 0.02;

  private static final Duration STEP_DURATION = Duration.ofMillis(500);
  private static final Duration OVERLOAD_DURATION = Duration.ofMillis(300);
  private static final Duration MEASUREMENT_DURATION = Duration.ofSeconds(1);
  private static final Duration REPEAT_TIMEOUT = Duration.ofSeconds(60);
  private static final double MAX_UTILIZATION = 0.75;
  private static final double BUSY_UTILIZATION = 0.5;

  // Only a chain that needs optimized code to keep its rate waits several seconds for that code.
  private static final double RATE_PER_FULL_RATE_SECOND = 40_000;
  private static final double MIN_FULL_RATE_SECONDS = 1;
  private static final double MAX_FULL_RATE_SECONDS = 4;

  /** A step that takes less than this share of the previous step's CPU was still compiling. */
  private static final double MIN_SETTLED_RATIO = 0.93;

  private final LongSupplier cpuNanos;
  private final long startNanos = System.nanoTime();
  private final int coreCount = CoreSet.countUsableCores();
  private long previousNanos = startNanos;
  private long previousCpuNanos;
  private double utilization;

  /** Creates a plan that starts now, for nodes whose total CPU time is {@code cpuNanos}. */
  WarmUpPlan(LongSupplier cpuNanos) {
    this.cpuNanos = cpuNanos;
    previousCpuNanos = cpuNanos.getAsLong();
  }

  /** Returns the steps for a chain whose highest rate is {@code requestRate} requests/s. */
  List<WarmUpStep> listSteps(double requestRate) {
    double fullRateSeconds =
        Math.max(
            MIN_FULL_RATE_SECONDS,
            Math.min(requestRate / RATE_PER_FULL_RATE_SECOND, MAX_FULL_RATE_SECONDS));
    Duration fullRateDuration = Duration.ofMillis(Math.round(1000 * fullRateSeconds));
    return List.of(
        createStep(0.02, FAST, STEP_DURATION),
        createStep(0.1, FAST, STEP_DURATION),
        createStep(0.3, FAST, STEP_DURATION),
        // Compiles the shed and timeout paths.
        createStep(0.5, 2, OVERLOAD_DURATION),
        createStep(0.6, FAST, STEP_DURATION),
        createStep(1, FAST, STEP_DURATION),
        new WarmUpStep(1, FAST, fullRateDuration, this::isCpuFullOrFalling),
        // Leaves the controls with a measurement of the true service time.
        new WarmUpStep(0.1, 1, MEASUREMENT_DURATION, this::isCpuFull));
  }

  private WarmUpStep createStep(double rateFactor, double slowdownFactor, Duration duration) {
    return new WarmUpStep(rateFactor, slowdownFactor, duration, this::isCpuFull);
  }

  private boolean isCpuFull() {
    measureUtilization();
    return utilization > MAX_UTILIZATION && hasTimeLeft();
  }

  /** On a busy host, compiling must not continue into the measured period. */
  private boolean isCpuFullOrFalling() {
    double previousUtilization = utilization;
    return isCpuFull()
        || (utilization > BUSY_UTILIZATION
            && utilization < MIN_SETTLED_RATIO * previousUtilization
            && hasTimeLeft());
  }

  private boolean hasTimeLeft() {
    return previousNanos - startNanos < REPEAT_TIMEOUT.toNanos();
  }

  private void measureUtilization() {
    long nowNanos = System.nanoTime();
    long totalCpuNanos = cpuNanos.getAsLong();
    double usedCores =
        (double) (totalCpuNanos - previousCpuNanos) / (double) (nowNanos - previousNanos);
    previousNanos = nowNanos;
    previousCpuNanos = totalCpuNanos;
    utilization = usedCores / coreCount;
  }
}
