package dev.marisol.testbed.cluster;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.load.WarmUpLoad;
import dev.marisol.testbed.load.WarmUpLoad.Riders;
import dev.marisol.testbed.phase.WarmUpStep;
import dev.marisol.testbed.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The traffic that makes the JVMs compile their request paths. The rate rises in steps, and stays
 * at a step while the chain cannot carry it or compiling keeps the cores full. All repeats share
 * one time budget, which depends on the host's size and not on its speed. See journal/warm-up.md.
 */
final class WarmUpPlan {
  /** What the plan reads of this host. */
  interface HostMeter {
    long getTimeNanos();

    /** Returns the total CPU time of the host's nodes and generators. */
    long getCpuNanos();

    /** Returns the arrivals that the host's generators have skipped so far. */
    long getSkippedCount();
  }

  /** Makes the store fast enough for an empty cache. */
  private static final double FAST = 0.02;

  /** From this many requests/s on, a process cannot keep its rate without optimized code. */
  private static final double MIN_HIGH_RATE = 100_000;

  private static final Duration SHORT_PASS = Duration.ofMillis(500);
  private static final Duration MEDIUM_PASS = Duration.ofSeconds(1);
  private static final Duration LONG_PASS = Duration.ofMillis(1500);
  private static final Duration OVERLOAD_DURATION = Duration.ofMillis(300);

  /** A store that is this much slower collapses a chain without controls within a second. */
  private static final double COLLAPSE_SLOWDOWN = 10;

  /** With the default timeouts, the pools and then the sockets are full for half of this time. */
  private static final Duration COLLAPSE_DURATION = Duration.ofSeconds(3);

  /** The CPU time that an average process's compilers may need beyond the steps' first passes. */
  private static final Duration REPEAT_CPU_PER_PROCESS = Duration.ofSeconds(2);

  /** At a high rate, the first passes are longer. */
  private static final Duration HIGH_RATE_REPEAT_CPU_PER_PROCESS = Duration.ofSeconds(1);

  /**
   * A chain that skips this share of all its arrivals at the full rate would collapse at the start
   * of the measured period. One slow host among several skips less.
   */
  private static final double SATURATED_SKIPPED_SHARE = 0.35;

  /** How far the repeats of such a chain may exceed the budget. */
  private static final Duration SATURATED_EXTRA_BUDGET = Duration.ofSeconds(15);

  private static final Duration MAX_REPEAT_BUDGET = Duration.ofSeconds(60);
  private static final double MAX_UTILIZATION = 0.75;
  private static final double BUSY_UTILIZATION = 0.5;
  private static final double MAX_SKIPPED_SHARE = 0.05;

  /** A pass that takes less than this share of the previous one's CPU was still compiling. */
  private static final double MIN_SETTLED_RATIO = 0.93;

  /** The highest rate of the scenario's profile. */
  private final double requestRate;

  private final boolean isHighRate;
  private final int coreCount;
  private final HostMeter host;

  /** What is left of the time by which the steps may exceed one pass each. */
  private long repeatBudgetNanos;

  private @Nullable WarmUpLoad previousLoad;
  private long previousNanos;
  private long previousCpuNanos;
  private long previousSkippedCount;

  /** The share of this host's cores that the latest pass used. */
  private double utilization;

  /** The share of the whole chain's arrivals that this host skipped in the latest pass. */
  private double skippedShare;

  /** Creates the plan of a host whose {@code processCount} processes share {@code coreCount}. */
  WarmUpPlan(Scenario scenario, int processCount, int coreCount, HostMeter host) {
    requestRate = scenario.workload().rateProfile().getMaxRate();
    this.coreCount = coreCount;
    this.host = host;
    isHighRate = requestRate >= MIN_HIGH_RATE;
    Duration processCpu = isHighRate ? HIGH_RATE_REPEAT_CPU_PER_PROCESS : REPEAT_CPU_PER_PROCESS;
    repeatBudgetNanos =
        Math.min(MAX_REPEAT_BUDGET.toNanos(), processCpu.toNanos() * processCount / coreCount);
    previousNanos = host.getTimeNanos();
    previousCpuNanos = host.getCpuNanos();
  }

  /** Creates the plan of this host, once {@code group} has started its nodes and {@code load}. */
  static WarmUpPlan createForHost(Scenario scenario, ProcessGroup group, ProcessLoad load) {
    return new WarmUpPlan(
        scenario,
        group.countRunningProcesses(),
        CoreSet.countUsableCores(),
        new HostMeter() {
          @Override
          public long getTimeNanos() {
            return System.nanoTime();
          }

          @Override
          public long getCpuNanos() {
            // A generator that polls without sleeping uses its core whatever its code costs.
            return load.isBusyPolling() ? 0 : group.sumCpuNanos();
          }

          @Override
          public long getSkippedCount() {
            return load.sumSkippedCounts();
          }
        });
  }

