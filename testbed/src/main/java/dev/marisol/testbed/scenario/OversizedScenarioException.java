package dev.marisol.testbed.scenario;

/** A valid scenario whose processes would exhaust this machine. */
public final class OversizedScenarioException extends ScenarioException {
  private static final long serialVersionUID = 1L;

  OversizedScenarioException(String name, ResourceEstimate estimate, Machine machine) {
    super(
        ("%s needs %.0f cores and %s on real processes, and there are %d and %s. Give --simulate"
                + " to run it at its own size, or --scale (with fewer nodes in topology) to choose"
                + " a smaller one, whose verdict can differ")
            .formatted(
                name,
                Math.ceil(estimate.cores()),
                ResourceEstimate.formatMemory(estimate.memoryBytes()),
                machine.cores(),
                ResourceEstimate.formatMemory(machine.memoryBytes())));
  }
}
