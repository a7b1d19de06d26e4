package dev.marisol.testbed.cli;

import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** Checks the values of numeric options. */
final class OptionRanges {
  private OptionRanges() {}

  static int requireInRange(CommandSpec spec, String option, int value, int min, int max) {
    if (value < min || value > max) {
      throw new ParameterException(
          spec.commandLine(),
          "%s must be from %d to %d, got %d".formatted(option, min, max, value));
    }
    return value;
  }
}