  List<WarmUpStep> listSteps(ControlSet controls) {
    // At a high rate the passes also cover the seconds that one C2 thread needs for a gateway.
    Duration pass = isHighRate ? MEDIUM_PASS : SHORT_PASS;
    List<WarmUpStep> steps = new ArrayList<>();
    steps.add(createRisingStep(0.02, SHORT_PASS));
    steps.add(createRisingStep(0.1, pass));
    steps.add(createRisingStep(0.3, pass));
    // Compiles the paths of a full store.
    steps.add(createSingleStep(createLoad(0.5, OVERLOAD_DURATION, Riders.BOUNDED), 2));
    // Any control would carry what it learns in a collapse into the measured period.
    boolean includesCollapse = isHighRate && controls.equals(ControlSet.OFF);
    if (isHighRate && !includesCollapse) {
      steps.add(createSingleStep(createLoad(0.05, MEDIUM_PASS, Riders.TIMING_OUT), FAST));
    }
    steps.add(createRisingStep(0.6, pass));
    if (includesCollapse) {
      // It follows the healthy steps, since C2 inlines only the calls that it has seen often.
      steps.add(
          createSingleStep(createLoad(1, COLLAPSE_DURATION, Riders.COLLAPSING), COLLAPSE_SLOWDOWN));
    }
    WarmUpLoad fullLoad = createLoad(1, isHighRate ? LONG_PASS : MEDIUM_PASS, Riders.BOUNDED);
    steps.add(new WarmUpStep(fullLoad, FAST, () -> isUnsettled(fullLoad)));
    // Leaves the controls with a measurement of the true service time.
    steps.add(createSingleStep(createLoad(0.1, MEDIUM_PASS, Riders.UNCHANGED), 1));
    return steps;
  }

  private static WarmUpLoad createLoad(double rateFactor, Duration duration, Riders riders) {
    return new WarmUpLoad(rateFactor, duration.toNanos(), riders);
  }

  private WarmUpStep createRisingStep(double rateFactor, Duration duration) {
    WarmUpLoad load = createLoad(rateFactor, duration, Riders.BOUNDED);
    return new WarmUpStep(load, FAST, () -> isOverloaded(load));
  }

  private WarmUpStep createSingleStep(WarmUpLoad load, double slowdownFactor) {
    return new WarmUpStep(
        load,
        slowdownFactor,
        () -> {
          finishPass(load);
          return false;
        });
  }

  private boolean isOverloaded(WarmUpLoad load) {
    finishPass(load);
    return (skippedShare > MAX_SKIPPED_SHARE || utilization > MAX_UTILIZATION) && canRepeat(load);
  }

  /** On a busy host, compiling must not continue into the measured period. */
  private boolean isUnsettled(WarmUpLoad load) {
    double previousUtilization = utilization;
    return isOverloaded(load)
        || (utilization > BUSY_UTILIZATION
            && utilization < MIN_SETTLED_RATIO * previousUtilization
            && canRepeat(load))
        || (skippedShare > SATURATED_SKIPPED_SHARE
            && load.durationNanos() <= repeatBudgetNanos + SATURATED_EXTRA_BUDGET.toNanos());
  }

  private boolean canRepeat(WarmUpLoad load) {
    return load.durationNanos() <= repeatBudgetNanos;
  }

  /** Measures a pass, and charges a repeat to the budget, whichever host asked for it. */
  private void finishPass(WarmUpLoad load) {
    long nowNanos = host.getTimeNanos();
    long totalCpuNanos = host.getCpuNanos();
    long passNanos = nowNanos - previousNanos;
    utilization = (double) (totalCpuNanos - previousCpuNanos) / (double) passNanos / coreCount;
    repeatBudgetNanos -= load.equals(previousLoad) ? passNanos : 0;
    previousLoad = load;
    previousNanos = nowNanos;
    previousCpuNanos = totalCpuNanos;
    long passSkippedCount = host.getSkippedCount() - previousSkippedCount;
    previousSkippedCount += passSkippedCount;
    double arrivalCount = requestRate * load.rateFactor() * (double) load.durationNanos() / 1e9;
    skippedShare = (double) passSkippedCount / arrivalCount;
  }
}
