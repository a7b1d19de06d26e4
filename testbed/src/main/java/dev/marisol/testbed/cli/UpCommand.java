package dev.marisol.testbed.cli;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.scenario.Machine;
import dev.marisol.testbed.scenario.MachineSizing;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ServingSize;
import dev.marisol.testbed.up.BackupDirectory;
import dev.marisol.testbed.up.ClusterData;
import dev.marisol.testbed.up.DataLayout;
import dev.marisol.testbed.up.InteractiveCluster;
import dev.marisol.testbed.up.LiveScaling;
import dev.marisol.testbed.up.LoadRate;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** {@code marisol up}. */
@Command(
    name = "up",
    description =
        "Starts the chain with no faults, for curl, k6, wrk or its own --load, until Ctrl-C. Writes"
            + " DIR/cluster.json once it serves. The same DIR again reopens the same bookings, and"
            + " the DESTINATION of marisol backup restores its bookings.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  marisol up --output demo",
      "  marisol up --controls off --load 100%% --output collapse"
    })
final class UpCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ScenarioOptions scenarioOptions = new ScenarioOptions();

  @Option(
      names = "--controls",
      paramLabel = "NAME",
      description = "off, on, or another entry that run accepts. Default: on.")
  private ControlSet controls = ControlSet.ON;

  @Option(
      names = "--load",
      paramLabel = "RATE",
      description =
          "Sends the scenario's riders, who book real seats: requests/s, or a percentage of the"
              + " scenario's rate. A new chain is first warmed up. Default: no load.")
  private @Nullable String load;

  @Mixin private OutputOption output = new OutputOption();

  @ArgGroup(exclusive = false, heading = "%nSeveral machines:%n")
  private @Nullable HostOptions hostOptions;

  @Option(
      names = "--added-hosts",
      paramLabel = "LIST",
      split = ",",
      hideParamSyntax = true,
      description =
          "Joins a chain at a new address: the hosts that have joined so far, and then this one."
              + " Their indexes follow those of --hosts, which stays as it was.")
  private List<String> addedHosts = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    // The scenario's faults are not applied, so they may name nodes that this topology lacks.
    ScenarioDocument document = loadDocument().withoutFaults();
    if (hostOptions == null && !addedHosts.isEmpty()) {
      throw new ParameterException(
          spec.commandLine(), "--added-hosts needs the --hosts that the chain began with");
    }
    Scenario scenario =
        hostOptions == null
            ? LiveScaling.addSpares(resolveForDirectory(document, out), 0)
            : LiveScaling.addSpares(document.resolve(), HostList.RESERVED_SLOT_COUNT);
    ControlLists.validateSets(spec.commandLine(), List.of(controls), scenario, false);
    HostList hosts =
        hostOptions == null
            ? null
            : hostOptions.createHostList(spec.commandLine(), scenario.topology(), addedHosts);
    OptionalDouble initialLoad =
        load == null
            ? OptionalDouble.empty()
            : OptionalDouble.of(LoadRate.parseRate(load, scenario));
    new InteractiveCluster(
            scenario, controls, initialLoad, hosts, output.createDirectory("up"), out)
        .serve();
    return ExitStatus.EXPECTED;
  }

  /**
   * A backup brings its own scenario, to which the overrides apply, unless the command names
   * another.
   */
  private ScenarioDocument loadDocument() throws IOException {
    ParseResult arguments = spec.commandLine().getParseResult();
    Optional<Path> directory = output.findDirectory();
    Optional<Path> backupScenario =
        directory.isEmpty() || arguments.hasMatchedPositional(0)
            ? Optional.empty()
            : new BackupDirectory(directory.get()).findScenarioFile();
    return backupScenario
        .map(file -> scenarioOptions.getOverrides().loadDocument(file.toString()))
        .orElseGet(scenarioOptions::loadDocument);
  }

  /** Stored bookings fix the size of the chain, whichever would fit this machine. */
  private Scenario resolveForDirectory(ScenarioDocument document, PrintWriter out)
      throws IOException {
    OverrideOptions overrides = scenarioOptions.getOverrides();
    Optional<Path> directory = output.findDirectory();
    DataLayout layout =
        directory.isEmpty() ? null : new ClusterData(directory.get()).findLayout().orElse(null);
    if (layout == null || document.hasService()) {
      return overrides.resolveForServing(document, out);
    }
    Machine machine = Machine.detectLocal();
    ScenarioDocument sized =
        ServingSize.reduceToLayout(
                document, machine, overrides.hasScale(), layout.trains(), layout.storeShards())
            .filter(candidate -> DataLayout.fromScenario(candidate.resolve()).equals(layout))
            .orElse(document);
    MachineSizing.requireMemory(sized, machine);
    Scenario scenario = sized.resolve();
    if (!DataLayout.fromScenario(scenario).equals(DataLayout.fromScenario(document.resolve()))) {
      out.printf(
          "Reduced to scale %s and store_shards %d, as the stored bookings require.%n",
          scenario.scale(), layout.storeShards());
    }
    return scenario;
  }
}
