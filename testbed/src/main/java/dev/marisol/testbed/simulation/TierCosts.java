package dev.marisol.testbed.simulation;

import dev.marisol.node.process.JvmCommand;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.scenario.Scenario;

/**
 * What the nodes of one tier pay in one scenario.
 *
 * <p>A scenario that is simulated below its {@code cpu_scale} has the same nodes with fewer
 * requests. Each request then pays for {@code requestWeight} real ones, while wake-ups and periodic
 * work keep their cost. So each node is as busy as the real one, and still has at most one core for
 * each event loop.
 *
 * @param isOptimized whether the real nodes would use the C2 compiler
 */
record TierCosts(Tier tier, CpuCosts costs, boolean isOptimized, double requestWeight) {
  static TierCosts create(Scenario scenario, Tier tier, CpuCosts costs) {
    double realRate = scenario.requestWeight() * scenario.workload().rateProfile().getMaxRate();
    boolean isOptimized =
        JvmCommand.usesOptimizingCompiler(scenario.toChainSettings(ControlSet.ON), tier, realRate);
    return new TierCosts(tier, costs, isOptimized, scenario.requestWeight());
  }

  /** Returns the cost of one unit of {@code work}. */
  double getNanos(Work work) {
    return costs.getNanos(work, isOptimized) * (work.isPerRequest() ? requestWeight : 1);
  }
}
