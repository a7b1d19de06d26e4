package dev.marisol.testbed.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.node.process.PollSchedules;
import dev.marisol.runtime.simulated.CpuModel;
import dev.marisol.runtime.simulated.SimulatedNode;
import java.util.Arrays;

/** Charges the processes of one simulated node for their {@link Work}. */
@SuppressWarnings("EnumOrdinal") // The ordinals index arrays that never leave this class.
final class CpuMeter {
  /** When a real node compiles, and the CPU that it takes; see journal/cpu-limits.md. */
  enum Compilation {
    RESTART(300, 3500),
    /**
     * Timeouts, retries and backlogs run code that a healthy chain does not. The C1 figure is from
     * journal/first-overload.md.
     */
    FIRST_OVERLOAD(50, 650);

    private final long c1Millis;
    private final long c2Millis;

    Compilation(long c1Millis, long c2Millis) {
      this.c1Millis = c1Millis;
      this.c2Millis = c2Millis;
    }
  }

  private final SimulatedNode host;
  private final int nodeIndex;
  private final SimulationHooks hooks;
  private final double[] nanosByWork;
  private final boolean isOptimized;
  private final long requestsPerGeneration;
  private long remainingCompilationNanos;
  private final int loopCount;
  private double cores;

  /** The charges since the last {@link #takeBusyNanos}, each divided by {@link #cores}. */
  private double busyNanos;

  /** Makes each later process of {@code host} pay. */
  CpuMeter(
      SimulatedNode host, int nodeIndex, int loopCount, TierCosts costs, SimulationHooks hooks) {
    this.loopCount = loopCount;
    cores = loopCount;
    this.host = host;
    this.nodeIndex = nodeIndex;
    this.hooks = hooks;
    isOptimized = costs.isOptimized();
    requestsPerGeneration = costs.requestsPerGeneration();
    nanosByWork = Arrays.stream(Work.values()).mapToDouble(costs::getNanos).toArray();
    host.setCpuModel(
        new CpuModel(
            PollSchedules.DEFAULT.getSchedule(costs.tier()),
            this::countOverhead,
            costs.requestWeight()));
  }

  /** Doubles every charge until the process has paid for {@code compilation}. */
  void beginCompilation(Compilation compilation) {
    remainingCompilationNanos +=
        MILLISECONDS.toNanos(isOptimized ? compilation.c2Millis : compilation.c1Millis);
  }

  void chargeWork(Work work) {
    chargeWork(work, 1);
  }

  void chargeWork(Work work, int unitCount) {
    host.chargeCpu(countWork(work, unitCount));
  }

  /** Limits the current process. Each event loop has one core if {@code limit} is higher. */
  void setLimit(double limit) {
    host.setCpuLimit(limit);
    cores = Math.min(loopCount, limit);
  }

  /** Makes all further work free. */
  void stopCharging() {
    Arrays.fill(nanosByWork, 0);
  }

  /** Returns the time that the node's cores need for its charges since the last call. */
  double takeBusyNanos() {
    double result = busyNanos;
    busyNanos = 0;
    return result;
  }

  /** See {@link TierCosts}. */
  long getRequestsPerGeneration() {
    return requestsPerGeneration;
  }

  long getCpuNanos() {
    return host.getCpuNanos();
  }

  private long countOverhead(CpuModel.Overhead overhead) {
    return countWork(
        switch (overhead) {
          case WAKE_UP -> Work.WAKE_UP;
          case COLD_WAKE_UP -> Work.COLD_WAKE_UP;
          case SOCKET_CALL -> Work.SOCKET_CALL;
          case THROTTLING -> Work.THROTTLING;
        },
        1);
  }

  private long countWork(Work work, int unitCount) {
    hooks.onWork(nodeIndex, work, unitCount);
    long workNanos = (long) (unitCount * nanosByWork[work.ordinal()]);
    long compilationNanos = Math.min(workNanos, remainingCompilationNanos);
    remainingCompilationNanos -= compilationNanos;
    busyNanos += (workNanos + compilationNanos) / cores;
    return workNanos + compilationNanos;
  }
}
