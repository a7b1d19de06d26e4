package dev.marisol.testbed.simulation;

import dev.marisol.runtime.Environment;
import dev.marisol.runtime.simulated.SimulatedWorld;

/**
 * Lets a test plant a bug, observe traffic, or apply a fault that scenarios cannot express. The
 * riders run on the node whose index is the topology's slot count.
 */
public interface SimulationHooks {
  /** Changes nothing. */
  SimulationHooks NONE = new SimulationHooks() {};

  /** Returns hooks that only replace the shipped CPU costs with {@code costs}. */
  static SimulationHooks chargeCosts(CpuCosts costs) {
    return new SimulationHooks() {
      @Override
      public CpuCosts getCpuCosts() {
        return costs;
      }
    };
  }

  /** Returns the environment of a starting process. Called again at each restart. */
  default Environment decorateEnvironment(int nodeIndex, Environment environment) {
    return environment;
  }

  /** Called at time zero of the measured period, on the loop of {@code world}. */
  default void onMeasuredPeriodStart(SimulatedWorld world) {}

  /** Returns what nodes pay for their work. */
  default CpuCosts getCpuCosts() {
    return CpuCosts.SHIPPED;
  }

  /** Called for each charge to {@code node}. */
  default void onWork(int node, Work work, int unitCount) {}
}
