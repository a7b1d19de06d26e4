package dev.marisol.testbed.cli;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.load.RequestTemplate;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ScenarioException;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options and checks of a run against a user's own service. */
final class ServiceOptions {
  private static final List<String> CHAIN_OPTIONS =
      List.of(
          "--simulate",
          "--load-hosts",
          "--generator-hosts",
          "--y",
          "--rows",
          "--seeds",
          "--jobs",
          "--no-early-stop",
          "--confirm",
          "--confirm-random");

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--allow-commands",
      description = "Lets the scenario's command faults, reset and verify run programs as you.")
  private boolean allowsCommands;

  /** Returns the sets to run. A service has one direct run, unless {@code --controls} is given. */
  List<ControlSet> selectControls(ScenarioDocument document, List<ControlSet> sets) {
    if (!document.hasService() || !hasOption("--controls")) {
      return sets;
    }
    List<ControlSet> adapted = sets.stream().map(ServiceSpec::adaptControls).toList();
    ControlLists.validateSets(
        spec.commandLine(), adapted, document.resolve(), /* simulated= */ false);
    return adapted;
  }

  private boolean hasOption(String name) {
    return spec.commandLine().getParseResult().hasMatchedOption(name);
  }

  /**
   * Refuses what would otherwise fail after the service has had load or a fault.
   *
   * @param runsCommands false on all hosts of a run but the first, which need none of the programs
   */
  void checkScenario(Scenario scenario, boolean runsCommands) {
    ServiceSpec service = scenario.service();
    if (service == null) {
      return;
    }
    if (hasOption("--controls") && !spec.name().equals("run")) {
      throw new ParameterException(
          spec.commandLine(),
          "--controls does not apply to a scenario with a service, except in run");
    }
    for (String option : CHAIN_OPTIONS) {
      if (hasOption(option)) {
        throw new ParameterException(
            spec.commandLine(), option + " does not apply to a scenario with a service");
      }
    }
    var unused = RequestTemplate.createAll(service);
    if (!runsCommands) {
      return;
    }
    checkCommands(
        Stream.concat(
                Stream.of(service.reset(), service.verify()),
                scenario.faults().stream()
                    .filter(Fault.Command.class::isInstance)
                    .map(Fault.Command.class::cast)
                    .flatMap(fault -> Stream.of(fault.start(), fault.stop())))
            .filter(arguments -> !arguments.isEmpty())
            .distinct()
            .toList());
  }

  private void checkCommands(List<List<String>> commands) {
    if (!commands.isEmpty() && !allowsCommands) {
      throw new ParameterException(
          spec.commandLine(),
          commands.stream()
              .map(arguments -> "\n  " + arguments.toString().replaceAll("\\p{Cc}", "?"))
              .collect(
                  Collectors.joining(
                      "",
                      "the scenario runs these commands; give --allow-commands to let them:",
                      "")));
    }
    for (List<String> arguments : commands) {
      if (!isProgram(arguments.get(0))) {
        throw new ScenarioException(
            "the program of a command must be an executable file or on PATH, got \"%s\""
                .formatted(arguments.get(0)));
      }
    }
  }

  private static boolean isProgram(String name) {
    String directories = name.contains("/") ? "" : System.getenv().getOrDefault("PATH", "");
    return Arrays.stream(directories.split(File.pathSeparator, -1))
        .map(directory -> Path.of(directory).resolve(name))
        .anyMatch(file -> Files.isRegularFile(file) && Files.isExecutable(file));
  }
}
