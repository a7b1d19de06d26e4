package dev.marisol.testbed.scenario;

/** A valid scenario that this machine cannot run, because a key prevents a sufficient reduction. */
public final class IrreducibleScenarioException extends ScenarioException {
  private static final long serialVersionUID = 1L;

  IrreducibleScenarioException(Field key, ResourceEstimate smallest, Machine machine) {
    super(
        ("%s: %s would have another effect in a chain that fits this machine. The scenario needs"
                + " %.0f cores and %s, and there are %d and %s; give --simulate, or --scale to set"
                + " the size yourself")
            .formatted(
                key.value().origin(),
                key.path(),
                Math.ceil(smallest.cores()),
                ResourceEstimate.formatMemory(smallest.memoryBytes()),
                machine.cores(),
                ResourceEstimate.formatMemory(machine.memoryBytes())));
  }
}
