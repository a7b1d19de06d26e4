package dev.marisol.testbed.cli;

import dev.marisol.peers.PeerPresets;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ServiceSpec;
import dev.marisol.testbed.scenario.Variant;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/** Checks the value of {@code --controls} before anything starts. */
final class ControlLists {
  static final String SYNTAX =
      "Comma-separated: off, on, industry or a peer (netflix, resilience4j, sentinel), each"
          + " optionally followed by -with-A+B or -without-A+B; or rescue, which switches from off to on 20 s after the trigger.";

  private ControlLists() {}

  static ControlSet parseEntry(String name) {
    try {
      return ControlSet.parse(name);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  /** Refuses a {@code --controls} that none of {@code variants} would use. */
  static void requireEffect(CommandLine command, List<Variant> variants) {
    if (command.getParseResult().hasMatchedOption("--controls")
        && !variants.isEmpty()
        && variants.stream().allMatch(variant -> variant.controls() != null)) {
      throw new ParameterException(
          command,
          "--controls has no effect, since every variant names its own; add --set 'variants=[]' to run without them");
    }
  }

  static void validateSets(
      CommandLine command, List<ControlSet> sets, Scenario scenario, boolean simulated) {
    if (scenario.service() != null && !sets.stream().allMatch(ServiceSpec::supportsControls)) {
      throw new ParameterException(
          command,
          "a scenario with a service works only with run, sweep and validate, and its controls must be off or on, optionally with waiting-room or without fairness");
    }
    if (sets.isEmpty() || sets.stream().distinct().count() < sets.size()) {
      throw new ParameterException(
          command, "--controls must list one or more distinct entries, got " + sets);
    }
    try {
      for (ControlSet set :
          Stream.concat(sets.stream(), scenario.streamSwitchedControls()).toList()) {
        if (set.peer() != null) {
          PeerPresets.validateSettings(scenario.toChainSettings(set));
        }
        if (simulated) {
          PeerPresets.validateSimulation(set, scenario.controlParameters());
        }
      }
    } catch (IllegalArgumentException e) {
      throw new ParameterException(command, "--controls: " + e.getMessage(), e);
    }
  }
}
