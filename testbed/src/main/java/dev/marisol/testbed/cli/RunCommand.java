package dev.marisol.testbed.cli;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.cluster.ProcessRunner;
import dev.marisol.testbed.report.ResultCommands;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.OutputDirectory;
import dev.marisol.testbed.scenario.Machine;
import dev.marisol.testbed.scenario.MachineSizing;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.simulation.SimulatedRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code marisol run}: the main job. */
@Command(
    name = "run",
    description = "Runs a scenario once per control set, each on a fresh chain, and checks it.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  marisol run",
      "  marisol run store-slowdown --controls on,on-without-deferred-expiry,netflix",
      "  marisol run tonight.yaml --simulate --set workload.rate=52000 --seed 3"
    })
final class RunCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ScenarioOptions scenarioOptions = new ScenarioOptions();

  @Option(
      names = "--controls",
      paramLabel = "LIST",
      split = ",",
      hideParamSyntax = true,
      description = ControlLists.SYNTAX + " Default: off,on.")
  private List<ControlSet> controlSets = ControlSet.parseAll("off", "on");

  @Option(names = "--simulate", description = "Runs in one process on a virtual clock.")
  private boolean simulated;

  @Mixin private OutputOption output = new OutputOption();

  @ArgGroup(exclusive = false, heading = "%nSeveral machines:%n")
  private @Nullable HostOptions hostOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    Scenario scenario =
        simulated || hostOptions != null
            ? scenarioOptions.loadDocument().resolve()
            : scenarioOptions.resolveForMachine(out);
    ControlLists.validateSets(spec.commandLine(), controlSets, scenario, simulated);
    ChainRunner runner = createRunner(scenario);
    Path directory = output.createDirectory(scenario.name());
    OutputDirectory.archiveRuns(directory, controlSets.stream().map(ControlSet::name).toList());
    OutputDirectory.writeScenario(directory, scenario);
    out.printf(
        "%s: %,.0f requests/s on %d %s, scale %s, seed %d. Output: %s%n",
        scenario.name(),
        scenario.workload().rateProfile().getMaxRate(),
        scenario.topology().countNodes(),
        simulated ? "simulated nodes" : "node processes",
        scenario.scale(),
        scenario.seed(),
        directory);
    if (!simulated && hostOptions == null) {
      MachineSizing.describeShortage(scenario, Machine.detectLocal()).ifPresent(out::println);
    }
    List<Path> runDirectories = new ArrayList<>();
    for (ControlSet controls : controlSets) {
      out.printf("%nControls %s%n", controls);
      Path runDirectory = Files.createDirectory(directory.resolve(controls.name()));
      runner.run(scenario, controls, runDirectory, new ProgressPrinter(out));
      runDirectories.add(runDirectory);
    }
    out.println();
    if (hostOptions != null) {
      out.printf("Recorded this host's share in %s.%n", directory);
      out.println("For the verdict, give every host's directory to marisol check.");
      return ExitStatus.EXPECTED;
    }
    return ResultCommands.publishRuns(runDirectories, directory, out);
  }

  private ChainRunner createRunner(Scenario scenario) {
    if (hostOptions == null) {
      return simulated ? new SimulatedRunner() : new ProcessRunner();
    }
    if (simulated) {
      throw new ParameterException(spec.commandLine(), "--hosts cannot be used with --simulate");
    }
    return new ProcessRunner(hostOptions.createHostList(spec.commandLine(), scenario.topology()));
  }
}
