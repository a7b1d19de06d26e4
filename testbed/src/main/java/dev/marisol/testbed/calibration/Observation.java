package dev.marisol.testbed.calibration;

import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.simulation.CpuCosts;
import dev.marisol.testbed.simulation.Work;
import java.util.Map;

/**
 * One tier under one workload.
 *
 * @param isOptimized whether its nodes use the C2 compiler
 * @param workRates the units of work per second that its simulated nodes did
 * @param cores the CPU that its real processes used
 */
public record Observation(
    String workload, Tier tier, boolean isOptimized, Map<Work, Double> workRates, double cores) {
  /** Returns the CPU that the simulation would charge the tier at {@code costs}. */
  public double predictCores(CpuCosts costs) {
    return workRates.entrySet().stream()
            .mapToDouble(rate -> rate.getValue() * costs.getNanos(rate.getKey(), isOptimized))
            .sum()
        / 1e9;
  }
}
