package dev.marisol.testbed.simulation;

import dev.marisol.node.process.JvmCommand;
import dev.marisol.services.settings.ChainSettings;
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
 * @param requestsPerGeneration the simulated requests that fill a real node's young generation
 */
record TierCosts(
    Tier tier,
    CpuCosts costs,
    boolean isOptimized,
    double requestWeight,
    long requestsPerGeneration) {
  /** Fitted to real nodes with young generations of 4, 16 and 192 MiB. */
  private static final double REQUESTS_PER_MEBIBYTE = 350;

  static TierCosts create(Scenario scenario, Tier tier, CpuCosts costs) {
    double requestWeight = scenario.requestWeight();
    double realRate = requestWeight * scenario.workload().rateProfile().getMaxRate();
    double bookingShare = scenario.workload().bookingShare();
    ChainSettings settings = scenario.toChainSettings(ControlSet.ON);
    double realRequestsPerGeneration =
        REQUESTS_PER_MEBIBYTE
            * JvmCommand.getYoungGenerationMebibytes(settings, tier, realRate, bookingShare);
    return new TierCosts(
        tier,
        costs,
        JvmCommand.usesOptimizingCompiler(settings, tier, realRate, bookingShare),
        requestWeight,
        Math.max(1, Math.round(realRequestsPerGeneration / requestWeight)));
  }

  /** Returns the cost of one unit of {@code work}. */
  double getNanos(Work work) {
    return costs.getNanos(work, isOptimized) * (work.isPerRequest() ? requestWeight : 1);
  }
}
