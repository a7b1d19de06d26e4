package dev.marisol.testbed.cli;

import dev.marisol.testbed.simulation.CpuCosts;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/** Selects the CPU costs of a command's simulations. They belong to a machine, not a scenario. */
final class CpuCostsSetting {
  static final String VARIABLE = "MARISOL_CPU_COSTS";

  private CpuCostsSetting() {}

  /** Returns the costs in the file that {@value #VARIABLE} names, or else the shipped ones. */
  static CpuCosts readCosts(CommandLine commandLine) {
    String file = System.getenv().getOrDefault(VARIABLE, "");
    if (file.isEmpty()) {
      return CpuCosts.SHIPPED;
    }
    try {
      CpuCosts costs = CpuCosts.readFile(Path.of(file));
      commandLine.getOut().printf("CPU costs: %s, from %s.%n", file, VARIABLE);
      return costs;
    } catch (IOException e) {
      throw new ParameterException(commandLine, VARIABLE + ": " + e.getMessage(), e);
    }
  }
}
